package io.cleave.core.rewrite;

import io.cleave.core.archive.Archive;
import io.cleave.core.topic.KeptView;
import io.cleave.core.topic.Topic;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What one rewrite is to do.
 *
 * @param cut by log id, the first entry that stays. Whatever lies before it is moved
 * @param pass null unless the records are to be compacted
 * @param followsLoss whether it is to move only what a restore or an accepted loss may have touched, in place of the cut
 */
public record RewritePlan(
        KeptView view,
        Standing standing,
        long tableEpoch,
        LongUnaryOperator cut,
        boolean isCompacted,
        @Nullable Pass pass,
        Scope scope,
        boolean followsLoss) {
    /** What a read of one batch holds while it is under way. This also bounds how many reads there are. */
    private static final int HEAP_BYTES_PER_READ = 32 << 10;

    private static final int MAX_READS_AT_ONCE = 512;
    private static final int LEAST_HEAP_BYTES = 256 << 10;

    /** What it copies besides the records that must move. */
    public enum Scope {
        /** All that a pass goes through, and small neighbours. */
        TIDY,
        /** The blocks that a pass changes, for a pass that little new data has paid for. */
        CHANGES,
        /** Nothing, for full disks. A pass thins out what moves, and doesn't count as finished. */
        CUT
    }

    public enum Standing {
        /** It has just become kept. It starts after whatever has expired by now. */
        NEW,
        SECURED,
        /** It needn't be kept any more. Only its archive is moved, until those records have reached their retention. */
        LAPSED,
        /** It was secured before a restore, so its pointers may lead to entries that have gone.  */
        RESTORED;

        public boolean needsSecuring() {
            return this == NEW || this == RESTORED;
        }

        public static Standing of(Topic topic, long tableEpoch, boolean mustBeKept) {
            Archive archive = topic.archive();
            if (archive == null || archive.hasLapsed()) {
                return mustBeKept ? NEW : LAPSED;
            }
            return archive.securedIn() >= tableEpoch ? SECURED : RESTORED;
        }
    }

    /**
     * @param to records from this offset on are too young to be compacted, or to replace others
     * @param tombstonesGoBefore earlier tombstones have stood alone for {@code delete.retention.ms}
     */
    public record Pass(long to, long tombstonesGoBefore, long salt) {}

    public RewritePlan afterLoss(LongUnaryOperator lossCut) {
        return new RewritePlan(view, standing, tableEpoch, lossCut, isCompacted, null, scope, true);
    }

    /** About the most that it will hold. Two of the largest fit into the node's memory for rewrites. */
    public long heapBytes(RewriteLimits limits) {
        long keys = pass == null
                ? 0
                : Math.min(
                        limits.maxKeys(),
                        Math.max(0, pass.to() - view.archive().cleaned().to()));
        long batches = Math.min(
                view.estimatedBytesFrom(view.deletedBefore()),
                (BatchSource.READS_REMEMBERED + 2L) * limits.readBytes());
        long reads = Math.min(view.end() - view.tailStart(), MAX_READS_AT_ONCE);
        return Math.min(
                limits.memoryBytes() / 2,
                LEAST_HEAP_BYTES + keys * KeyMap.HEAP_BYTES_PER_KEY + batches + reads * HEAP_BYTES_PER_READ);
    }
}
