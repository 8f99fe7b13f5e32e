package io.cleave.server.log.disk;

import io.cleave.server.Disk;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Writes one new file from start to end. Nothing is ever added to a file of an earlier run, whose end may be torn. */
final class Appender implements AutoCloseable {
    static final int MOST_ENTRIES_AT_ONCE = 256;

    /**
     * A write that lengthens a file makes the file system sync its own records too, which can take several times as long.
     * So the file is lengthened with zeros, for many writes at once. That sends every block to the disk twice, and stops
     * once writes are this large, which they get only when the disk is busy.
     */
    private static final int LARGE_WRITE_BYTES = 128 << 10;

    private static final int WRITES_AVERAGED = 16;
    private static final int WRITES_AHEAD = 32;
    private static final int MOST_BYTES_AHEAD = 2 << 20;
    private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(256 << 10).asReadOnlyBuffer();

    private final FileId file;
    private final FileChannel channel;
    private final ByteBuffer headers = ByteBuffer.allocateDirect(MOST_ENTRIES_AT_ONCE * Frames.HEADER_BYTES);
    private long end;
    private long zeroedUpTo;
    private long usualWriteBytes;

    Appender(Path folder, FileId file) throws IOException {
        this.file = file;
        channel = FileChannel.open(file.in(folder), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        try {
            Disk.sync(folder);
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    long bytes() {
        return end;
    }

    /** Returns once they would survive a power loss. */
    List<Place> writeAndSync(List<ByteBuf> entries) throws IOException {
        List<Place> places = new ArrayList<>(entries.size());
        List<ByteBuffer> parts = new ArrayList<>(2 * entries.size());
        long start = end;
        headers.clear();
        for (ByteBuf entry : entries) {
            Frames.putHeader(headers, file, entry);
            parts.add(headers.slice(headers.position() - Frames.HEADER_BYTES, Frames.HEADER_BYTES));
            Collections.addAll(parts, entry.nioBuffers());
            Place place = Frames.placeOf(entry, file, end);
            places.add(place);
            end = place.end();
        }
        ByteBuffer[] all = parts.toArray(new ByteBuffer[0]);
        for (long left = end - start; left > 0; ) {
            left -= channel.write(all);
        }
        usualWriteBytes += (end - start - usualWriteBytes) / WRITES_AVERAGED;
        if (end > zeroedUpTo && usualWriteBytes < LARGE_WRITE_BYTES) {
            writeZerosUpTo(end + Math.min(MOST_BYTES_AHEAD, WRITES_AHEAD * usualWriteBytes));
        }
        channel.force(false);
        return places;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void writeZerosUpTo(long least) throws IOException {
        zeroedUpTo = end;
        do {
            zeroedUpTo += channel.write(ZEROS.duplicate(), zeroedUpTo);
        } while (zeroedUpTo < least);
    }
}
