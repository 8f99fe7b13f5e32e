package io.cleave.server.store;

import io.cleave.core.format.Format;
import io.cleave.core.log.BackupMark;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Snapshot;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZKUtil;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * All that a cluster keeps in the store, but for the table's history. It says where records are, and holds none.
 *
 * @param running whether a coordinator or a node was running, so that the cluster may have moved on since
 * @param others what lies beside the table, which is the logs' chains; parents first
 */
public record Backup(long takenAtMs, boolean running, Snapshot table, List<Znode> others) {
    public static final Format<Backup> FORMAT = StoreFormats.BACKUP;
    public static final Format<BackupMark> MARK_FORMAT = StoreFormats.BACKUP_MARK;

    private static final int ATTEMPTS = 20;

    /** @param path below the cluster's root */
    public record Znode(String path, byte[] data) {}

    public static Backup take(StoreSession session) {
        return take(session, false, new FirstMark(session));
    }

    /**
     * Reads until the table and the store's record are the same before and after, so that the chains go with them.
     *
     * @param evenIfBarred whether an operator wants this very copy, although the cluster doesn't use it
     */
    public static Backup take(StoreSession session, boolean evenIfBarred, FirstMark mark) {
        Layout layout = new Layout(session.root());
        TableReader reader = new TableReader(session);
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            session.catchUp();
            StoreRecord.Stored stored = recordIn(session, evenIfBarred);
            Table table = reader.load().orElseThrow(() -> noTable(session));
            if (!stored.path().equals(layout.marker(table.clusterId()))) {
                throw new StoreException("a fork of this store is unfinished; start a coordinator of the new cluster");
            }
            boolean running = session.call(client -> client.exists(layout.lease(), false)) != null
                    || !RunningProcesses.of(table.snapshot(), session.keys()).isEmpty();
            if (!mark.place(table)) {
                continue;
            }
            List<String> own = session.ownNodes();
            List<Znode> others = session.call(client -> readOthers(client, layout, own));
            Fence unchanged = Fence.ofRecord(session, stored).andAtVersion(layout.table(), table.version());
            Fence.Answer answer = running
                    ? unchanged.attempt(List.of())
                    : unchanged.andWithout(layout.lease()).attempt(markComplete(session, stored, table));
            if (answer.outcome() == Fence.Outcome.WRITTEN) {
                return new Backup(System.currentTimeMillis(), running, table.snapshot(), others);
            }
        }
        throw new StoreException("the table keeps changing; try again when no split or failover is under way");
    }

    /** Tells the cluster that this has been saved, so that it may let go of what only earlier backups need. */
    public void markSaved(StoreSession session, List<BackupMark.Replayed> replays) {
        Layout layout = new Layout(session.root());
        Fence.whileExists(session, layout.marker(table.clusterId()))
                .write(List.of(Op.setData(layout.newestBackup(), mark(replays), -1)));
    }

    byte[] mark(List<BackupMark.Replayed> replays) {
        return MARK_FORMAT.encode(new BackupMark(table.version(), takenAtMs, replays));
    }

    /** Has the cluster keep nothing for any backup that has been taken so far. Says whether it knew of one. */
    public static boolean forgetNewest(StoreSession session) {
        Layout layout = new Layout(session.root());
        session.catchUp();
        String clusterId = session.clustersInStore().stream().findFirst().orElseThrow(() -> noTable(session));
        Stat mark = session.call(client -> client.exists(layout.newestBackup(), false));
        if (mark != null) {
            Fence.whileExists(session, layout.marker(clusterId))
                    .write(List.of(Op.delete(layout.newestBackup(), mark.getVersion())));
        }
        return mark != null;
    }

    /** The table may be about to move, and this store may be out of reach when it should be retired. */
    private static List<Op> markComplete(StoreSession session, StoreRecord.Stored stored, Table table) {
        return Stream.concat(
                        Witnesses.clearing(session).stream(),
                        Stream.of(stored.replacement(stored.value().backedUpAt(table.version()))))
                .toList();
    }

    private static StoreRecord.Stored recordIn(StoreSession session, boolean evenIfBarred) {
        StoreRecord.Stored stored = session.clustersInStore().stream()
                .findFirst()
                .flatMap(clusterId -> StoreRecord.read(session, clusterId, null))
                .orElseThrow(() -> {
                    new TableReader(session).load(); // Has a better message for another version's store.
                    return noTable(session);
                });
        StoreRecord record = stored.value();
        if (record.isBarred() && !evenIfBarred) {
            String why = record.isRetired()
                    ? "is retired, because the table was moved. Set " + record.movedTo()
                    : "is barred, because %s. Settle that first".formatted(record.objection());
            throw new StoreException(
                    "no backup was taken: the store with %s %s. To save this very copy, add --even-if-barred"
                            .formatted(session.location(), why));
        }
        return stored;
    }

    private static StoreException noTable(StoreSession session) {
        return new StoreException("there is no table under " + session.root());
    }

    /** What the store that it was taken from said about itself. */
    StoreRecord record() {
        String marker = new Layout("").marker(table.clusterId());
        return StoreRecord.decode(others.stream()
                .filter(znode -> znode.path().equals(marker))
                .map(Znode::data)
                .findFirst()
                .orElse(new byte[0]));
    }

    static boolean listens(Address address) {
        return PortProbe.at(address) == PortProbe.LISTENS;
    }

    static List<Znode> readOthers(ZooKeeper client, Layout layout, List<String> own)
            throws KeeperException, InterruptedException {
        List<Znode> found = new ArrayList<>();
        for (String top : own) {
            if (layout.isClaim(top)
                    || Set.of(layout.table(), layout.fence(), layout.lease(), layout.witnesses())
                            .contains(top)) {
                continue;
            }
            for (String path : ZKUtil.listSubTreeBFS(client, top)) {
                found.add(new Znode(path.substring(layout.root().length()), client.getData(path, false, null)));
            }
        }
        return found;
    }
}
