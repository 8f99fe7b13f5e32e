package io.cleave.core.topic;

import org.jspecify.annotations.Nullable;

/**
 * What few topics have shares one field of a {@link Topic}.
 *
 * @param emptiedFrom the start from before a deletion to the end that can still be undone, or -1
 */
record RareParts(
        @Nullable TopicCounters counters,
        @Nullable TopicTransactions transactions,
        @Nullable PushedOut pushedOut,
        long emptiedFrom) {
    static final RareParts NONE = new RareParts(null, null, null, -1);

    private static final int HEAP_BYTES = 48;

    RareParts withCounters(@Nullable TopicCounters changed) {
        return new RareParts(changed, transactions, pushedOut, emptiedFrom).orNone();
    }

    RareParts withTransactions(@Nullable TopicTransactions changed) {
        return new RareParts(counters, changed, pushedOut, emptiedFrom).orNone();
    }

    RareParts withPushedOut(@Nullable PushedOut changed) {
        return new RareParts(counters, transactions, changed, emptiedFrom).orNone();
    }

    RareParts withEmptiedFrom(long changed) {
        return changed == emptiedFrom ? this : new RareParts(counters, transactions, pushedOut, changed).orNone();
    }

    int heapBytes() {
        return (counters == null ? 0 : counters.heapBytes())
                + (transactions == null ? 0 : transactions.heapBytes())
                + (pushedOut == null ? 0 : pushedOut.heapBytes())
                + (emptiedFrom < 0 ? 0 : HEAP_BYTES);
    }

    private RareParts orNone() {
        return counters == null && transactions == null && pushedOut == null && emptiedFrom < 0 ? NONE : this;
    }
}
