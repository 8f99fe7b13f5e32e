package io.cleave.server.log.journal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;

/** Writes {@link Frames} over whatever a file holds. Its position counts only the bytes that it was given. */
final class FrameWriter extends NarrowChannel {
    private static final SecureRandom SALTS = new SecureRandom();

    private final FileChannel file;
    private final Frames frames;
    private long position;

    FrameWriter(Path path) throws IOException {
        long salt = SALTS.nextLong();
        frames = new Frames(path, salt);
        file = FileChannel.open(path, StandardOpenOption.WRITE);
        writeAll(ByteBuffer.allocate(Frames.SALT_BYTES).putLong(0, salt));
    }

    @Override
    public int write(ByteBuffer bytes) throws IOException {
        int length = bytes.remaining();
        if (length > 0) {
            writeAll(frames.headerOf(bytes), bytes);
            position += length;
        }
        return length;
    }

    /** BookKeeper does this only to lengthen the file, with zeros. */
    @Override
    public int write(ByteBuffer zeros, long farAhead) {
        return zeros.remaining();
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public void force(boolean metadata) throws IOException {
        file.force(metadata);
    }

    @Override
    protected void implCloseChannel() throws IOException {
        file.close();
    }

    private void writeAll(ByteBuffer... parts) throws IOException {
        while (parts[parts.length - 1].hasRemaining()) {
            file.write(parts);
        }
    }
}
