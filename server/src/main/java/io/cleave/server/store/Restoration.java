package io.cleave.server.store;

import com.google.common.collect.Lists;
import io.cleave.core.log.BackupMark;
import io.cleave.core.ring.Address;
import io.cleave.core.rollback.EpochChange;
import io.cleave.core.rollback.SilentNodes;
import io.cleave.core.rollback.TableMark;
import io.cleave.core.table.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZKUtil;

/**
 * Puts a {@link Backup} into a store that has no table. The archive's index and the cluster's marker are written
 * last, and without them no process uses the store, so an interrupted restore does no harm and can be begun again.
 * Each attempt takes a {@link Claim}, which stops the earlier ones.
 */
public final class Restoration {
    /** Nobody can say how far the cluster went after the backup. See {@link EpochChange}. */
    private static final long VERSIONS_SKIPPED = 1_000_000;

    private static final long FENCES_SKIPPED = 10_000;

    private final StoreSession session;
    private final Layout layout;
    private final long versionsSkipped;
    private Optional<Set<Integer>> declaredStopped = Optional.empty();
    private List<BackupMark.Replayed> replays = List.of();

    public Restoration(StoreSession session) {
        this(session, VERSIONS_SKIPPED);
    }

    Restoration(StoreSession session, long versionsSkipped) {
        this.session = session;
        this.versionsSkipped = versionsSkipped;
        this.layout = new Layout(session.root());
    }

    /** For a restore that begins a new epoch: it refuses while any other node gives no sign of being stopped. */
    public Restoration refusingSilentNodesBut(Set<Integer> stopped) {
        declaredStopped = Optional.of(stopped);
        return this;
    }

    /** For the mark that protects the backup in this store. Only the log can read them from the chains. */
    public Restoration keeping(List<BackupMark.Replayed> ofBackup) {
        replays = ofBackup;
        return this;
    }

    void checkStopped(Snapshot table) {
        List<Address> running = RunningProcesses.of(table, session.keys());
        if (!running.isEmpty()) {
            throw new StoreException("stop every node and coordinator first; these still listen: " + running);
        }
        declaredStopped
                .flatMap(stopped -> SilentNodes.objection(PortProbe.notStopped(SilentNodes.among(table, stopped))))
                .ifPresent(why -> {
                    throw new StoreException(why);
                });
    }

    /** Fewer only in tests, which skip few versions. */
    static long fencesSkipped(long versionsSkipped) {
        return Math.min(FENCES_SKIPPED, versionsSkipped);
    }

    /**
     * Returns the table as restored.
     *
     * @param movedOn whether the cluster may have run after the backup was taken
     */
    public Snapshot restore(Backup backup, boolean movedOn) {
        Claim claim = clear(backup);
        StoreRecord before = backup.record();
        Snapshot table = movedOn
                ? EpochChange.keepingEverything(
                        EpochChange.after(backup.table(), before.newestMissing(), versionsSkipped))
                : backup.table();
        claim.create(layout.fence(), new byte[0]);
        DataVersions.raise(
                session,
                claim,
                layout.fence(),
                table.leader().fence() + (movedOn ? fencesSkipped(versionsSkipped) : 0));
        backup.others().stream()
                .filter(znode -> layout.isCopiedByRestore(layout.root() + znode.path()))
                .forEach(znode -> claim.create(layout.root() + znode.path(), znode.data()));
        claim.create(layout.newestBackup(), backup.mark(replays));
        if (movedOn) {
            new CarriedSettings(session).begin(claim, backup.table());
        }
        claim.create(layout.table(), new byte[0]);
        claim.create(layout.commits(), new byte[0]);
        DataVersions.raise(session, claim, layout.table(), table.version());
        finish(
                claim,
                table,
                new StoreRecord(
                        table.tableEpoch(),
                        movedOn ? table.version() : before.epochBeganAt(),
                        table.version(),
                        session.location(),
                        "",
                        movedOn ? "" : before.objection(),
                        movedOn ? TableMark.NONE : before.newestMissing(),
                        movedOn ? TableMark.NONE : before.forkedFrom(),
                        movedOn ? List.of() : before.liveAtFork()));
        return table;
    }

    /** Throws unless the cluster is stopped, and this root holds nothing, an unfinished restore or a retired table. */
    public void checkAllowed(Backup backup) {
        inspect(backup);
    }

    /** What a restore relies on finding here, and the edits that begin it. */
    private record Beginning(Fence premise, List<Op> edits) {}

    private Beginning inspect(Backup backup) {
        checkStopped(backup.table());
        session.createPath(layout.root());
        session.catchUp();
        List<String> found = session.ownNodes();
        boolean unfinished = found.contains(layout.restoring());
        List<Op> edits = new ArrayList<>();
        if (!unfinished) {
            edits.add(session.creation(layout.restoring(), new byte[0]));
        }
        Optional<StoreRecord.Stored> retired = StoreRecord.read(
                        session, backup.table().clusterId(), null)
                .filter(stored -> stored.value().isRetired());
        if (retired.isPresent()) {
            found.forEach(this::checkHoldsNoOtherCluster);
            edits.add(Op.delete(retired.get().path(), -1));
            return new Beginning(Fence.ofRecord(session, retired.get()), edits);
        }
        if (unfinished && session.clustersInStore().isEmpty()) {
            return new Beginning(Fence.whileExists(session, layout.restoring()), edits);
        }
        if (Set.of(layout.fence()).containsAll(found)) {
            return new Beginning(Fence.whileExists(session, layout.root()).andWithout(layout.table()), edits);
        }
        throw new StoreException(
                ("the store holds a cluster under %s, which a restore never replaces. If an earlier run"
                                + " of this command restored it, start the cluster; otherwise use an empty store, or another store.root")
                        .formatted(layout.root()));
    }

    /** Another cluster's root may have the name of one of this cluster's nodes, or lie below one. */
    private void checkHoldsNoOtherCluster(String top) {
        if (layout.isFolder(top) && subtree(top).stream().anyMatch(path -> path.endsWith(new Layout("").fence()))) {
            throw new StoreException(
                    "another cluster has its store.root at or below %s, which a restore would delete. Use another store.root"
                            .formatted(top));
        }
    }

    private List<String> subtree(String top) {
        return session.call(client -> ZKUtil.listSubTreeBFS(client, top));
    }

    private Claim clear(Backup backup) {
        Beginning beginning = inspect(backup);
        Claim claim = Claim.take(session, beginning.premise(), beginning.edits());
        for (String child : session.ownNodes()) {
            if (!child.equals(layout.restoring()) && !layout.isClaim(child)) {
                claim.delete(Lists.reverse(subtree(child)));
            }
        }
        return claim;
    }

    /** The index's node has to exist before its chunks, so it is empty, and unreadable, until they are all there. */
    private void finish(Claim claim, Snapshot table, StoreRecord record) {
        claim.create(layout.archive(), new byte[0]);
        Map<String, byte[]> chunks = layout.chunksOf(table);
        chunks.forEach(claim::create);
        byte[] index =
                StoreFormats.ARCHIVE.encode(new Layout.Archive(table.version(), chunks.size(), table.version() + 1));
        claim.finish(
                List.of(
                        Op.check(layout.table(), Math.toIntExact(table.version())),
                        Op.setData(layout.archive(), index, 0),
                        session.creation(layout.marker(table.clusterId()), RollbackFormats.STORE_RECORD.encode(record)),
                        Op.delete(layout.restoring(), -1)),
                () -> StoreRecord.read(session, table.clusterId(), null)
                        .filter(stored -> stored.value().equals(record))
                        .isPresent());
    }
}
