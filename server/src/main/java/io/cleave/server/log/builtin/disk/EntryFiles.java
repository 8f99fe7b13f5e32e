package io.cleave.server.log.builtin.disk;

import io.cleave.core.table.PackTiers;
import io.cleave.server.log.builtin.disk.io.Access;
import io.cleave.server.log.builtin.disk.io.BlockWriter;
import io.cleave.server.log.builtin.disk.io.Fingerprint;
import io.cleave.server.log.builtin.disk.io.GradualFreeing;
import io.cleave.server.log.builtin.disk.io.OwnFolder;
import io.cleave.server.log.builtin.disk.io.SpareFiles;
import io.cleave.server.log.chain.Ledger;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that a bookie keeps entries in, in order of arrival. Only whole files are freed, so each tier has files of its own, in
 * which all its ledgers are mixed. Thread-safe.
 */
final class EntryFiles implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EntryFiles.class);
    static final long FULL_FILE_BYTES = 256 << 20;

    interface Listener {
        void stored(List<FileLocation> places) throws IOException;

        void finished(FileId file, long writtenBytes) throws IOException;

        /** Takes the place of {@link #finished} for a file that another program has changed. */
        void changed(FileId file);
    }

    private record Unfilled(FileId file, long writtenBytes) {}

    private record Sighting(Fingerprint seen, long firstAtNanos) {}

    private final Path folder;
    private final OwnFolder own;
    private final Access access;
    private final long fullFileBytes;
    private final SpareFiles spares;
    private final ByteBuffer buffer = BlockWriter.newBuffer();
    private final SecureRandom salts = new SecureRandom();

    /** Fair, or a busy writer could keep everybody else waiting. */
    private final Lock lock = new ReentrantLock(true);

    /** Reused files that were finished early, and still end in expired entries. */
    private final Queue<Unfilled> unfilled = new ConcurrentLinkedQueue<>();

    /** Keeps a file from being reused while its end is being cut off. */
    private final Object trimming = new Object();

    /** For the files that this process has begun. */
    private final Map<FileId, Long> writtenBytes = new ConcurrentHashMap<>();

    /** Since when each finished file has looked as it does. Its own date says too little once the clock is set back. */
    private final Map<FileId, Sighting> sightings = new ConcurrentHashMap<>();

    /** By tier. */
    private final Map<Integer, FileAppender> current = new TreeMap<>();

    /** Every other file that has been begun is finished, and its entries are in the index. */
    private final Set<FileId> unfinished = ConcurrentHashMap.newKeySet();

    private volatile long nextSequence;

    /** @param numberedAfter the index may remember a file that the disk has lost */
    EntryFiles(Path folder, Access access, long fullFileBytes, SpareFiles spares, long numberedAfter)
            throws IOException {
        this.fullFileBytes = fullFileBytes;
        this.spares = spares;
        this.folder = folder;
        this.access = access;
        nextSequence = 1 + list(folder).stream().mapToLong(FileId::sequence).reduce(numberedAfter, Math::max);
        own = new OwnFolder(folder);
    }

    /** Oldest first. */
    static List<FileId> list(Path folder) throws IOException {
        try (Stream<Path> paths = Files.list(folder)) {
            return paths.flatMap(path -> FileId.parse(path.getFileName().toString()).stream())
                    .sorted(FileId.BY_AGE)
                    .toList();
        }
    }

    void writeAndSync(List<ByteBuf> entries, Listener listener) throws IOException {
        lock.lock();
        try {
            if (hasPacks(entries)) {
                Map<Integer, List<ByteBuf>> byTier = entries.stream()
                        .collect(Collectors.groupingBy(EntryFiles::tierOf, TreeMap::new, Collectors.toList()));
                for (Map.Entry<Integer, List<ByteBuf>> each : byTier.entrySet()) {
                    writeAndSync(each.getKey(), each.getValue(), listener);
                }
            } else {
                writeAndSync(PackTiers.NONE, entries, listener);
            }
        } finally {
            lock.unlock();
        }
    }

    private void writeAndSync(int tier, List<ByteBuf> entries, Listener listener) throws IOException {
        FileAppender appender = current.get(tier);
        if (appender == null || appender.bytes() >= fullFileBytes || appender.wasChangedByOthers()) {
            finish(tier, listener);
            appender = begin(tier);
        }
        listener.stored(appender.writeAndSync(entries));
        writtenBytes.put(appender.file(), appender.bytes());
    }

    private static boolean hasPacks(List<ByteBuf> entries) {
        for (ByteBuf entry : entries) {
            if (tierOf(entry) != PackTiers.NONE) {
                return true;
            }
        }
        return false;
    }

    private static int tierOf(ByteBuf entry) {
        return Ledger.tier(entry.getLong(entry.readerIndex()));
    }

    /** A pack's file is seldom filled, and would keep the rest of a spare from being freed. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the lock's holder changes it.
    private FileAppender begin(int tier) throws IOException {
        own.check();
        FileId file = FileId.of(tier, nextSequence, salts.nextLong());
        unfinished.add(file);
        nextSequence++;
        writtenBytes.put(file, 0L);
        if (tier == PackTiers.NONE) {
            spares.reuseOrCreate(file.in(folder));
        } else {
            Files.createFile(file.in(folder));
        }
        FileAppender appender = new FileAppender(folder, file, access, buffer);
        current.put(tier, appender);
        return appender;
    }

    /** The next entry of any tier begins another file. */
    void finish(Listener listener) throws IOException {
        for (FileId file : List.copyOf(unfinished)) {
            finish(file.tier(), listener);
        }
    }

    void finish(int tier, Listener listener) throws IOException {
        lock.lock();
        try {
            FileAppender last = current.remove(tier);
            if (last != null) {
                try (last) {
                    if (last.wasChangedByOthers()) {
                        listener.changed(last.file());
                        return;
                    }
                    listener.finished(last.file(), last.bytes());
                    if (last.bytes() < fullFileBytes && last.allocatedBytes() >= fullFileBytes) {
                        unfilled.add(new Unfilled(last.file(), last.bytes()));
                    }
                } finally {
                    unfinished.remove(last.file());
                }
            }
        } finally {
            lock.unlock();
        }
    }

    /** Writes to a file that was deleted succeed, and are lost. A quiet bookie mustn't wait for one to find that out. */
    void finishIfChanged(Listener listener) throws IOException {
        lock.lock();
        try {
            for (FileAppender appender : List.copyOf(current.values())) {
                if (appender.wasChangedByOthers()) {
                    finish(appender.file().tier(), listener);
                }
            }
        } finally {
            lock.unlock();
        }
    }

    /** Without what follows the entries, which is zeros or a reused file's expired ones, where this process knows that. */
    long bytesOf(FileId file) throws IOException {
        long length = Math.max(0, Fingerprint.orMissing(file.in(folder)).bytes());
        return Math.min(length, writtenBytes.getOrDefault(file, length));
    }

    boolean isFinished(FileId file) {
        return file.sequence() < nextSequence && !unfinished.contains(file);
    }

    List<FileId> finishedAndUntouchedFor(Duration age) throws IOException {
        List<FileId> old = new ArrayList<>();
        List<FileId> all = list(folder);
        sightings.keySet().retainAll(new HashSet<>(all));
        for (FileId file : all) {
            Fingerprint seen = Fingerprint.orMissing(file.in(folder));
            if (isFinished(file) && !seen.equals(Fingerprint.MISSING) && untouchedMs(file, seen) >= age.toMillis()) {
                old.add(file);
            }
        }
        return old;
    }

    private long untouchedMs(FileId file, Fingerprint seen) {
        Sighting first = sightings.merge(
                file,
                new Sighting(seen, System.nanoTime()),
                (old, fresh) -> old.seen().equals(seen) ? old : fresh);
        long watchedMs = (System.nanoTime() - first.firstAtNanos()) / 1_000_000;
        return Math.max(watchedMs, System.currentTimeMillis() - seen.modifiedMicros() / 1000);
    }

    void delete(FileId file) throws IOException, InterruptedException {
        own.check();
        Path path = file.in(folder);
        LOG.info("deleting {}, whose {} MiB have expired or moved", path.getFileName(), Files.size(path) >> 20);
        GradualFreeing.delete(path);
        writtenBytes.remove(file);
    }

    /** Says whether the file has become a spare. */
    boolean keepAsSpare(FileId file) throws IOException {
        synchronized (trimming) {
            own.check();
            writtenBytes.remove(file);
            return Files.size(file.in(folder)) >= fullFileBytes && spares.offer(file.in(folder));
        }
    }

    /** Frees some of the space that holds only expired entries. Blocks for a second or two if there is any. */
    void freeUnusedSpace(Listener listener) throws IOException, InterruptedException {
        own.check();
        spares.deleteOneIfUnwanted();
        Unfilled next = unfilled.poll();
        synchronized (trimming) {
            if (next != null && Files.exists(next.file().in(folder))) {
                GradualFreeing.truncate(next.file().in(folder), next.writtenBytes());
                listener.finished(next.file(), next.writtenBytes());
            }
        }
    }

    @Override
    public void close() throws IOException {
        own.close();
        for (FileAppender appender : current.values()) {
            appender.close();
        }
        current.clear();
    }
}
