package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.log.RecordPosition;
import java.util.ArrayList;
import java.util.List;

/**
 * Leads to a topic's records from {@code offset} on.
 *
 * @param level 0 if it points at a batch, otherwise the height of the index node that it points at
 * @param mixed whether anything below it is in another log, and so expires at another time
 */
record Pointer(long offset, int level, boolean mixed, RecordPosition position) {
    /** Of a node that stands for all of a topic's earlier index, and can't be read. No real one is so high, so it is never folded. */
    static final int LOST_LEVEL = 15;

    /** Names the log only where it differs from the previous pointer's, which is once a hand-over. */
    void writeTo(ByteWriter out, long previousLog) {
        boolean newLog = position.logId() != previousLog;
        out.varint((long) position.at() << 6 | (mixed ? 32 : 0) | (long) level << 1 | (newLog ? 1 : 0));
        if (newLog) {
            out.varint(position.logId());
        }
        out.varint(position.entry()).varint(offset);
    }

    static List<Pointer> readAll(ByteReader in) {
        List<Pointer> pointers = new ArrayList<>(IndexEdge.FANOUT);
        for (PointerCursor cursor = new PointerCursor(in); cursor.next(); ) {
            pointers.add(cursor.pointer());
        }
        return pointers;
    }

    /** Where the offsets end that one of the pointers leads to, if those of the last end at {@code limit}. */
    static long endOf(List<Pointer> pointers, int place, long limit) {
        return place + 1 < pointers.size() ? pointers.get(place + 1).offset() : limit;
    }
}
