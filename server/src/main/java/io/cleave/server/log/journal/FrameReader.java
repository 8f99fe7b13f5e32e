package io.cleave.server.log.journal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads what a {@link FrameWriter} was given, as far as the frames are sound. A file is small enough to hold whole. */
final class FrameReader extends NarrowChannel {
    private final ByteBuffer sound;

    FrameReader(Path path) throws IOException {
        ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(path));
        sound = ByteBuffer.allocate(file.remaining());
        if (file.remaining() >= Frames.SALT_BYTES) {
            Frames frames = new Frames(path, file.getLong());
            for (ByteBuffer bytes = frames.next(file); bytes != null; bytes = frames.next(file)) {
                sound.put(bytes);
            }
        }
        sound.flip();
    }

    @Override
    public int read(ByteBuffer into) {
        if (!sound.hasRemaining()) {
            return -1;
        }
        int length = Math.min(sound.remaining(), into.remaining());
        into.put(sound.array(), sound.position(), length);
        sound.position(sound.position() + length);
        return length;
    }

    @Override
    public long position() {
        return sound.position();
    }

    @Override
    public FileChannel position(long wanted) {
        sound.position((int) Math.max(0, Math.min(wanted, sound.limit())));
        return this;
    }

    @Override
    protected void implCloseChannel() {}
}
