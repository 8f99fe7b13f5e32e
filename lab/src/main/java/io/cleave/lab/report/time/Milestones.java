package io.cleave.lab.report.time;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** When incarnations ended and partitions were adopted, by the times that coordinators stamped on their commits. */
final class Milestones {
    /** @param from the incarnation whose log had the partition */
    record Adoption(Incarnation from, HashRange range, long at) {}

    record Joining(Incarnation incarnation, long at) {}

    final Map<Incarnation, Long> endedAt = new HashMap<>();
    final Map<Incarnation, Long> buriedAt = new HashMap<>();
    final List<Joining> joinings = new ArrayList<>();
    final List<Adoption> adoptions = new ArrayList<>();

    Milestones(RunRecord run) {
        Table table = Table.UNSEEDED;
        try {
            for (RunRecord.SeenCommit seen : run.commits()) {
                List<Change> changes = table.changesOf(seen.commit());
                for (Change change : changes) {
                    note(change, table, timeOf(seen.commit()));
                }
                table = table.apply(seen.commit(), changes);
            }
        } catch (IllegalStateException illegal) {
            // The checker reports that commit, and what follows it can't be told.
        }
    }

    static long timeOf(Commit commit) {
        return commit.atMs() * LabClock.MILLISECOND;
    }

    private void note(Change change, Table before, long at) {
        if (change instanceof Change.PutMember put) {
            Member was = before.member(put.member().id());
            boolean same = was != null && was.incarnation().equals(put.member().incarnation());
            if (was != null && was.live() && !(same && put.member().live())) {
                endedAt.put(was.incarnation(), at);
            }
            if (!same && put.member().live()) {
                joinings.add(new Joining(put.member().incarnation(), at));
            }
        } else if (change instanceof Change.Bury bury) {
            buriedAt.put(bury.incarnation(), at);
        } else if (change instanceof Change.PutPartition put && put.partition().isSettled()) {
            Partition was = before.partitionOf(put.partition().range().first());
            if (!was.isSettled()) {
                adoptions.add(new Adoption(was.lineage().get(0).holder(), was.range(), at));
            }
        }
    }
}
