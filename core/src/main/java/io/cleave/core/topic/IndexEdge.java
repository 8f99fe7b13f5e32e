package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.log.RecordPosition;
import java.util.List;
import java.util.stream.Stream;

/**
 * The right edge of a topic's index, an append-only tree whose full nodes live in logs. It works like a counter in base
 * 16: sixteen pointers of one level fold into one of the next. So metadata grows with the logarithm of a topic's
 * history, and any offset is that many reads away.
 *
 * <p>It is kept encoded, so that copying it to a checkpoint or to another node is one array copy.
 */
final class IndexEdge {
    static final int FANOUT = 16;

    private final ByteWriter pointers;
    private long lastLog;
    private int unfolded;

    IndexEdge() {
        pointers = new ByteWriter(0);
    }

    IndexEdge(ByteReader in) {
        lastLog = in.varint();
        unfolded = in.int8();
        pointers = ByteWriter.continuing(in.sized());
    }

    void writeTo(ByteWriter out) {
        out.varint(lastLog).int8(unfolded).sized(pointers);
    }

    int heapBytes() {
        return pointers.capacity();
    }

    int touch() {
        return pointers.touch();
    }

    byte[] copyOfPointers() {
        return pointers.toBytes();
    }

    void add(long offset, RecordPosition batch) {
        new Pointer(offset, 0, false, batch).writeTo(pointers, lastLog);
        lastLog = batch.logId();
        unfolded++;
    }

    boolean hasFullNode() {
        return unfolded == FANOUT;
    }

    void writeFullNode(ByteWriter out) {
        byte[] edge = pointers.toBytes();
        PointerCursor first = cursorAt(edge, beforeLastNode(edge));
        first.pointer().writeTo(out, 0);
        out.raw(edge, first.end(), edge.length - first.end());
    }

    /** Replaces the full node's pointers with one to where that node was written. */
    void fold(RecordPosition node) {
        byte[] edge = pointers.toBytes();
        int kept = beforeLastNode(edge);
        PointerCursor cursor = cursorAt(edge, kept - 1);
        long lastKeptLog = cursor.log();
        pointers.truncate(cursor.end());
        Pointer parent = parentOfRest(cursor, node);
        parent.writeTo(pointers, lastKeptLog);
        lastLog = node.logId();
        int eldest = kept + 1 - FANOUT;
        boolean carries = eldest >= 0 && cursorAt(edge, eldest).pointer().level() == parent.level();
        unfolded = carries ? FANOUT : 0;
    }

    /** Puts the pointer in place of all that lead to its offset or later ones. */
    void replaceFrom(Pointer node) {
        List<Pointer> before = Pointer.readAll(new ByteReader(pointers.toBytes()));
        pointers.truncate(0);
        lastLog = 0;
        Stream.concat(before.stream().filter(each -> each.offset() < node.offset()), Stream.of(node))
                .forEachOrdered(each -> {
                    each.writeTo(pointers, lastLog);
                    lastLog = each.position().logId();
                });
        unfolded = 0;
    }

    static Pointer parentOfRest(PointerCursor children, RecordPosition node) {
        children.next();
        Pointer first = children.pointer();
        boolean mixed = false;
        do {
            mixed |= children.isMixed() || children.log() != node.logId();
        } while (children.next());
        return new Pointer(first.offset(), first.level() + 1, mixed, node);
    }

    /** How many pointers come before the last node's. */
    private static int beforeLastNode(byte[] edge) {
        int count = new PointerCursor(new ByteReader(edge)).advance(Integer.MAX_VALUE);
        if (count < FANOUT) {
            throw new MalformedException("a topic's index has fewer pointers than it says");
        }
        return count - FANOUT;
    }

    private static PointerCursor cursorAt(byte[] edge, int place) {
        PointerCursor cursor = new PointerCursor(new ByteReader(edge));
        cursor.advance(place + 1);
        return cursor;
    }
}
