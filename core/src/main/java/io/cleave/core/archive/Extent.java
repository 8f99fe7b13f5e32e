package io.cleave.core.archive;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.log.RecordPosition;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Leads to a run of an archive's batches.
 *
 * @param level {@link #BLOCK}, {@link #DIRECTORY}, or higher for a part of the catalogue
 * @param firstEntry where it begins in its log. For a part of the catalogue, that leaves out the segments
 * @param end the offset after its last record
 * @param maxTimestamp the highest of its records
 * @param bytes of its batches
 */
public record Extent(int level, RecordPosition position, long firstEntry, long end, long maxTimestamp, long bytes) {
    /** A record that holds batches. A small segment is just one of these. */
    public static final int BLOCK = 0;

    /** A record that lists a segment's blocks, which all lie before it in the same log. */
    public static final int DIRECTORY = 1;

    static final long NO_LOG = -1;

    private static final int BLOCK_OVERHEAD_BYTES = 64;
    private static final int USUAL_LIST_BYTES = 1024;

    /** For the record at that position, which lists the parts. */
    public static Extent over(List<Extent> parts, int level, RecordPosition position) {
        return new Extent(
                level,
                position,
                level == DIRECTORY + 1 ? position.entry() : parts.get(0).firstEntry,
                parts.get(parts.size() - 1).end,
                parts.stream().mapToLong(Extent::maxTimestamp).max().orElseThrow(),
                bytesOf(parts));
    }

    /** Stands for lost records that readers mustn't pass. It needs format level 6, and is always a segment of its own. */
    public static Extent gap(long from, long to, long maxTimestamp) {
        return new Extent(BLOCK, new RecordPosition(NO_LOG, from, 0), from, to, maxTimestamp, 0);
    }

    public boolean isGap() {
        return position.logId() == NO_LOG;
    }

    public long gapFrom() {
        return firstEntry;
    }

    public static long bytesOf(List<Extent> extents) {
        return extents.stream().mapToLong(Extent::bytes).sum();
    }

    static Extent read(ByteReader in) {
        int level = in.int8();
        RecordPosition position = new RecordPosition(in.varint(), in.varint(), (int) in.varint());
        return new Extent(level, position, position.entry() - in.varint(), in.varint(), in.signedVarint(), in.varint());
    }

    void writeTo(ByteWriter out) {
        out.int8(level).varint(position.logId()).varint(position.entry()).varint(position.at());
        out.varint(position.entry() - firstEntry)
                .varint(end)
                .signedVarint(maxTimestamp)
                .varint(bytes);
    }

    /** Seldom too little for a block, whose batches each have a few bytes before them. For a list it is only a guess. */
    int expectedRecordBytes() {
        return level == BLOCK ? (int) (bytes + bytes / 8 + BLOCK_OVERHEAD_BYTES) : USUAL_LIST_BYTES;
    }

    public boolean isSegment() {
        return level <= DIRECTORY;
    }

    /** @param cut by log id, the first entry that stays */
    public boolean reachesBelow(LongUnaryOperator cut) {
        return !isGap() && firstEntry < cut.applyAsLong(position.logId());
    }
}
