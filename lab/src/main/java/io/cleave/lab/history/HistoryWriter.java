package io.cleave.lab.history;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Writes one life of a {@link History}. Any thread may add to it, which costs a few bytes copied under one shard's
 * lock; a thread of its own writes the files. If the disk falls far behind, adding waits rather than lose an entry.
 */
public final class HistoryWriter implements AutoCloseable {
    private static final int BLOCK_BYTES = 16 << 10;
    private static final int MAX_WAITING_BLOCKS = 16_384;

    /** With this many appends a shard, checking one takes some tens of megabytes. */
    private static final int APPENDS_PER_SHARD = 250_000;

    private record Full(FileOutputStream file, byte[] block) {}

    private record Shard(FileOutputStream file, Block.Encoder encoder) {}

    private final History history;
    private final int life;
    private final List<Shard> shards = new ArrayList<>();
    private final BlockingQueue<Full> waiting = new ArrayBlockingQueue<>(MAX_WAITING_BLOCKS);
    private final Thread thread = new Thread(this::writeBlocks, "history");
    private volatile boolean closing;
    private volatile boolean flushed;
    private volatile @Nullable IOException failure;

    /** @param expectedAppends must be the same in every life */
    public HistoryWriter(Path folder, long expectedAppends) {
        history = new History(folder);
        life = history.lives();
        long count = Math.min(512, Math.max(32, expectedAppends / APPENDS_PER_SHARD));
        try {
            Files.createDirectories(history.folderOf(life));
            for (int shard = 0; shard < count; shard++) {
                shards.add(new Shard(
                        new FileOutputStream(history.fileOf(life, shard).toFile()), new Block.Encoder()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        thread.setDaemon(true);
        thread.start();
    }

    /** How many writers this history had before. */
    public int life() {
        return life;
    }

    public void add(Entry entry) {
        Shard shard = shards.get(Math.floorMod(HashCommon.mix(entry.topic()), shards.size()));
        synchronized (shard.encoder()) {
            if (!closing) {
                shard.encoder().add(entry);
                if (shard.encoder().size() >= BLOCK_BYTES) {
                    handOver(shard);
                }
            }
        }
    }

    /**
     * Sends what has gathered on its way to the files, and makes durable what has arrived there. So if it is called
     * every second, a power loss costs the last two.
     */
    public synchronized void save() throws IOException {
        if (closing) {
            return;
        }
        handOverAll();
        for (Shard shard : shards) {
            shard.file().getFD().sync();
        }
    }

    private void handOverAll() {
        for (Shard shard : shards) {
            synchronized (shard.encoder()) {
                if (shard.encoder().size() > 0) {
                    handOver(shard);
                }
            }
        }
    }

    private void handOver(Shard shard) {
        Full full = new Full(shard.file(), shard.encoder().take());
        while (!waiting.offer(full)) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
    }

    private void writeBlocks() {
        while (!flushed || !waiting.isEmpty()) {
            Full full = waiting.poll();
            if (full == null) {
                // Polling spares the threads that add entries the cost of waking this one.
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
            } else if (failure == null) {
                try {
                    full.file().write(History.framed(full.block()));
                } catch (IOException e) {
                    failure = e;
                }
            }
        }
    }

    /** Throws if any entry couldn't be written, because such a history proves nothing. */
    @Override
    public synchronized void close() {
        if (closing) {
            return;
        }
        closing = true;
        handOverAll();
        flushed = true;
        try {
            thread.join();
            closeFiles();
        } catch (IOException e) {
            throw new UncheckedIOException("can't write the history", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void closeFiles() throws IOException {
        for (Shard shard : shards) {
            shard.file().close();
        }
        IOException failed = failure;
        if (failed != null) {
            throw failed;
        }
        Files.createFile(history.closingMarkOf(life));
    }
}
