package io.cleave.server.store.verify;

import io.cleave.core.access.Token;
import io.cleave.core.format.Formats;
import io.cleave.core.rollback.EpochChange;
import io.cleave.core.rollback.LostSettings;
import io.cleave.core.rollback.PossibleHolders;
import io.cleave.core.table.Snapshot;
import io.cleave.core.table.Table;
import io.cleave.server.util.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The table in which this process last saw the retention, the gate of expiry, the families or the tokens change, for the {@link LostSettings} of a new
 * epoch. A revocation stays in it for as long as the cluster's table lacks it. It is also saved when the {@link PossibleHolders}
 * change, and keeps those that a restored table lacks. It is saved in the background. Thread-safe.
 */
public final class SettingsFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SettingsFile.class);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

    private final Path file;
    private final ExecutorService saver = Executors.newSingleThreadExecutor(task -> {
        Thread thread = new Thread(task, "settings-file");
        thread.setDaemon(true);
        return thread;
    });
    private final AtomicReference<@Nullable Snapshot> unsaved = new AtomicReference<>();
    private @Nullable Snapshot latest;
    private volatile List<Token> lostRevocations = List.of();

    SettingsFile(Path folder) {
        file = fileIn(folder);
        latest = load(file);
    }

    /** Makes what a stopped copy remembers of the original count in the new cluster, whose store may be an older copy. */
    public static void fork(Path folder, String clusterId) {
        Path file = fileIn(folder);
        Snapshot remembered = load(file);
        try {
            if (remembered != null) {
                Disk.save(file, Formats.SNAPSHOT, EpochChange.inheritedBy(clusterId, remembered));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("can't write " + file + ": " + e, e);
        }
    }

    /** As last saved. */
    public static BitSet possibleHolders(Path folder) {
        Snapshot remembered = load(fileIn(folder));
        return PossibleHolders.among(remembered == null ? List.of() : remembered.members());
    }

    private static Path fileIn(Path folder) {
        return folder.resolve("last-settings");
    }

    private static @Nullable Snapshot load(Path file) {
        try {
            return Disk.load(file, Formats.SNAPSHOT);
        } catch (IOException absentOrDamaged) {
            return null;
        }
    }

    synchronized Optional<Snapshot> fromBefore(String clusterId, long tableEpoch) {
        return Optional.ofNullable(latest)
                .filter(table -> table.clusterId().equals(clusterId) && table.tableEpoch() < tableEpoch);
    }

    /** Those that the last table that was seen lacks. */
    List<Token> lostRevocations() {
        return lostRevocations;
    }

    /** That table, which may be the unseeded one, with the revocations that are remembered of this cluster. */
    synchronized Table withRevocations(Table table, String clusterId) {
        if (latest == null
                || !latest.clusterId().equals(clusterId)
                || latest.tokens().equals(table.tokens())) {
            return table;
        }
        List<Token> lost = LostSettings.revocationsMissingFrom(table.tokens(), latest.tokens());
        return lost.isEmpty() ? table : new Table(withRevoked(table.snapshot(), lost));
    }

    synchronized void saw(Snapshot seen, long epochBeganAt) {
        Snapshot table = withLostMembers(seen, epochBeganAt);
        List<Token> lost = latest == null
                        || !latest.clusterId().equals(table.clusterId())
                        || latest.tokens().equals(table.tokens())
                ? List.of()
                : LostSettings.revocationsMissingFrom(table.tokens(), latest.tokens());
        lostRevocations = lost;
        keep(lost.isEmpty() ? table : withRevoked(table, lost));
    }

    private Snapshot withLostMembers(Snapshot table, long epochBeganAt) {
        return table.tableEpoch() == 0 || latest == null || !latest.clusterId().equals(table.clusterId())
                ? table
                : table.withMembers(PossibleHolders.toRemember(latest.members(), table.members(), epochBeganAt));
    }

    private static Snapshot withRevoked(Snapshot table, List<Token> revoked) {
        Map<String, Token> byDigest = new LinkedHashMap<>();
        table.tokens().forEach(token -> byDigest.put(token.digest(), token));
        revoked.forEach(token -> byDigest.put(token.digest(), token));
        return table.withTokens(List.copyOf(byDigest.values()));
    }

    private void keep(Snapshot table) {
        boolean same = latest != null
                && latest.clusterId().equals(table.clusterId())
                && latest.retention().equals(table.retention())
                && latest.rounds().gated() == table.rounds().gated()
                && latest.tokens().equals(table.tokens())
                && latest.families().equals(table.families())
                && PossibleHolders.among(latest.members()).equals(PossibleHolders.among(table.members()));
        if (!same && !saver.isShutdown()) {
            latest = table;
            if (unsaved.getAndSet(table) == null) {
                saver.execute(() -> save(Objects.requireNonNull(unsaved.getAndSet(null))));
            }
        }
    }

    /** Other processes remember the same, so a failure isn't worth stopping for. */
    private void save(Snapshot table) {
        try {
            Disk.save(file, Formats.SNAPSHOT, table);
        } catch (IOException e) {
            LOG.warn("can't save the retention, the tokens and the nodes in {}: {}", file, e.toString());
        }
    }

    @Override
    public void close() {
        synchronized (this) {
            saver.shutdown();
        }
        try {
            boolean unused = saver.awaitTermination(CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
