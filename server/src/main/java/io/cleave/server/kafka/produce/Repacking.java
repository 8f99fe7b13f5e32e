package io.cleave.server.kafka.produce;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.cleave.core.topic.Append;
import io.cleave.server.kafka.common.Batches;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The ways to store a mirrored batch that can't be stored as it has come. MirrorMaker compresses everything alike, whereas the
 * original's codec may have done much better, or worse. Those that more clients can read come first.
 */
enum Repacking {
    PLAIN(CompressionType.NONE),
    GZIP(CompressionType.GZIP),
    ZSTD(CompressionType.ZSTD);

    /** The highest levels take tens of seconds for a large record, and other clients' appends wait meanwhile. */
    private static final int ZSTD_LEVEL = 3;

    /** A window that spans any batch's records. */
    private static final int WINDOW_LOG = Integer.numberOfTrailingZeros(Batches.MAX_INFLATED_BYTES);

    private final CompressionType codec;

    Repacking(CompressionType codec) {
        this.codec = codec;
    }

    /**
     * The batch itself if it fits, or null if nothing does.
     *
     * @param leastBytes what {@link HeaderLimit} demands of it
     */
    static @Nullable ByteBuffer fitted(ByteBuffer batch, ByteBuffer records, int leastBytes) {
        ByteBuffer packed = batch;
        for (int next = 0; packed.limit() < leastBytes || packed.limit() > Append.MAX_MIRRORED_BYTES; next++) {
            if (next == values().length) {
                return null;
            }
            packed = values()[next].pack(batch, records, leastBytes);
        }
        return packed;
    }

    private ByteBuffer pack(ByteBuffer batch, ByteBuffer records, int leastBytes) {
        ByteBufferOutputStream bytes = new ByteBufferOutputStream(Batches.RECORDS + records.limit());
        bytes.write(Batches.headerOf(batch, codec.id));
        try (OutputStream out = compressing(bytes)) {
            int written = 0;
            // Blocks of one byte make it as long as its headers need.
            for (; bytes.position() < leastBytes && written < records.limit(); written++) {
                out.write(records.get(written));
                out.flush();
            }
            out.write(records.array(), records.arrayOffset() + written, records.limit() - written);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        ByteBuffer packed = Batches.sealed(bytes.buffer().flip());
        return packed.limit() > Append.MAX_MIRRORED_BYTES
                ? packed
                : ByteBuffer.allocate(packed.limit()).put(packed).flip();
    }

    private OutputStream compressing(OutputStream bytes) throws IOException {
        return switch (this) {
            case PLAIN -> bytes;
            case GZIP -> new GZIPOutputStream(bytes, /* syncFlush= */ true);
            case ZSTD -> new ZstdOutputStreamNoFinalizer(bytes, ZSTD_LEVEL).setLong(WINDOW_LOG);
        };
    }
}
