package io.cleave.server.log.journal;

import io.cleave.server.Disk;
import java.io.File;
import java.io.FileDescriptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.apache.bookkeeper.bookie.BookieFileChannel;
import org.apache.bookkeeper.bookie.FileChannelProvider;
import org.apache.bookkeeper.bookie.Journal;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.jspecify.annotations.Nullable;

/**
 * Opens journal files for BookKeeper, which makes one of these by name. A new file takes over the blocks of one that no
 * restart would replay. BookKeeper's own option for this goes by what was written rather than by what was flushed to the
 * ledgers, and leaves the old records readable.
 */
public final class ReusedFiles implements FileChannelProvider {
    private static final int MARK_BYTES = 2 * Long.BYTES;

    /** Says from which journal file, and where in it, a restart would replay. */
    static Path markOf(ServerConfiguration settings) {
        return settings.getLedgerDirs()[0].toPath().resolve("current/lastMark");
    }

    @Override
    public BookieFileChannel open(File file, ServerConfiguration settings) {
        boolean forReplay = file.exists();
        return new BookieFileChannel() {
            private @Nullable FileChannel channel;

            @Override
            public boolean fileExists(File named) {
                return forReplay;
            }

            @Override
            public FileChannel getFileChannel() throws IOException {
                if (channel == null) {
                    channel = forReplay ? new FrameReader(file.toPath()) : create(file.toPath(), markOf(settings));
                }
                return channel;
            }

            @Override
            public FileDescriptor getFD() {
                throw new UnsupportedOperationException("the journal stays in the page cache");
            }

            @Override
            public void close() throws IOException {
                if (channel != null) {
                    channel.close();
                }
            }
        };
    }

    @Override
    public void close(BookieFileChannel file) throws IOException {
        file.close();
    }

    @Override
    public void close() {}

    /** BookKeeper has just made the file, empty. */
    private static FileChannel create(Path file, Path mark) throws IOException {
        Path folder = file.resolveSibling("");
        long oldest = Journal.listJournalIds(folder.toFile(), null).get(0);
        if (oldest < firstNeeded(mark)) {
            try {
                Files.move(folder.resolve(Long.toHexString(oldest) + ".txn"), file, StandardCopyOption.ATOMIC_MOVE);
            } catch (NoSuchFileException oneTooMany) {
                // BookKeeper has deleted it meanwhile, so this file starts empty.
            }
        }
        Disk.sync(folder);
        return new FrameWriter(file);
    }

    /** The mark is rewritten in place, so it may be found empty, or newer than a power loss would leave it. */
    private static long firstNeeded(Path mark) throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(mark));
        Disk.sync(mark);
        return bytes.remaining() == MARK_BYTES ? bytes.getLong() : 0;
    }
}
