package io.cleave.core.topic;

import io.cleave.core.ring.PartitionRef;

/** Gathers records of several members into one batch for their feed. Each says where it came from. */
public interface FeedBatch {
    /** About so much of headers comes with each copy. */
    int ORIGIN_BYTES = 40;

    /** By how much the copies of so many of a member's records are larger than those are without compression. */
    static int bytesAdded(String member, int records) {
        return records * (member.length() + ORIGIN_BYTES);
    }

    /**
     * Adds the batch's records from that offset on, as far as they fit. The very first always does.
     *
     * @return the offset from which they are still to be added, which is the batch's end if none is
     */
    long add(PartitionRef member, StoredBatch batch, long from);

    /** Adds a notice that the member's records from one offset and below the other had gone. Returns false if it is full. */
    boolean addGap(PartitionRef member, long from, long to, long wallMillis);

    int records();

    long maxTimestamp();

    byte[] build();
}
