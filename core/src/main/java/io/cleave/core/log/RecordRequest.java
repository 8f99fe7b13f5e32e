package io.cleave.core.log;

import java.util.List;

/**
 * Many records to read at once. In log order, that is one pass over the disk.
 *
 * @param wanted how many of the positions are to be delivered. The rest will probably be asked for next, and may be read ahead
 * @param expectedBytes a guess at the size of the wanted records together, or of one if none is wanted. It steers the reading, and limits nothing
 */
public record RecordRequest(List<RecordPosition> positions, int wanted, long expectedBytes) {
    public int expectedRecordBytes() {
        return (int) Math.max(1, Math.min(Integer.MAX_VALUE, expectedBytes / Math.max(1, wanted)));
    }
}
