package io.cleave.core.protocol;

import io.cleave.core.table.Incarnation;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import java.util.List;

/**
 * How a stock client's appends get from a former owner to the present one, and how the client's order is kept when it changes over.
 * A {@code lane} is a random number for one connection, and a {@code client} is a hash of a token's name, a host and a client's id.
 */
public sealed interface Passed extends Message {
    /**
     * A lane has one of these under way to each owner, and repeats it until it is answered.
     *
     * @param sequence rises with each of the lane's messages
     * @param ring the newest epoch among the batches' routes
     * @param isFirst whether the lane hasn't sent this owner batches without sequence numbers for one of these ranges before
     */
    record Batches(
            long lane,
            long sequence,
            long client,
            Incarnation from,
            Incarnation to,
            long ring,
            boolean isFirst,
            List<Append> appends)
            implements Passed {}

    /** @param results one for each batch, or none if the owner is still at work on them */
    record Results(long lane, long sequence, List<Appended> results) implements Passed {}

    /**
     * Asks a former owner to say when it has nothing left that a client has sent it for these hashes.
     *
     * @param epoch from when the asker was their owner. Batches that came in a later tenure of the receiver aren't waited for.
     * @param isPlain whether the batches have no sequence numbers, so that nothing would mend their order
     * @param times for each hash, the timestamp of the oldest batch that the asker holds. An earlier build gives none, and no {@code node}.
     * @param firstTimes the same for that batch's first record, which decides between equal times. An earlier build neither gives nor reads them.
     */
    record AskEmptied(
            long lane,
            long id,
            long client,
            long epoch,
            boolean isPlain,
            List<Long> hashes,
            List<Long> times,
            List<Long> firstTimes,
            int node)
            implements Passed {}

    /**
     * @param knowsClient false if the client has no connection to that node
     * @param laterFrom the earliest timestamp of a batch that it hasn't waited for, since that waits for the asker's
     */
    record Emptied(long lane, long id, int node, boolean knowsClient, long laterFrom) implements Passed {
        public static final long NOTHING_LATER = Long.MAX_VALUE;
    }
}
