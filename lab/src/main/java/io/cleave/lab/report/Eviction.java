package io.cleave.lab.report;

import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * One incarnation that the coordinator evicted, and how long each step of its failover took. Times are by the
 * coordinator's clock, or {@link RunRecord#NEVER}.
 *
 * @param faultAt when the fault that explains it struck, if any does
 * @param passedAt when its last partition was given to an heir
 * @param rejoinedAt when the node next joined
 */
record Eviction(Incarnation incarnation, String why, long faultAt, long evictedAt, long passedAt, long rejoinedAt) {
    /** From the first commit on, so that a cold start counts. It leaves out nodes that restarted or left unasked. */
    static List<Eviction> allOf(RunRecord run) {
        List<Commit> commits =
                run.commits().stream().map(RunRecord.SeenCommit::commit).toList();
        List<Eviction> evictions = new ArrayList<>();
        for (int i = 0; i < commits.size(); i++) {
            Commit commit = commits.get(i);
            for (Change change : commit.changes()) {
                if (change instanceof Change.PutMember put
                        && !put.member().live()
                        && commit.why().startsWith("evicted")) {
                    evictions.add(of(put.member().incarnation(), commits.subList(i, commits.size()), run));
                }
            }
        }
        return evictions;
    }

    /**
     * Whether the node was healthy: no fault of the run explains the eviction, and the node came back. One that never
     * did is taken to have been lost to something outside the lab, such as its machine being switched off.
     */
    boolean isFalse() {
        return faultAt == RunRecord.NEVER && rejoinedAt != RunRecord.NEVER;
    }

    private static Eviction of(Incarnation evicted, List<Commit> onwards, RunRecord run) {
        long evictedAt = timeOf(onwards.get(0));
        return new Eviction(
                evicted,
                onwards.get(0).why(),
                run.events().stream()
                        .filter(event -> event.mayHaveEnded(evicted.node(), evictedAt))
                        .mapToLong(RunRecord.Happening::firedAt)
                        .max()
                        .orElse(RunRecord.NEVER),
                evictedAt,
                first(onwards, change -> change.equals(new Change.Bury(evicted))),
                first(
                        onwards,
                        change -> change instanceof Change.PutMember put
                                && put.member().id() == evicted.node()
                                && put.member().live()));
    }

    private static long first(List<Commit> commits, Predicate<Change> wanted) {
        return commits.stream()
                .filter(commit -> commit.changes().stream().anyMatch(wanted))
                .mapToLong(Eviction::timeOf)
                .findFirst()
                .orElse(RunRecord.NEVER);
    }

    private static long timeOf(Commit commit) {
        return commit.atMs() * LabClock.MILLISECOND;
    }
}
