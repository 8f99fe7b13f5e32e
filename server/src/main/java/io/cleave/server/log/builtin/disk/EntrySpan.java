package io.cleave.server.log.builtin.disk;

import io.cleave.server.log.builtin.disk.io.Blocks;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Entries that lie so close together in one file that they are best read as one stretch of whole blocks. */
public final class EntrySpan {
    /** Reading this much of other logs' entries costs about as much as a further request to the disk. */
    private static final int LONGEST_GAP_BYTES = 16 << 10;

    /** A write may have to wait for a whole request. */
    private static final int REQUEST_BYTES = 256 << 10;

    private final List<FileLocation> places = new ArrayList<>();
    private final FileId file;
    private final long start;
    private long end;

    public EntrySpan(FileLocation first) {
        places.add(first);
        file = first.file();
        start = first.offset() - first.offset() % Blocks.BYTES;
        end = first.end();
    }

    /** False if the entry isn't a close follower of the last, or the span is full. */
    public boolean add(FileLocation place) {
        long gap = place.offset() - end;
        if (!place.file().equals(file) || gap < 0 || gap > LONGEST_GAP_BYTES || place.end() - start > REQUEST_BYTES) {
            return false;
        }
        end = place.end();
        return places.add(place);
    }

    public List<FileLocation> places() {
        return places;
    }

    public int bytes() {
        return (int) (end - start) + Blocks.paddingAfter(end);
    }

    /** One of its entries, in the blocks that were read, or null if that isn't sound. */
    public @Nullable ByteBuf entry(FileLocation place, ByteBuffer blocks) {
        if (place.end() - start > blocks.limit()) {
            return null;
        }
        ByteBuf frame = Unpooled.wrappedBuffer(
                blocks.slice((int) (place.offset() - start), (int) (place.end() - place.offset())));
        return Frames.unwrap(frame, place) ? frame : null;
    }

    FileId file() {
        return file;
    }

    /** Leaves the buffer's limit where the file ends, if that is first. */
    void read(FileChannel channel, ByteBuffer blocks, IntConsumer beforeRequest) throws IOException {
        int requests = (bytes() + REQUEST_BYTES / 2) / REQUEST_BYTES;
        int each = bytes() / Math.max(1, requests);
        for (int at = 0; at < blocks.limit(); ) {
            int bytes = Math.min(each + Blocks.paddingAfter(each), blocks.limit() - at);
            beforeRequest.accept(bytes);
            int read = Math.max(0, channel.read(blocks.slice(at, bytes), start + at));
            at += read;
            if (read == 0 || read % Blocks.BYTES != 0) {
                blocks.limit(at);
            }
        }
    }
}
