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
    static Pointer toNode(List<Pointer> children, RecordPosition node) {
        boolean mixed = children.stream().anyMatch(child -> child.mixed || child.position.logId() != node.logId());
        return new Pointer(children.get(0).offset, children.get(0).level + 1, mixed, node);
    }

    /** Names the log only where it differs from the previous pointer's, which is once a hand-over. */
    void writeTo(ByteWriter out, long previousLog) {
        boolean newLog = position.logId() != previousLog;
        out.varint((long) position.at() << 6 | (mixed ? 32 : 0) | (long) level << 1 | (newLog ? 1 : 0));
        if (newLog) {
            out.varint(position.logId());
        }
        out.varint(position.entry()).varint(offset);
    }

    static void writeAll(List<Pointer> pointers, ByteWriter out) {
        long log = 0;
        for (Pointer pointer : pointers) {
            pointer.writeTo(out, log);
            log = pointer.position.logId();
        }
    }

    static List<Pointer> readAll(ByteReader in) {
        List<Pointer> pointers = new ArrayList<>(IndexEdge.FANOUT);
        long log = 0;
        while (in.remaining() > 0) {
            long packed = in.varint();
            log = (packed & 1) == 0 ? log : in.varint();
            RecordPosition position = new RecordPosition(log, in.varint(), (int) (packed >>> 6));
            pointers.add(new Pointer(in.varint(), (int) (packed >>> 1 & 15), (packed & 32) != 0, position));
        }
        return pointers;
    }
}
