package io.cleave.core.topic;

import io.cleave.core.bytes.ByteWriter;

/** What a carrier, a feed or a member keeps, for which all others pay only one reference. */
sealed interface FamilyPart permits CarrierCursor, CarrierMarks, FedOffset {
    void writeTo(ByteWriter out);

    default int heapBytes() {
        return 0;
    }

    /** Whether a delivery has the topic beyond this turn, so that it mustn't be packed. */
    default boolean isInUse() {
        return false;
    }

    /** The topic's records from this offset on are still to be read for a delivery. */
    default long deliveredTo() {
        return Long.MAX_VALUE;
    }
}
