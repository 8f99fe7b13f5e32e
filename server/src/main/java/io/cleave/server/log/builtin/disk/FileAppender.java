package io.cleave.server.log.builtin.disk;

import io.cleave.core.table.PackTiers;
import io.cleave.server.log.builtin.disk.io.Access;
import io.cleave.server.log.builtin.disk.io.BlockWriter;
import io.cleave.server.log.builtin.disk.io.Fingerprint;
import io.cleave.server.log.builtin.disk.io.Preallocation;
import io.cleave.server.util.Disk;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes one file from start to end, over whatever it held under another name and salt. Nothing is ever added to a file of
 * an earlier run, whose end may be torn.
 */
final class FileAppender implements AutoCloseable {
    private final FileId file;
    private final Path path;
    private final FileChannel channel;
    private final BlockWriter blocks;
    private final ByteBuffer header = ByteBuffer.allocate(Frames.HEADER_BYTES);
    private final Preallocation preallocation = new Preallocation();

    /** Writes up to here don't lengthen the file. */
    private long allocatedUpTo;

    /** What the file looked like after the last write here. */
    private Fingerprint left;

    private boolean changedByOthers;

    /** Whether the first sync left the file's time alone. Where syncs change it, it can't show another program's write. */
    private boolean syncsKeepTime;

    FileAppender(Path folder, FileId file, Access access, ByteBuffer buffer) throws IOException {
        this.file = file;
        path = file.in(folder);
        channel = access.open(path, StandardOpenOption.WRITE);
        blocks = new BlockWriter(channel, buffer);
        try {
            allocatedUpTo = channel.size();
            Disk.sync(folder);
            left = Fingerprint.of(path);
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    FileId file() {
        return file;
    }

    long bytes() {
        return blocks.end();
    }

    long allocatedBytes() {
        return allocatedUpTo;
    }

    /**
     * Whether another program has cut, written, moved or deleted the file. Our own next write would hide that, so this
     * must be asked before each.
     */
    boolean wasChangedByOthers() throws IOException {
        changedByOthers =
                changedByOthers || blocks.wasCutShort() || !Fingerprint.of(path).equals(left);
        return changedByOthers;
    }

    /** Returns once they would survive a power loss. */
    List<FileLocation> writeAndSync(List<ByteBuf> entries) throws IOException {
        long synced = blocks.end();
        try {
            return store(entries);
        } catch (IOException e) {
            discardFrom(synced, e);
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private List<FileLocation> store(List<ByteBuf> entries) throws IOException {
        List<FileLocation> places = new ArrayList<>(entries.size());
        long start = blocks.end();
        long began = System.nanoTime();
        for (ByteBuf entry : entries) {
            places.add(Frames.placeOf(entry, file, blocks.end()));
            Frames.putHeader(header.clear(), file, entry);
            blocks.add(header.flip());
            for (ByteBuffer part : entry.nioBuffers()) {
                blocks.add(part);
            }
        }
        blocks.write();
        preallocation.wrote(blocks.end() - start);
        boolean lengthened = blocks.end() > allocatedUpTo;
        if (lengthened) {
            // Zeros at the end of a pack's file would stay for as long as it does.
            allocatedUpTo = blocks.writeZeros(file.tier() == PackTiers.NONE ? preallocation.bytesAhead() : 0);
        }
        Fingerprint written = Fingerprint.of(path);
        channel.force(false);
        if (!lengthened) {
            preallocation.overwroteIn(System.nanoTime() - began);
        } else if (allocatedUpTo == blocks.end()) {
            preallocation.lengthenedIn(System.nanoTime() - began);
        }
        left = Fingerprint.of(path);
        syncsKeepTime |= start == 0 && left.equals(written);
        changedByOthers |= left.bytes() != allocatedUpTo || (syncsKeepTime && !left.equals(written));
        return places;
    }

    /**
     * What a failed sync left in a cache can be read, though no later sync will save it. The next start would index it, in
     * the place of any earlier copy.
     */
    private void discardFrom(long offset, IOException failure) {
        try {
            channel.truncate(offset);
        } catch (IOException e) {
            failure.addSuppressed(e);
        }
    }
}
