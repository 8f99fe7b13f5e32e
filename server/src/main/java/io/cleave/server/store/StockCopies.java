package io.cleave.server.store;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.cleave.core.format.Formats;
import io.cleave.core.table.Snapshot;
import io.cleave.core.table.Table;
import io.cleave.server.config.Config;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Checks the backup with which a cluster leaves a stock ZooKeeper. It was read at one server, which may have kept a write
 * that no quorum took, so the others are asked for their copies.
 */
public final class StockCopies {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private StockCopies() {}

    /** Throws unless most of the servers answer, and all that do hold what the backup does. The cluster must be stopped. */
    public static void checkAgreeWith(Backup backup, Config config) {
        StoreLocation store = StoreLocation.of(config);
        HashCode saved = digest(backup.table(), backup.others());
        List<String> same = new ArrayList<>();
        List<String> other = new ArrayList<>();
        for (String server : store.members()) {
            try (StoreSession session =
                    new StoreSession(config, new StoreLocation(List.of(server), store.root()), () -> "")) {
                if (session.awaitConnection(TIMEOUT).isConnected()) {
                    (digestOf(session.repeatingLostCalls()).equals(Optional.of(saved)) ? same : other).add(server);
                }
            }
        }
        if (!other.isEmpty()) {
            throw new StoreException(
                    ("no backup was taken: ZooKeeper's servers %s hold something else than %s, so one side"
                                    + " has kept a write that was never committed. Stop the servers of the smaller side, keep their files"
                                    + " until the cluster serves again, and run this again")
                            .formatted(other, same));
        }
        if (same.size() <= store.members().size() / 2) {
            throw new StoreException(
                    "no backup was taken: it has to be compared with most of ZooKeeper's servers, but only " + same
                            + " answer");
        }
    }

    private static Optional<HashCode> digestOf(StoreSession session) {
        session.catchUp();
        List<String> own = session.ownNodes();
        List<Backup.Znode> others = session.call(client -> Backup.readOthers(client, new Layout(session.root()), own));
        return new TableReader(session).load().map(Table::snapshot).map(table -> digest(table, others));
    }

    /** Without the store's record of itself, which taking the backup has changed. */
    private static HashCode digest(Snapshot table, List<Backup.Znode> others) {
        Hasher hasher = Hashing.sha256().newHasher().putBytes(Formats.SNAPSHOT.encode(table));
        others.stream()
                .filter(znode -> !znode.path().equals(new Layout("").marker(table.clusterId())))
                .sorted(Comparator.comparing(Backup.Znode::path))
                .forEach(znode -> hasher.putUnencodedChars(znode.path()).putBytes(znode.data()));
        return hasher.hash();
    }
}
