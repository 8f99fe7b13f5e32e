package io.cleave.server.log.disk;

import io.cleave.server.Disk;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/** Writes one new file from start to end. Nothing is ever added to a file of an earlier run, whose end may be torn. */
final class Appender implements AutoCloseable {
    /**
     * A write that lengthens a file makes the file system sync its own records too, which can take several times as long.
     * So the file is lengthened with zeros, for many writes at once. That sends every block to the disk twice, and stops
     * once writes are this large, which they get only when the disk is busy.
     */
    private static final int LARGE_WRITE_BYTES = 128 << 10;

    private static final int WRITES_AVERAGED = 16;
    private static final int WRITES_AHEAD = 32;
    private static final int MOST_BYTES_AHEAD = 2 << 20;

    private final FileId file;
    private final FileChannel channel;
    private final BlockWriter blocks;
    private final ByteBuffer header = ByteBuffer.allocate(Frames.HEADER_BYTES);
    private long zeroedUpTo;
    private long usualWriteBytes;

    Appender(Path folder, FileId file, Access access, ByteBuffer buffer) throws IOException {
        this.file = file;
        channel = access.open(Files.createFile(file.in(folder)), StandardOpenOption.WRITE);
        blocks = new BlockWriter(channel, buffer);
        try {
            Disk.sync(folder);
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    long bytes() {
        return blocks.end();
    }

    /** Returns once they would survive a power loss. */
    List<Place> writeAndSync(List<ByteBuf> entries) throws IOException {
        List<Place> places = new ArrayList<>(entries.size());
        long start = blocks.end();
        for (ByteBuf entry : entries) {
            places.add(Frames.placeOf(entry, file, blocks.end()));
            Frames.putHeader(header.clear(), file, entry);
            blocks.add(header.flip());
            for (ByteBuffer part : entry.nioBuffers()) {
                blocks.add(part);
            }
        }
        blocks.write();
        usualWriteBytes += (blocks.end() - start - usualWriteBytes) / WRITES_AVERAGED;
        if (blocks.end() > zeroedUpTo && usualWriteBytes < LARGE_WRITE_BYTES) {
            zeroedUpTo = blocks.writeZeros(Math.min(MOST_BYTES_AHEAD, WRITES_AHEAD * usualWriteBytes));
        }
        channel.force(false);
        return places;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
