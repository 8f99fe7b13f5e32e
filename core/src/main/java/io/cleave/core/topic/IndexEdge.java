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
 * <p>A node that is short of memory folds early instead, so that the edge stays within {@link #SMALL_BYTES}. That makes the tree
 * deeper and narrower.
 *
 * <p>It is kept encoded, so that copying it to a checkpoint or to another node is one array copy.
 */
final class IndexEdge {
    static final int FANOUT = 16;

    /** Every topic is counted with so much from its start. */
    static final int SMALL_BYTES = 128;

    private static final int LONG_POINTER_BYTES = 20;

    /** Full nodes never get from here to {@link Pointer#LOST_LEVEL}. */
    private static final int HIGHEST_EARLY_LEVEL = 13;

    private ByteWriter pointers;
    private long lastLog;
    private int unfolded;

    IndexEdge() {
        pointers = new ByteWriter(0);
    }

    IndexEdge(ByteReader in) {
        lastLog = in.varint();
        unfolded = in.int8();
        int length = in.count();
        // It is usually read in order to take one more pointer.
        int room = length + LONG_POINTER_BYTES;
        pointers = new ByteWriter(length <= SMALL_BYTES ? Math.min(room, SMALL_BYTES) : room);
        in.copyTo(pointers, length);
    }

    /** Passes over a stored one, and returns its {@link #packedBytes}. */
    static int skip(ByteReader in) {
        in.skipVarints(1);
        in.skip(1);
        int length = in.count();
        in.skip(length);
        return length;
    }

    void writeTo(ByteWriter out) {
        out.varint(lastLog).int8(unfolded).sized(pointers);
    }

    int heapBytes() {
        return pointers.capacity();
    }

    int packedBytes() {
        return pointers.size();
    }

    byte[] copyOfPointers() {
        return pointers.toBytes();
    }

    void add(long offset, RecordPosition batch) {
        boolean wasSmall = isSmall();
        new Pointer(offset, 0, false, batch).writeTo(pointers, lastLog);
        if (wasSmall) {
            shrink();
        }
        lastLog = batch.logId();
        unfolded++;
    }

    boolean hasFullNode() {
        return unfolded == FANOUT;
    }

    void writeFullNode(ByteWriter out) {
        byte[] edge = pointers.toBytes();
        writeNode(edge, beforeLastNode(edge), out);
    }

    /** Of all pointers but the first {@code kept}. */
    void writeEarlyNode(int kept, ByteWriter out) {
        writeNode(pointers.toBytes(), kept, out);
    }

    /** Gives spare room back, and says whether the edge is small now. */
    boolean shrink() {
        if (!isSmall() && pointers.size() <= SMALL_BYTES) {
            pointers = new ByteWriter(SMALL_BYTES).raw(pointers.toBytes(), 0, pointers.size());
        }
        return isSmall();
    }

    /** The most pointers that can stay if the others are to be folded and the edge is to be small, or -1. No level is divided, so levels never rise to the right. */
    int keptByEarlyFold() {
        int kept = -1;
        int start = 0;
        int levelBefore = Integer.MAX_VALUE;
        PointerCursor cursor = new PointerCursor(new ByteReader(pointers.toBytes()));
        for (int place = 0; start + LONG_POINTER_BYTES <= SMALL_BYTES && cursor.next(); place++) {
            int level = cursor.pointer().level();
            kept = level < levelBefore && level < HIGHEST_EARLY_LEVEL ? place : kept;
            levelBefore = level;
            start = cursor.end();
        }
        return kept;
    }

    void foldEarly(int children, RecordPosition node) {
        byte[] edge = pointers.toBytes();
        fold(edge, before(children, edge), node);
        shrink();
    }

    private boolean isSmall() {
        return pointers.capacity() <= SMALL_BYTES;
    }

    private static void writeNode(byte[] edge, int kept, ByteWriter out) {
        PointerCursor first = cursorAt(edge, kept);
        first.pointer().writeTo(out, 0);
        out.raw(edge, first.end(), edge.length - first.end());
    }

    /** Replaces the full node's pointers with one to where that node was written. */
    void fold(RecordPosition node) {
        byte[] edge = pointers.toBytes();
        fold(edge, beforeLastNode(edge), node);
    }

    private void fold(byte[] edge, int kept, RecordPosition node) {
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
        return before(FANOUT, edge);
    }

    private static int before(int last, byte[] edge) {
        int count = new PointerCursor(new ByteReader(edge)).advance(Integer.MAX_VALUE);
        if (count < last || last == 0) {
            throw new MalformedException("a topic's index has fewer pointers than it says");
        }
        return count - last;
    }

    private static PointerCursor cursorAt(byte[] edge, int place) {
        PointerCursor cursor = new PointerCursor(new ByteReader(edge));
        cursor.advance(place + 1);
        return cursor;
    }
}
