package io.cleave.core.log;

import java.nio.ByteBuffer;

/**
 * Hears of each wanted record of a {@link RecordRequest} once, in the request's order. Calls come one at a time, on any
 * threads, and must not block. Each returns whether to go on.
 */
public interface RecordSink {
    /** For a request that only reads ahead. */
    RecordSink NOBODY = new RecordSink() {
        @Override
        public boolean accept(int index, ByteBuffer record) {
            return false;
        }

        @Override
        public boolean failed(int index, Throwable cause) {
            return false;
        }
    };

    /** The buffer is lent only for this call and must not be written to, so copy what you keep. */
    boolean accept(int index, ByteBuffer record);

    /** @param cause what {@link LogReader#readRecord} would fail with */
    boolean failed(int index, Throwable cause);

    /** Once this is false for a record, it stays so, and the sink may hear nothing of that one. */
    default boolean stillWants(int index) {
        return true;
    }

    /** May be asked before records are ordered from this one on, once earlier ones have come. False ends the read, and wastes none. */
    default boolean hasTimeFor(int index) {
        return true;
    }
}
