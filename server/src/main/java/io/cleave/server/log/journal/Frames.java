package io.cleave.server.log.journal;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A journal file is a random salt, and then a frame for each write: length, checksum, bytes. The checksum covers the
 * salt and the file's name, so nothing left from an earlier use passes for a frame, whatever clients put in their records.
 */
final class Frames {
    static final int SALT_BYTES = Long.BYTES;
    static final int HEADER_BYTES = 2 * Integer.BYTES;

    private final byte[] key;

    Frames(Path file, long salt) {
        key = (file.getFileName() + "/" + salt).getBytes(StandardCharsets.UTF_8);
    }

    ByteBuffer headerOf(ByteBuffer bytes) {
        return ByteBuffer.allocate(HEADER_BYTES)
                .putInt(bytes.remaining())
                .putInt(checksumOf(bytes))
                .flip();
    }

    /** Moves past the next frame and returns its bytes, or null at the first one that is torn, stale or damaged. */
    @Nullable
    ByteBuffer next(ByteBuffer file) {
        if (file.remaining() < HEADER_BYTES) {
            return null;
        }
        int length = file.getInt();
        int checksum = file.getInt();
        if (length < 0 || length > file.remaining()) {
            return null;
        }
        ByteBuffer bytes = file.slice(file.position(), length);
        file.position(file.position() + length);
        return checksumOf(bytes) == checksum ? bytes : null;
    }

    private int checksumOf(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(key);
        checksum.update(bytes.duplicate());
        return (int) checksum.getValue();
    }
}
