package io.cleave.core.topic;

/**
 * A batch as it was appended or as compaction has left it, and the offsets that it was given.
 *
 * @param records how many offsets it spans. Compaction may have removed any of its records but the last
 */
public record StoredBatch(long offset, int records, byte[] batch) {
    public long end() {
        return offset + records;
    }
}
