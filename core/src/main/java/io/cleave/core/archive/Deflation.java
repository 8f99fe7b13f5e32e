package io.cleave.core.archive;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.log.Logs;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/** Compresses a block's batches, whose headers and keys repeat. The result begins with their length, or with 0 if they are as they were. */
final class Deflation {
    /** Every reader pays for inflating, so less than this share isn't worth saving. */
    private static final int LEAST_SHARE_SAVED = 32;

    /** Of a longer block, so much is tried first. Producers often compress their batches themselves. */
    private static final int SAMPLE_BYTES = 4096;

    private Deflation() {}

    static void write(ByteBuffer batches, ByteWriter out) {
        boolean isPromising = batches.remaining() <= 2 * SAMPLE_BYTES
                || deflated(batches.slice(batches.position(), SAMPLE_BYTES)).isPresent();
        Optional<ByteBuffer> shorter = isPromising ? deflated(batches.duplicate()) : Optional.empty();
        out.varint(shorter.isPresent() ? batches.remaining() : 0).raw(shorter.orElse(batches.duplicate()));
    }

    static ByteReader read(ByteReader in) {
        long length = in.varint();
        if (length == 0) {
            return in;
        }
        if (length < 0 || length > Logs.MAX_ENTRY_BYTES) {
            throw new MalformedException("a compressed block of " + length + " bytes");
        }
        Inflater inflater = new Inflater(true);
        try {
            inflater.setInput(in.raw(in.remaining()));
            byte[] batches = new byte[(int) length];
            if (inflater.inflate(batches) < length) {
                throw new MalformedException("a compressed block ends too soon");
            }
            return new ByteReader(batches);
        } catch (DataFormatException e) {
            throw new MalformedException("a compressed block can't be inflated: " + e.getMessage());
        } finally {
            inflater.end();
        }
    }

    private static Optional<ByteBuffer> deflated(ByteBuffer bytes) {
        ByteBuffer out = ByteBuffer.allocate(bytes.remaining() - bytes.remaining() / LEAST_SHARE_SAVED);
        Deflater deflater = new Deflater(Deflater.BEST_SPEED, true);
        try {
            deflater.setInput(bytes);
            deflater.finish();
            deflater.deflate(out);
            return deflater.finished() && out.hasRemaining() ? Optional.of(out.flip()) : Optional.empty();
        } finally {
            deflater.end();
        }
    }
}
