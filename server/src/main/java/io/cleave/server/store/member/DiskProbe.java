package io.cleave.server.store.member;

import io.cleave.server.util.HangDetector;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one byte to a member's disk whenever it is run. A quiet store writes nothing, and would never learn that its disk hangs or fails. */
final class DiskProbe implements Runnable, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);

    private final Path path;
    private final HangDetector writes = new HangDetector();

    /** Held while the disk is being asked. */
    private final Object writing = new Object();

    private volatile @Nullable RandomAccessFile file;
    private volatile boolean closed;
    private volatile boolean failing;

    DiskProbe(Path path) {
        this.path = path;
    }

    /** A file that can't be opened, for want of rights or of file handles, says nothing about the disk. */
    @Override
    public void run() {
        writes.writeBegan(System.nanoTime());
        try {
            synchronized (writing) {
                write();
            }
            failing = false;
        } catch (FileNotFoundException e) {
            LOG.debug("can't open {}", path, e);
        } catch (IOException e) {
            if (!failing && !closed) {
                LOG.error("can't write and sync {}: {}", path, e.toString());
            }
            failing = true;
        } finally {
            writes.writeEnded();
        }
    }

    private void write() throws IOException {
        if (closed) {
            return;
        }
        RandomAccessFile open = file;
        if (open == null) {
            open = new RandomAccessFile(path.toFile(), "rw");
            file = open;
        }
        open.seek(0);
        open.write(0);
        open.getFD().sync();
    }

    /** Whether the last write that ended, or its sync, met an error. */
    boolean isFailing() {
        return failing;
    }

    Duration waited() {
        return writes.waited(System.nanoTime());
    }

    /** It doesn't wait for a write that is under way. */
    @Override
    public void close() throws IOException {
        closed = true;
        RandomAccessFile open = file;
        if (open != null) {
            open.close();
        }
    }
}
