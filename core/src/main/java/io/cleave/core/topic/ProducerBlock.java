package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.table.FormatLevel;
import java.util.ArrayList;
import java.util.List;

/**
 * Steps through a block of producers with neighbouring ids. A block begins with a time and an offset, from which its entries count
 * theirs. An entry has a byte of lengths, its id's distance from the one before, and the producer's state.
 *
 * <p>Three bits of that byte give the distance's bytes less one, and the other five the state's bytes if it has
 * {@linkplain ProducerState#writeBriefly the brief form}. Otherwise they are 0, and the state begins with its length.
 */
final class ProducerBlock {
    static final int MAX_BYTES = 1024;

    private static final int MAX_BRIEF_BYTES = 31;

    /** What a block's entries count from. */
    record Base(long seconds, long offset) {}

    private final byte[] block;
    private final ByteReader in;
    private final Base base;
    private long id;
    private long idBefore;
    private int entryStart;
    private int stateStart;
    private boolean isBrief;

    ProducerBlock(byte[] block) {
        this.block = block;
        in = new ByteReader(block);
        base = new Base(in.varint(), in.varint());
    }

    /** Returns false at the end. */
    boolean next() {
        entryStart = in.position();
        idBefore = id;
        if (in.remaining() == 0) {
            return false;
        }
        int lengths = in.int8();
        id += in.unsigned((lengths & 7) + 1);
        isBrief = lengths > 7;
        int length = isBrief ? lengths >>> 3 : in.count();
        stateStart = in.position();
        in.skip(length);
        return true;
    }

    /** Goes on to the first id that is at least this one, and says whether there is one. */
    boolean seek(long wanted) {
        while (next()) {
            if (id >= wanted) {
                return true;
            }
        }
        return false;
    }

    long id() {
        return id;
    }

    ProducerState state() {
        ByteReader state = new ByteReader(block, stateStart, in.position());
        return isBrief ? ProducerState.readBriefly(id, base, state) : new ProducerState(id, state);
    }

    static long firstIdOf(byte[] block) {
        ProducerBlock cursor = new ProducerBlock(block);
        if (!cursor.next()) {
            throw new MalformedException("a block of producers is empty");
        }
        return cursor.id;
    }

    static List<ProducerState> decode(byte[] block) {
        List<ProducerState> states = new ArrayList<>();
        for (ProducerBlock cursor = new ProducerBlock(block); cursor.next(); ) {
            states.add(cursor.state());
        }
        return states;
    }

    /** Begins a new block whenever one has so many bytes. */
    static byte[][] encode(List<ProducerState> states, int enoughBytes) {
        List<byte[]> blocks = new ArrayList<>();
        ByteWriter out = new ByteWriter(MAX_BYTES);
        ByteWriter scratch = new ByteWriter(MAX_BRIEF_BYTES);
        for (int i = 0; i < states.size(); ) {
            Base base = new Base(states.get(i).lastWriteSeconds(), states.get(i).endOfLastWrite());
            out.truncate(0);
            out.varint(base.seconds).varint(base.offset);
            long idBefore = 0;
            do {
                write(states.get(i), idBefore, base, scratch, out);
                idBefore = states.get(i++).id;
            } while (i < states.size() && out.size() < enoughBytes);
            blocks.add(out.toBytes());
        }
        return blocks.toArray(byte[][]::new);
    }

    /** A copy of the block in which the state is added or replaced. */
    static byte[] with(byte[] block, ProducerState state) {
        ProducerBlock cursor = new ProducerBlock(block);
        boolean hasMore = cursor.seek(state.id);
        int kept = cursor.entryStart;
        ByteWriter changed = new ByteWriter(2 * MAX_BRIEF_BYTES);
        ByteWriter scratch = new ByteWriter(MAX_BRIEF_BYTES);
        write(state, cursor.idBefore, cursor.base, scratch, changed);
        if (hasMore && cursor.id != state.id) {
            // The next entry's distance has changed.
            write(cursor.state(), state.id, cursor.base, scratch, changed);
        }
        int rest = cursor.in.remaining();
        byte[] copy = new byte[kept + changed.size() + rest];
        System.arraycopy(block, 0, copy, 0, kept);
        changed.copyTo(copy, kept);
        System.arraycopy(block, block.length - rest, copy, copy.length - rest, rest);
        return copy;
    }

    private static void write(ProducerState state, long idBefore, Base base, ByteWriter scratch, ByteWriter out) {
        long distance = state.id - idBefore;
        int distanceBytes = (Long.SIZE + 7 - Long.numberOfLeadingZeros(distance | 1)) / Byte.SIZE;
        scratch.truncate(0);
        if (state.writeBriefly(base, scratch) && scratch.size() <= MAX_BRIEF_BYTES) {
            out.int8(scratch.size() << 3 | (distanceBytes - 1))
                    .unsigned(distance, distanceBytes)
                    .raw(scratch);
        } else {
            scratch.truncate(0);
            state.writeWithoutId(scratch, FormatLevel.SEVENTH);
            out.int8(distanceBytes - 1).unsigned(distance, distanceBytes).sized(scratch);
        }
    }
}
