package io.cleave.server.log.builtin.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.log.builtin.disk.io.Blocks;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScannerTest {
    private static final FileId FILE = new FileId(1, 0x1234_5678_9abc_def1L);
    private static final int FRAME_BYTES = 1000;
    private static final int FRAMES = 40;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4, 9})
    void anUnreadableBlockCostsOnlyTheFramesThatTouchIt(int block, @TempDir Path folder) throws IOException {
        ByteBuffer contents = ByteBuffer.allocate(FRAMES * FRAME_BYTES);
        for (int id = 0; id < FRAMES; id++) {
            ByteBuf entry = Unpooled.wrappedBuffer(new byte[FRAME_BYTES - Frames.HEADER_BYTES])
                    .setLong(Long.BYTES, id);
            Frames.putHeader(contents, FILE, entry);
            contents.put(entry.array());
        }
        long bad = (long) block * Blocks.BYTES;

        List<Long> found = new ArrayList<>();
        try (FileChannel channel =
                new BadBlock(FileChannel.open(Files.write(FILE.in(folder), contents.array())), bad)) {
            Scanner scanner = new Scanner(channel, FILE, 0);
            for (FileLocation place = scanner.next(); place != null; place = scanner.next()) {
                found.add(place.id());
            }
        }

        assertThat(found)
                .isEqualTo(LongStream.range(0, FRAMES)
                        .filter(id -> (id + 1) * FRAME_BYTES <= bad || id * FRAME_BYTES >= bad + Blocks.BYTES)
                        .boxed()
                        .toList());
    }

    /** Fails every read that touches one block. It can do only what a scan needs. */
    private static final class BadBlock extends FileChannel {
        private final FileChannel file;
        private final long badFrom;

        BadBlock(FileChannel file, long badFrom) {
            this.file = file;
            this.badFrom = badFrom;
        }

        @Override
        public int read(ByteBuffer into, long at) throws IOException {
            if (at < badFrom + Blocks.BYTES && at + into.remaining() > badFrom) {
                throw new IOException("Input/output error");
            }
            return file.read(into, at);
        }

        @Override
        public long size() throws IOException {
            return file.size();
        }

        @Override
        protected void implCloseChannel() throws IOException {
            file.close();
        }

        @Override
        public int read(ByteBuffer into) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long read(ByteBuffer[] into, int offset, int length) {
            throw new UnsupportedOperationException();
        }

        @Override
        public int write(ByteBuffer from) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long write(ByteBuffer[] from, int offset, int length) {
            throw new UnsupportedOperationException();
        }

        @Override
        public int write(ByteBuffer from, long at) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long position() {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileChannel position(long at) {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileChannel truncate(long size) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void force(boolean metadata) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long transferTo(long at, long count, WritableByteChannel target) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long transferFrom(ReadableByteChannel source, long at, long count) {
            throw new UnsupportedOperationException();
        }

        @Override
        public MappedByteBuffer map(MapMode mode, long at, long size) {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileLock lock(long at, long size, boolean shared) {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileLock tryLock(long at, long size, boolean shared) {
            throw new UnsupportedOperationException();
        }
    }
}
