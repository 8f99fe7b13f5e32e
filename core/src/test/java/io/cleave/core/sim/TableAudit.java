package io.cleave.core.sim;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Table;

/** Checks every commit as it lands, for the rules that {@link Table#apply} can't know about or doesn't hold. */
public final class TableAudit {
    private final Cluster cluster;
    private final World world;
    private long calmFrom = Long.MAX_VALUE;

    TableAudit(Cluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
    }

    /**
     * From then on nothing is wrong, so nobody may be evicted and no deadline may run out. Otherwise those remedies
     * would hide a hand-over that gets stuck by itself.
     */
    public void expectCalmFrom(long time) {
        calmFrom = time;
    }

    void check(Table before, Commit commit) {
        Table after = cluster.store.table();
        // The table itself looks only around what a commit changes.
        HashRange.checkCoverage(after.partitions(), Partition::range);
        world.require(commit.fence() == after.leader().fence(), () -> "not the leader's fence: " + commit);
        world.require(after.ringVersion() <= before.ringVersion() + 1, () -> "a ring version skipped: " + commit);
        world.require(
                before.version() == 0 || before.clusterId().equals(after.clusterId()), () -> "seeded twice: " + commit);
        for (Change change : before.changesOf(commit)) {
            if (change instanceof Change.Bury bury) {
                requireClosed(bury.incarnation(), "buried");
            } else if (change instanceof Change.PutPartition put) {
                before.partitions().stream()
                        .filter(was -> was.range().overlaps(put.partition().range()))
                        .forEach(was -> checkSuccession(was, put.partition(), commit));
            }
        }
        if (world.now() >= calmFrom) {
            world.require(
                    commit.changes().stream().noneMatch(change -> isRemedy(change, before, commit)),
                    () -> "a remedy with nothing wrong: " + commit.why());
        }
        for (Partition partition : after.partitions()) {
            world.require(
                    partition.owner().equals(Incarnation.NONE) || !after.isBuried(partition.owner()),
                    () -> "a buried incarnation still owns " + partition);
        }
    }

    private static boolean isRemedy(Change change, Table before, Commit commit) {
        if (change instanceof Change.PutMember put) {
            return !put.member().live() && before.isLive(put.member().incarnation());
        }
        return change instanceof Change.PutSplit put
                && put.split().phase() == Phase.ABORTED
                && commit.who().equals(before.leader().name());
    }

    private void checkSuccession(Partition was, Partition now, Commit commit) {
        if (was.owner().equals(now.owner()) || was.owner().equals(Incarnation.NONE)) {
            return;
        }
        world.require(
                now.lineage().equals(was.passedTo(now.owner(), now.epoch()).lineage()),
                () -> "a lineage was cut short: " + was + " became " + now);
        boolean cutOver = commit.changes().stream()
                .anyMatch(change -> change instanceof Change.PutSplit put
                        && put.split().phase() == Phase.CUTOVER
                        && put.split().parent() == was.id());
        boolean relievedInSplit = commit.who().equals(Policy.NAME)
                && commit.changes().stream()
                        .anyMatch(change -> change instanceof Change.PutSplit put
                                && put.split().parent() == was.id()
                                && put.split().source().equals(now.owner()));
        if (cutOver || relievedInSplit) {
            world.require(was.isSettled(), () -> "cut over before it was settled: " + was);
        } else {
            requireClosed(was.owner(), "succeeded");
        }
    }

    private void requireClosed(Incarnation incarnation, String what) {
        world.require(cluster.logs.isClosed(incarnation), () -> incarnation + " was " + what + " with its log open");
    }
}
