package io.cleave.server.store;

import io.cleave.core.rollback.EpochChange;
import io.cleave.core.rollback.TableMark;
import io.cleave.core.table.Member;
import io.cleave.core.table.Snapshot;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.zookeeper.Op;

/**
 * Begins a new epoch in a store that holds a table, which voids what processes remember of the old one. The store is
 * barred until the last write, and its table can be loaded throughout, so an interrupted attempt can be repeated. Each
 * attempt takes a {@link Claim}, which stops the earlier ones.
 */
public final class NewEpoch {
    /** Beyond the newest version that a node has reported, for the nodes that are away. */
    private static final long VERSIONS_SKIPPED = 100_000;

    private static final String UNFINISHED = "a new epoch was begun in it, and not finished";

    private static final String UNFINISHED_FORK = "a fork was begun in it, and not finished";

    private final StoreSession session;
    private final Layout layout;

    private final long versionsSkipped;

    public NewEpoch(StoreSession session) {
        this(session, VERSIONS_SKIPPED);
    }

    NewEpoch(StoreSession session, long versionsSkipped) {
        this.session = session;
        this.versionsSkipped = versionsSkipped;
        layout = new Layout(session.root());
    }

    /** For a command that begins now, and asks after no node. */
    Snapshot acceptLoss() {
        return acceptLoss(System.nanoTime(), table -> {}, table -> {});
    }

    /**
     * Gives up whatever the store lacks, and returns the table that the cluster goes on from.
     *
     * @param startedAtNanos when the operator gave the command. It stops if another run has begun since
     * @param checkNodes throws if the table's nodes stand in the way. Nothing has been changed by then
     * @param stopNodes returns once none of them acknowledges anything more. If it throws, the store stays barred
     */
    public Snapshot acceptLoss(long startedAtNanos, Consumer<Snapshot> checkNodes, Consumer<Snapshot> stopNodes) {
        Snapshot listed = load();
        StoreRecord seen = recordOf(listed.clusterId()).value();
        if (seen.isKnownAt(session.location()) && !seen.isRetired()) {
            checkNodes.accept(listed);
        }
        // Again, since the nodes that have answered may have objected too.
        StoreRecord.Stored found = recordOf(listed.clusterId());
        StoreRecord record = found.value();
        if (!record.isKnownAt(session.location())) {
            throw new StoreException("this may be a copy of the store, which the cluster has only used with "
                    + record.location() + ". A copy needs 'cleave fork' instead");
        }
        Claim.checkNoneTakenSince(session, Fence.ofRecord(session, found), startedAtNanos);
        Claim claim = bar(found, record, UNFINISHED);
        Snapshot before = load();
        stopNodes.accept(before);
        new CarriedSettings(session).begin(claim, before);
        Snapshot next =
                EpochChange.keepingEverything(EpochChange.after(before, record.newestMissing(), versionsSkipped));
        install(claim, next);
        StoreRecord fresh = recordFor(next, record.location().with(session.location()), TableMark.NONE);
        // A node that reports a newer table meanwhile changes the record. This then fails, and nothing is unbarred.
        claim.finish(
                List.of(Op.setData(found.path(), RollbackFormats.STORE_RECORD.encode(fresh), found.version() + 1)));
        return next;
    }

    /** Makes a copy of one cluster's store the store of another. The caller must hold the lease. */
    public void fork(String originalId, String clusterId) {
        StoreRecord.Stored found = recordOf(originalId);
        if (isBarredByOriginal(found.value())) {
            throw new StoreException("cluster " + originalId + " has barred this store, so it can't be forked");
        }
        Snapshot before = load();
        // After an interrupted attempt the table may be the new cluster's already, and only the record knows the
        // original's.
        StoreRecord record = before.clusterId().equals(originalId)
                ? found.value().forking(new TableMark(before.tableEpoch(), before.version(), before.commitId()))
                : found.value();
        Claim claim = bar(found, record, UNFINISHED_FORK);
        Snapshot copied = load();
        new CarriedSettings(session).begin(claim, copied);
        Snapshot next = EpochChange.keepingEverything(EpochChange.forked(copied, clusterId, versionsSkipped));
        install(claim, next);
        // The original's backups are of no use to the fork.
        claim.delete(session.ownNodes().stream()
                .filter(layout.newestBackup()::equals)
                .toList());
        StoreRecord fresh = recordFor(next, session.location(), record.forkedFrom());
        claim.finish(List.of(
                Op.delete(found.path(), found.version() + 1),
                session.creation(layout.marker(clusterId), RollbackFormats.STORE_RECORD.encode(fresh))));
    }

    /** Whether it is barred by anything but an interrupted fork. */
    static boolean isBarredByOriginal(StoreRecord record) {
        return record.isRetired() || (record.isBarred() && !record.objection().equals(UNFINISHED_FORK));
    }

    private Claim bar(StoreRecord.Stored found, StoreRecord next, String why) {
        if (next.isRetired()) {
            throw new StoreException("this store is retired: the table was moved to " + next.movedTo());
        }
        return Claim.take(
                session,
                Fence.ofRecord(session, found),
                StoreRecord.replacement(session, found, next.withObjection(why, TableMark.NONE)));
    }

    private StoreRecord.Stored recordOf(String clusterId) {
        return StoreRecord.read(session, clusterId, null)
                .orElseThrow(() -> new StoreException("the store doesn't hold cluster " + clusterId));
    }

    private Snapshot load() {
        session.catchUp();
        return new TableReader(session)
                .load()
                .map(Table::snapshot)
                .orElseThrow(() -> new StoreException("there is no table under " + layout.root()));
    }

    private static StoreRecord recordFor(Snapshot first, StoreLocation location, TableMark forkedFrom) {
        List<Integer> live = forkedFrom.equals(TableMark.NONE)
                ? List.of()
                : first.members().stream().filter(Member::live).map(Member::id).toList();
        return new StoreRecord(
                first.tableEpoch(), first.version(), 0, location, "", "", TableMark.NONE, forkedFrom, live);
    }

    /** The snapshot goes first: a reader accepts one that is ahead of the table's version, but not one that is behind. */
    private void install(Claim claim, Snapshot table) {
        claim.delete(childrenOf(layout.archive(), name -> name.startsWith(table.version() + "-")));
        Map<String, byte[]> chunks = layout.chunksOf(table);
        chunks.forEach(claim::create);
        Layout.Archive archive = new Layout.Archive(table.version(), chunks.size(), table.version() + 1);
        claim.write(List.of(Op.setData(layout.archive(), StoreFormats.ARCHIVE.encode(archive), -1)));
        DataVersions.raise(session, claim, layout.table(), table.version());
        DataVersions.raise(
                session,
                claim,
                layout.fence(),
                DataVersions.of(session, layout.fence()) + Restoration.fencesSkipped(versionsSkipped));
        claim.delete(childrenOf(layout.commits(), name -> true));
    }

    private List<String> childrenOf(String parent, Predicate<String> wanted) {
        return session.children(parent).stream()
                .filter(wanted)
                .map(name -> parent + "/" + name)
                .toList();
    }
}
