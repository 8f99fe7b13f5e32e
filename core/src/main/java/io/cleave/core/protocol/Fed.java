package io.cleave.core.protocol;

import java.util.List;

/**
 * What members' owners and a feed's owners say to each other. Both kinds are answered with {@link Carried.Replies}. {@code
 * docs/internals/feeds.md} has the steps.
 */
public sealed interface Fed extends Message {
    /** The offsets from {@code from} and below {@code to} of the member with that hash and life. */
    record Span(long hash, long life, long from, long to) {}

    /**
     * A batch for the feed's partition with that hash and life, which takes it whole or not at all.
     *
     * @param lossVersion the sender's. A later loss may have members' offsets used again.
     * @param receiptedTo an offset of the feed's partition. The spans take account of all its records below that.
     * @param id random, or {@link #NONE} from a build that confirms no offers
     * @param confirms an earlier offer whose members all have their fed offsets past it, durably, or {@link #NONE}
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Offer(
            long hash,
            long life,
            long lossVersion,
            long receiptedTo,
            List<Span> spans,
            int records,
            long maxTimestamp,
            byte[] batch,
            long id,
            long confirms) {
        public static final long NONE = 0;
    }

    /** Tells the member with that hash and life that its records below {@code fedTo} are durable in the feed. */
    record Receipt(long hash, long life, long feedLife, long lossVersion, long fedTo) {}

    record Offers(long id, List<Offer> errands) implements Fed {}

    record Receipts(long id, List<Receipt> errands) implements Fed {}
}
