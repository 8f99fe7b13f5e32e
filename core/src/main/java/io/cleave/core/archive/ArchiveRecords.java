package io.cleave.core.archive;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.log.RecordKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The bodies of one partition's blocks, directories and catalogue. Each names the partition and ends in a checksum, so that
 * it could also be kept outside a log.
 */
public record ArchiveRecords(long hash, long life) {
    private static final int HEADER_BYTES = 2 * Long.BYTES;

    /** Makes a caller's object of a block's batch. */
    public interface BatchFactory<B> {
        B make(long offset, int offsets, byte[] batch);
    }

    public record Block<B>(List<B> batches, @Nullable Provenance provenance) {}

    /** The start of any body. */
    public ByteWriter begin() {
        return new ByteWriter(HEADER_BYTES).int64(hash).int64(life);
    }

    /** @param offsets how many it spans, from {@code offset} to its last record */
    public static void addBatch(ByteWriter block, long offset, int offsets, byte[] batch) {
        block.varint(offset).varint(offsets).sized(batch);
    }

    /** It follows the last batch, and begins like one that spans no offset. */
    public static void addProvenance(ByteWriter block, Provenance provenance) {
        provenance.writeTo(block.varint(0).varint(0));
    }

    public static byte[] finish(ByteWriter body) {
        return body.int32(checksumOf(body.view())).toBytes();
    }

    /** As {@link #finish}, for a {@link RecordKind#PACKED_BLOCK}. */
    public byte[] finishPacked(ByteWriter block) {
        ByteBuffer written = block.view();
        ByteWriter body = begin();
        Deflation.write(written.position(written.position() + HEADER_BYTES), body);
        return body.int32(~checksumOf(body.view())).toBytes();
    }

    public byte[] listOf(List<Extent> parts) {
        ByteWriter body = begin();
        parts.forEach(part -> part.writeTo(body));
        return finish(body);
    }

    /** Those that hold {@code from} or come after it. */
    <B> List<B> batchesIn(byte[] record, Extent block, long from, BatchFactory<B> factory) {
        return blockIn(record, from, factory, end -> end == block.end()).batches();
    }

    /** For a block that no extent leads to. */
    public <B> Block<B> blockIn(byte[] record, BatchFactory<B> factory) {
        return blockIn(record, 0, factory, end -> end > 0);
    }

    private <B> Block<B> blockIn(byte[] record, long from, BatchFactory<B> factory, LongPredicate isItsEnd) {
        List<B> batches = new ArrayList<>();
        Provenance provenance = null;
        long end = 0;
        ByteReader in = kindOf(record) == RecordKind.PACKED_BLOCK
                ? Deflation.read(open(record, RecordKind.PACKED_BLOCK))
                : open(record, RecordKind.BLOCK);
        while (in.remaining() > 0) {
            long offset = in.varint();
            int offsets = (int) in.varint();
            if (offset == 0 && offsets == 0) {
                provenance = Provenance.read(in);
                expect(in.remaining() == 0);
                break;
            }
            ByteReader batch = in.slice(in.count());
            expect(offset >= end && offsets > 0);
            end = offset + offsets;
            if (end > from) {
                batches.add(factory.make(offset, offsets, batch.raw(batch.remaining())));
            }
        }
        expect(isItsEnd.test(end));
        return new Block<>(batches, provenance);
    }

    List<Extent> partsIn(byte[] record, Extent list) {
        List<Extent> parts = partsIn(record);
        expect(parts.get(parts.size() - 1).end() == list.end()
                && parts.stream().allMatch(part -> part.level() < list.level()));
        return parts;
    }

    /** For a list that no extent leads to. */
    public List<Extent> partsIn(byte[] record) {
        List<Extent> parts = new ArrayList<>();
        long end = 0;
        for (ByteReader in = open(record, RecordKind.EXTENTS); in.remaining() > 0; ) {
            Extent part = Extent.read(in);
            expect(part.end() > end);
            end = part.end();
            parts.add(part);
        }
        expect(end > 0);
        return parts;
    }

    /** Whether a record of any pack, with its kind's code, is as it was written. */
    public static boolean isSoundInPack(byte[] record) {
        try {
            return EnumSet.of(RecordKind.PACKED_BLOCK, RecordKind.EXTENTS).contains(kindOf(record))
                    && hasItsChecksum(record);
        } catch (MalformedException unknownKind) {
            return false;
        }
    }

    private static RecordKind kindOf(byte[] record) {
        return RecordKind.read(new ByteReader(record));
    }

    /** A packed block's is inverted, so that it also tells the two kinds in a pack apart. */
    private static boolean hasItsChecksum(byte[] record) {
        int end = record.length - Integer.BYTES;
        if (end <= HEADER_BYTES) {
            return false;
        }
        int checksum = checksumOf(ByteBuffer.wrap(record, 1, end - 1));
        return ByteBuffer.wrap(record).getInt(end)
                == (kindOf(record) == RecordKind.PACKED_BLOCK ? ~checksum : checksum);
    }

    /** @param record its kind's code, and then its body */
    private ByteReader open(byte[] record, RecordKind kind) {
        ByteReader in = new ByteReader(record);
        expect(RecordKind.read(in) == kind && hasItsChecksum(record));
        ByteReader body = in.slice(in.remaining() - Integer.BYTES);
        expect(body.int64() == hash && body.int64() == life);
        return body;
    }

    private static int checksumOf(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    private static void expect(boolean holds) {
        if (!holds) {
            throw new MalformedException("a topic's archive points at a record that isn't the one it names");
        }
    }
}
