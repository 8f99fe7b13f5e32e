package io.cleave.lab.history;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * A history on disk: a folder for each life of the load, and in each a file for each shard of the topics, so that
 * shards can be checked one by one. A file is a series of blocks, each behind its length and checksum.
 *
 * <p>A life that was cut short, by a power loss say, lacks its closing mark. What is left of it is still a true
 * beginning of every topic's story.
 */
public final class History {
    private static final byte FORMAT = 1;
    private static final int MAX_BLOCK_BYTES = 1 << 20;

    private final Path folder;

    public History(Path folder) {
        this.folder = folder;
    }

    public int lives() {
        int lives = 0;
        while (Files.isDirectory(folderOf(lives))) {
            lives++;
        }
        return lives;
    }

    public int shards() {
        int shards = 0;
        while (Files.exists(fileOf(lives() - 1, shards))) {
            shards++;
        }
        return shards;
    }

    public boolean isComplete(int life) {
        return Files.exists(closingMarkOf(life));
    }

    /** Gives the shard's entries from every life, oldest first. */
    public void read(int shard, Consumer<Entry> consumer) {
        for (int life = 0; life < lives(); life++) {
            try {
                readFile(fileOf(life, shard), consumer);
            } catch (IOException e) {
                if (isComplete(life)) {
                    throw new UncheckedIOException("can't read " + fileOf(life, shard), e);
                }
            }
        }
    }

    private static void readFile(Path file, Consumer<Entry> consumer) throws IOException {
        long left = Files.size(file);
        try (DataInputStream in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 16))) {
            while (left > 0) {
                int length = in.readInt();
                int checksum = in.readInt();
                int format = in.readByte();
                if (length <= 0 || length > MAX_BLOCK_BYTES) {
                    throw new EOFException("a block of " + length + " bytes");
                }
                byte[] block = new byte[length];
                in.readFully(block);
                if (checksumOf(block) != checksum) {
                    throw new EOFException("a block with the wrong checksum");
                }
                if (format != FORMAT) {
                    throw new IllegalStateException("%s is in format %d, and this version reads only format %d"
                            .formatted(file, format, FORMAT));
                }
                new Block.Decoder(block).forEach(consumer);
                left -= 2 * Integer.BYTES + 1 + length;
            }
        }
    }

    static byte[] framed(byte[] block) {
        return ByteBuffer.allocate(2 * Integer.BYTES + 1 + block.length)
                .putInt(block.length)
                .putInt(checksumOf(block))
                .put(FORMAT)
                .put(block)
                .array();
    }

    private static int checksumOf(byte[] block) {
        CRC32C checksum = new CRC32C();
        checksum.update(block);
        return (int) checksum.getValue();
    }

    Path folderOf(int life) {
        return folder.resolve("life-" + life);
    }

    Path fileOf(int life, int shard) {
        return folderOf(life).resolve("shard-%03d.bin".formatted(shard));
    }

    Path closingMarkOf(int life) {
        return folderOf(life).resolve("complete");
    }
}
