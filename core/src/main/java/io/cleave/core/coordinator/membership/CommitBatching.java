package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.table.Incarnation;

/**
 * Spaces out one kind of commit while the cluster starts or restarts, so that each carries the changes of many nodes. Every node
 * fetches an admission at once, and every client applies a new ring, so a commit for each returning node would cost the
 * square of the cluster's size. At other times nothing is held back, since a failover may be waiting.
 */
public final class CommitBatching {
    private static final double GAP_MS_PER_MEMBER = 2.5;

    private final TermClock time;
    private final FailureDetector failureDetector;
    private final long longestGapMs;
    private long nextAt;

    public CommitBatching(TermClock time, FailureDetector failureDetector, long longestGapMs) {
        this.longestGapMs = longestGapMs;
        this.time = time;
        this.failureDetector = failureDetector;
    }

    /**
     * Runs a concern that adds to the draft, unless its last commit was too recent and more company can be expected.
     */
    public void ifDue(CommitDraft draft, TableIndex index, boolean nobodyElseComes, Runnable concern) {
        boolean founding = !index.ownedBy(Incarnation.NONE).isEmpty();
        if (time.now() < nextAt && (founding || (failureDetector.mayBeRestarting() && !nobodyElseComes))) {
            return;
        }
        concern.run();
        // A full commit has left changes behind, which needn't wait for more.
        if (!draft.isEmpty() && !draft.isFull()) {
            long gapMs = Math.min(longestGapMs, (long)
                    (GAP_MS_PER_MEMBER * index.table().members().size()));
            draft.onLanding(() -> nextAt = time.now() + gapMs);
        }
    }
}
