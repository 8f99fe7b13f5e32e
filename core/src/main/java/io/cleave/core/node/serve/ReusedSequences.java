package io.cleave.core.node.serve;

import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Topic;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;

/**
 * Keeps a producer's transactions apart although it numbers their batches alike. librdkafka aborts without waiting for a batch that it
 * has given up, and the next transaction takes that batch's sequence numbers, in the same epoch.
 */
final class ReusedSequences {
    /** What follows a clashing batch is in the same connection, and comes within moments. */
    private static final int CLASHES_KEPT = 1024;

    private record Writer(long hash, long producer, int epoch) {}

    /** Oldest first. */
    private final Set<Writer> clashed = new LinkedHashSet<>();

    /**
     * A batch is a retry only of one in the open transaction, since an earlier one may have been aborted. And once two batches have had the
     * same number, nothing shows which transaction those behind them belong to.
     */
    boolean refuses(Append append, Topic topic) {
        Writer writer = new Writer(append.hash(), append.producer(), append.producerEpoch());
        Appended instead = topic.answerWithoutStoring(append);
        if (instead != null && instead.overlaps() && clashed.add(writer) && clashed.size() > CLASHES_KEPT) {
            clashed.remove(clashed.iterator().next());
        }
        if (!RequestHandler.isRepeat(instead)) {
            return clashed.contains(writer);
        }
        long start = topic.transactionStartOf(append.producer());
        return start < 0 || Objects.requireNonNull(instead).offset() < start;
    }
}
