package io.cleave.server.kafka.wire;

import java.nio.ByteBuffer;

/** A response that can mostly write itself, without the caches and accumulators that Kafka's classes allocate for each. */
public interface FlatAnswer {
    int NEEDS_KAFKAS_WRITER = -1;

    /** Without the header, or {@link #NEEDS_KAFKAS_WRITER}. */
    int flatBytes(short version);

    /** Only if it has {@link #flatBytes}. */
    void writeFlat(ByteBuffer out, short version);
}
