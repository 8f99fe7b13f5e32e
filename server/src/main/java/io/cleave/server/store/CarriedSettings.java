package io.cleave.server.store;

import io.cleave.core.format.Formats;
import io.cleave.core.rollback.LostSettings;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Snapshot;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.data.Stat;

/**
 * Keeps the {@link LostSettings} in the store, from the beginning of an epoch until its first commit applies them.
 * Meanwhile each process adds what it remembers, before it vouches for the store. They are stored as a commit with their
 * version. Every method blocks.
 */
public final class CarriedSettings {
    /** Leaves room for the rest of the first commit. */
    private static final int MAX_BYTES = Layout.MAX_NODE_BYTES / 2;

    private record Stored(LostSettings settings, int version) {}

    private final StoreSession session;
    private final String path;

    public CarriedSettings(StoreSession session) {
        this.session = session;
        path = new Layout(session.root()).carriedSettings();
    }

    /** Any that are there already are from an epoch that never had a commit, and still wait for one. */
    void begin(Claim claim, Snapshot from) {
        if (stored().isEmpty()) {
            claim.create(path, encode(LostSettings.of(from)));
        }
    }

    /** Does nothing once the epoch has had a commit. */
    public void add(Snapshot remembered, StoreRecord.Stored checked) {
        Stored before = stored().orElse(null);
        if (before == null || remembered.version() <= before.settings().version()) {
            return;
        }
        new TableReader(session)
                .load()
                .map(first -> before.settings().with(remembered, first.tokens()))
                .ifPresent(next -> Fence.ofRecord(session, checked)
                        .write(List.of(Op.setData(path, encode(next), before.version()))));
    }

    public Optional<LostSettings> read() {
        return stored().map(Stored::settings);
    }

    /** Writes a commit that has their changes, and removes them in the same transaction. */
    public TableWriter.Verdict applyWith(Commit commit) {
        return new TableWriter(session).write(commit, List.of(Op.delete(path, -1)));
    }

    private Optional<Stored> stored() {
        return session.call(client -> {
            try {
                Stat stat = new Stat();
                Commit commit = Formats.COMMIT.decode(client.getData(path, false, stat));
                return Optional.of(
                        new Stored(LostSettings.from(commit.version(), commit.changes()), stat.getVersion()));
            } catch (KeeperException.NoNodeException applied) {
                return Optional.empty();
            }
        });
    }

    /** Thousands of changed tokens may not fit. The revoked ones come first, and always do. */
    private static byte[] encode(LostSettings settings) {
        byte[] bytes = Formats.COMMIT.encode(new Commit(settings.version(), 0, 0, 0, 0, "", "", settings.changes()));
        int kept = settings.tokens().size() * 9 / 10;
        return bytes.length <= MAX_BYTES
                ? bytes
                : encode(new LostSettings(
                        settings.version(),
                        settings.retention(),
                        settings.tokens().subList(0, kept)));
    }
}
