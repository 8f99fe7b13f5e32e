package io.cleave.server.log.builtin.disk;

import io.cleave.server.log.builtin.disk.io.Access;
import io.cleave.server.log.builtin.disk.io.Blocks;
import io.cleave.server.log.builtin.disk.io.OpenFiles;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one request, on one thread. It keeps the stretch of file that it read last. When direct reads work their way
 * through a file it reads ahead a little, where the kernel would read megabytes and make writes wait behind them.
 */
public final class ReadAheadBuffer implements AutoCloseable {
    private static final int AHEAD_BYTES = 256 << 10;
    private static final int LONGEST_SKIP_BYTES = 64 << 10;

    private record Stretch(Path file, long offset, ByteBuf bytes) {
        long end() {
            return offset + bytes.readableBytes();
        }

        boolean leadsTo(Path other, long from) {
            return file.equals(other) && from >= offset && from <= end() + LONGEST_SKIP_BYTES;
        }
    }

    private final ByteBufAllocator allocator;
    private final OpenFiles files = new OpenFiles();
    private @Nullable Stretch last;

    public ReadAheadBuffer(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    public boolean holds(Path file, long offset, int bytes) {
        return kept(file, offset, bytes) != null;
    }

    /** Brings a stretch into the page cache with one read, unless that would be a long one. */
    public void cache(Path file, long offset, int bytes) throws IOException {
        if (bytes <= AHEAD_BYTES) {
            read(file, offset, bytes, Access.CACHED);
        }
    }

    /** For a few bytes, which go through the page cache. The caller checks them, since they may be old or missing. */
    public void fill(ByteBuffer buffer, Path file, long offset) throws IOException {
        ByteBuf kept = kept(file, offset, buffer.remaining());
        if (kept == null) {
            Frames.fill(buffer, files.get(file), offset);
        } else {
            kept.readBytes(buffer);
        }
    }

    /** A view that lasts until the next read. What was read ahead may have been written only since. */
    @Nullable
    ByteBuf kept(Path file, long offset, int bytes) {
        return last != null && last.leadsTo(file, offset) && offset + bytes <= last.end()
                ? last.bytes().slice((int) (offset - last.offset()), bytes)
                : null;
    }

    /** A view that lasts until the next read, and is shorter if the file ends first. */
    ByteBuf read(Path file, long offset, int bytes, Access access) throws IOException {
        boolean ahead = access == Access.DIRECT && last != null && last.leadsTo(file, offset);
        try (FileChannel direct = access == Access.DIRECT ? access.open(file, StandardOpenOption.READ) : null) {
            FileChannel channel = direct == null ? files.get(file) : direct;
            ByteBuf read = Blocks.read(channel, offset, ahead ? Math.max(bytes, AHEAD_BYTES) : bytes, allocator);
            forget();
            last = new Stretch(file, offset, read);
            return read.slice(0, Math.min(bytes, read.readableBytes()));
        }
    }

    @Override
    public void close() {
        forget();
        files.close();
    }

    private void forget() {
        if (last != null) {
            last.bytes().release();
            last = null;
        }
    }
}
