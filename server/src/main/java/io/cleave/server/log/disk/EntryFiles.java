package io.cleave.server.log.disk;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files that a bookie keeps entries in, all ledgers mixed, in order of arrival. One thread writes them. */
final class EntryFiles implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EntryFiles.class);
    private static final long FULL_FILE_BYTES = 256 << 20;

    // Freeing blocks stalls every fsync on the disk for a time that grows with their number.
    private static final long STEP_BYTES = 2 << 20;
    private static final long STEP_MILLIS = 10;

    private final Path folder;
    private final Access access;
    private final ByteBuffer buffer = BlockWriter.newBuffer();
    private final SecureRandom salts = new SecureRandom();
    private @Nullable Appender current;

    /** Every file below this is finished, and its entries are in the index. */
    private volatile long newest;

    private volatile boolean anotherWanted;

    /** @param numberedAfter the index may remember a file that the disk has lost */
    EntryFiles(Path folder, Access access, long numberedAfter) throws IOException {
        this.folder = folder;
        this.access = access;
        newest = 1 + list(folder).stream().mapToLong(FileId::number).reduce(numberedAfter, Math::max);
    }

    /** Oldest first. */
    static List<FileId> list(Path folder) throws IOException {
        try (Stream<Path> paths = Files.list(folder)) {
            return paths.flatMap(path -> FileId.parse(path.getFileName().toString()).stream())
                    .sorted(Comparator.comparingLong(FileId::number))
                    .toList();
        }
    }

    List<Place> writeAndSync(List<ByteBuf> entries) throws IOException {
        if (current != null && (anotherWanted || current.bytes() >= FULL_FILE_BYTES)) {
            close();
            newest = newest + 1;
        }
        if (current == null) {
            anotherWanted = false;
            current = new Appender(folder, new FileId(newest, salts.nextLong()), access, buffer);
        }
        return current.writeAndSync(entries);
    }

    /** From the next entry on. */
    void beginAnother() {
        anotherWanted = true;
    }

    List<FileId> finishedAndUntouchedFor(Duration age) throws IOException {
        List<FileId> old = new ArrayList<>();
        for (FileId file : list(folder)) {
            long touchedAt = Files.getLastModifiedTime(file.in(folder)).toMillis();
            if (file.number() < newest && System.currentTimeMillis() - touchedAt >= age.toMillis()) {
                old.add(file);
            }
        }
        return old;
    }

    /** The name goes first, and the blocks little by little through the open file, so a crash leaves no half. */
    void delete(FileId file) throws IOException, InterruptedException {
        Path path = file.in(folder);
        try (FileChannel open = FileChannel.open(path, StandardOpenOption.WRITE)) {
            Files.delete(path);
            LOG.info("deleting {}, whose {} MiB have expired", path.getFileName(), open.size() >> 20);
            for (long size = open.size(); size > 0; size -= STEP_BYTES) {
                open.truncate(Math.max(0, size - STEP_BYTES));
                Thread.sleep(STEP_MILLIS);
            }
        }
    }

    @Override
    public void close() throws IOException {
        if (current != null) {
            current.close();
            current = null;
        }
    }
}
