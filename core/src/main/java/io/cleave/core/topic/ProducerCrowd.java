package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** More than {@link #FEW} producers, in {@linkplain ProducerBlock blocks} of bytes. An append reads and copies one block. */
final class ProducerCrowd implements Producers {
    private static final int BASE_HEAP_BYTES = 96;

    /** An array's header and padding, and its places in the two arrays here. */
    private static final int HEAP_BYTES_PER_BLOCK = 36;

    private static final int PACKED_HEADER_BYTES = 16;

    private byte[][] blocks;
    private long[] firstIds;
    private int size;
    private int bytes;
    private long earliestWrite;
    private long latestWrite;

    // The rules ask about one producer several times in a row.
    private long lastSought = Append.NO_PRODUCER;
    private @Nullable ProducerState lastFound;

    private ProducerCrowd(byte[][] blocks, int size, long earliestWrite, long latestWrite) {
        this.blocks = blocks;
        this.size = size;
        this.earliestWrite = earliestWrite;
        this.latestWrite = latestWrite;
        firstIds = new long[blocks.length];
        for (int i = 0; i < blocks.length; i++) {
            firstIds[i] = ProducerBlock.firstIdOf(blocks[i]);
            bytes += blocks[i].length;
        }
    }

    static ProducerCrowd of(List<ProducerState> states) {
        var writes = states.stream().mapToLong(ProducerState::lastWriteSeconds).summaryStatistics();
        return new ProducerCrowd(
                ProducerBlock.encode(states, ProducerBlock.MAX_BYTES * 3 / 4),
                states.size(),
                writes.getMin(),
                writes.getMax());
    }

    /** It doesn't look into the blocks. Bytes from outside the process must be {@linkplain #check checked}. */
    static ProducerCrowd read(ByteReader in) {
        int size = in.count();
        long earliestWrite = in.varint();
        long latestWrite = earliestWrite + in.varint();
        byte[][] blocks = new byte[in.count()][];
        Arrays.setAll(blocks, i -> in.sized());
        return new ProducerCrowd(blocks, size, earliestWrite, latestWrite);
    }

    void writeTo(ByteWriter out) {
        out.varint(size)
                .varint(earliestWrite)
                .varint(latestWrite - earliestWrite)
                .varint(blocks.length);
        for (byte[] block : blocks) {
            out.sized(block);
        }
    }

    void check() {
        int found = 0;
        long lastId = 0;
        for (byte[] block : blocks) {
            for (ProducerBlock cursor = new ProducerBlock(block); cursor.next(); found++) {
                if (found > 0 && cursor.id() <= lastId) {
                    throw new MalformedException("a topic's producers are out of order");
                }
                lastId = cursor.id();
                cursor.state();
            }
        }
        if (found != size || size <= FEW) {
            throw new MalformedException("a crowd of " + size + " producers has " + found);
        }
    }

    /** Of its blocks. */
    int bytes() {
        return bytes;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public @Nullable ProducerState find(long id) {
        if (id != lastSought) {
            ProducerBlock cursor = new ProducerBlock(blocks[placeOf(id)]);
            lastFound = cursor.seek(id) && cursor.id() == id ? cursor.state() : null;
            lastSought = id;
        }
        return lastFound;
    }

    @Override
    public Producers with(ProducerState state) {
        size += find(state.id) == null ? 1 : 0;
        lastFound = state;
        earliestWrite = Math.min(earliestWrite, state.lastWriteSeconds());
        latestWrite = Math.max(latestWrite, state.lastWriteSeconds());
        int place = placeOf(state.id);
        byte[] changed = ProducerBlock.with(blocks[place], state);
        bytes -= blocks[place].length;
        if (changed.length <= ProducerBlock.MAX_BYTES) {
            set(place, changed);
            return this;
        }
        byte[][] parts = ProducerBlock.encode(ProducerBlock.decode(changed), changed.length * 9 / 16);
        int after = blocks.length - place - 1;
        blocks = Arrays.copyOf(blocks, place + parts.length + after);
        firstIds = Arrays.copyOf(firstIds, blocks.length);
        System.arraycopy(blocks, place + 1, blocks, place + parts.length, after);
        System.arraycopy(firstIds, place + 1, firstIds, place + parts.length, after);
        for (int i = 0; i < parts.length; i++) {
            set(place + i, parts[i]);
        }
        return this;
    }

    private void set(int place, byte[] block) {
        blocks[place] = block;
        firstIds[place] = ProducerBlock.firstIdOf(block);
        bytes += block.length;
    }

    private int placeOf(long id) {
        int found = Arrays.binarySearch(firstIds, id);
        return found >= 0 ? found : Math.max(0, -found - 2);
    }

    @Override
    public List<ProducerState> all() {
        List<ProducerState> all = new ArrayList<>(size);
        for (byte[] block : blocks) {
            all.addAll(ProducerBlock.decode(block));
        }
        return all;
    }

    @Override
    public long earliestWrite() {
        return earliestWrite;
    }

    @Override
    public long latestWrite() {
        return latestWrite;
    }

    @Override
    public int heapBytes(boolean isPacked) {
        return bytes + (isPacked ? PACKED_HEADER_BYTES : BASE_HEAP_BYTES + blocks.length * HEAP_BYTES_PER_BLOCK);
    }
}
