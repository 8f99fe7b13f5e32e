package io.cleave.core.topic;

import io.cleave.core.table.FormatLevel;

/** What a batch would add to a topic's producers, and whether the topic has room for that. */
public final class ProducerRoom {
    /** Keeps one topic's metadata well inside a log entry, however much each of them has to remember. */
    private static final int MAX_STORED_ONE_BY_ONE = 10_000;

    /** Blocks go by their bytes instead. This bounds the time of a search for idle ones. */
    private static final int MAX_IN_BLOCKS = 1 << 17;

    // Newcomers are refused first, so that those who are known have room to go on.
    private static final int MAX_BYTES_FOR_NEWCOMERS = 2048 << 10;
    private static final int MAX_BYTES_FOR_GROWTH = 2304 << 10;
    private static final int MAX_BYTES = 2560 << 10;

    private static final int MAX_OPEN_TRANSACTIONS = 10_000;

    private ProducerRoom() {}

    /** For a batch that would be stored. Nobody is pushed out to make room, since that one might be about to retry. */
    public static boolean isLacking(Topic topic, Append append, int formatLevel) {
        if (append.producer() == Append.NO_PRODUCER || !(topic.producers instanceof ProducerCrowd crowd)) {
            return false;
        }
        TopicTransactions transactions = topic.transactions();
        if (append.transaction() != null
                && transactions != null
                && transactions.openCount() >= MAX_OPEN_TRANSACTIONS
                && transactions.openOf(append.producer()) == null) {
            return true;
        }
        ProducerState known = crowd.find(append.producer());
        if (known != null) {
            return crowd.bytes() >= (known.growsWith(append, topic.end) ? MAX_BYTES_FOR_GROWTH : MAX_BYTES);
        }
        return crowd.size() >= (formatLevel >= FormatLevel.SEVENTH ? MAX_IN_BLOCKS : MAX_STORED_ONE_BY_ONE)
                || crowd.bytes() >= MAX_BYTES_FOR_NEWCOMERS;
    }

    /** The part of {@link Topic#heapBytes} that is for more producers than a few. */
    public static int crowdHeapBytes(Topic topic) {
        return topic.producers instanceof ProducerCrowd crowd ? crowd.heapBytes(TopicFootprint.mayBePacked(topic)) : 0;
    }

    /** Whether one more would add nothing to {@link #crowdHeapBytes}. */
    public static boolean hasFew(Topic topic) {
        return topic.producers.size() < Producers.FEW;
    }

    /** Whether storing the batch would add a producer beyond the first, and so take memory that isn't counted yet. */
    public static boolean wouldGainOne(Topic topic, Append append) {
        return append.producer() != Append.NO_PRODUCER
                && topic.producers.size() > 0
                && topic.producers.find(append.producer()) == null;
    }

    /** Whether it would take such memory for a known producer. Those of a crowd count only with what they have so far. */
    public static boolean wouldGrowOne(Topic topic, Append append) {
        ProducerState known = topic.producers instanceof ProducerCrowd crowd ? crowd.find(append.producer()) : null;
        return known != null && known.growsWith(append, topic.end);
    }
}
