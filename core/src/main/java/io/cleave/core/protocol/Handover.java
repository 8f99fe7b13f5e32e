package io.cleave.core.protocol;

import io.cleave.core.log.KnownStarts;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;

/**
 * How topics' metadata gets from the node that has a range to the node that will. The destination asks; the source answers.
 */
public sealed interface Handover extends Message {
    /**
     * Asks for the topics in {@code range}, in hash order, that changed at or after the stamp {@code since}.
     *
     * @param limit the most topics to send. If it is 0, the answer is {@link Reached}
     * @param seal whether the source must first stop admitting the partition for good
     * @param destinationNanos the destination's monotonic clock, from which the source makes a {@link Relayed.Ticket} for its clients
     */
    record Pull(
            long id,
            Incarnation destination,
            long tableVersion,
            long partition,
            HashRange range,
            long since,
            int limit,
            boolean seal,
            long destinationNanos)
            implements Handover {}

    /**
     * The answer to a pull for no topics: all that the source had done by then is in so many durable entries of its log.
     *
     * @param starts empty, unless the pull asked for a seal
     */
    record Reached(long id, long entries, KnownStarts starts) implements Handover {}

    /**
     * Sent only once everything in it is durable in the source's log.
     *
     * @param through the last hash that was looked at
     * @param stamp every later change will carry this stamp or a higher one
     * @param starts empty, except in the last chunk of a sealed pass
     * @param changes below format level 2, its items' records of changes, which the destination keeps only in memory
     * @param recordedForNanos for how long the source's records of changes have been whole, or {@code Long.MAX_VALUE} for always
     */
    record Chunk(
            long id,
            long through,
            long stamp,
            int count,
            byte[] topics,
            KnownStarts starts,
            byte[] changes,
            long recordedForNanos)
            implements Handover {
        public Chunk(long id, long through, long stamp, int count, byte[] topics) {
            this(id, through, stamp, count, topics, KnownStarts.NONE, new byte[0], 0);
        }
    }
}
