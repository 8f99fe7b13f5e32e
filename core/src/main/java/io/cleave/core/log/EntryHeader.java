package io.cleave.core.log;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.table.FormatLevel;

/**
 * The start of every log entry.
 *
 * @param formatLevel the {@link FormatLevel} of its records. A build of a lower level refuses the whole entry.
 * @param stamp a logical clock that rises along a range's whole lineage, so "changed since" outlives a failover
 * @param replayFrom an entry since which all metadata has been written again, so that finding it needs no store
 */
public record EntryHeader(int formatLevel, long stamp, long wallMillis, long replayFrom) {
    public static final int BYTES = 1 + 3 * Long.BYTES;

    /** The first byte is this plus the level. */
    private static final int FORMAT_BASE = 3;

    /** Development builds wrote this. They would misread the digests of batches, so they must refuse what is written now. */
    private static final int EARLIER_FORMAT = 1;

    public static EntryHeader read(ByteReader in) {
        int format = in.int8();
        int level = format == EARLIER_FORMAT ? FormatLevel.FIRST : format - FORMAT_BASE;
        if (level < FormatLevel.FIRST || level > FormatLevel.newest()) {
            throw new MalformedException("a log entry is in format %d, and only %d to %d are known"
                    .formatted(format, FORMAT_BASE + FormatLevel.FIRST, FORMAT_BASE + FormatLevel.newest()));
        }
        return new EntryHeader(level, in.int64(), in.int64(), in.int64());
    }

    /** Leaves room for a header, whose values aren't known until the entry is cut. */
    static void reserve(ByteWriter entry) {
        entry.int8(0).int64(0).int64(0).int64(0);
    }

    void fillIn(ByteWriter entry) {
        entry.setInt8(0, FORMAT_BASE + formatLevel);
        entry.setInt64(1, stamp);
        entry.setInt64(1 + Long.BYTES, wallMillis);
        entry.setInt64(1 + 2 * Long.BYTES, replayFrom);
    }
}
