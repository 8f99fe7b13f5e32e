package io.cleave.server.log.builtin.disk;

import io.cleave.core.metrics.LatencyTotal;
import io.cleave.server.log.builtin.disk.io.Access;
import io.cleave.server.log.builtin.disk.io.SpareFiles;
import io.cleave.server.util.Disk;
import io.cleave.server.util.IntervalLimiter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A bookie's entries, by ledger and id. An entry can be read only once it would survive a power loss. Thread-safe. */
public final class EntryStore implements Entries, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EntryStore.class);

    /** A smaller entry is read again for each of its records, and so is worth its place in the page cache. */
    public static final int LARGE_ENTRY_BYTES = 8 << 10;

    private static final int BYTES_STORED_AGAIN_PER_SYNC = 256 << 10;

    /** Where an entry's first byte lies. */
    public record Location(Path file, long offset) {}

    /** @param hasRoomForSpares is asked about the folder of entries */
    record Limits(long queueBytes, long fullFileBytes, Predicate<Path> hasRoomForSpares) {}

    private final Path folder;
    private final Index index;
    private final EntryFiles files;
    private final Syncer syncer;
    private final FrameReader reader;
    private final FileChecker checker;
    private final FileContents contents;
    private final IntervalLimiter damageReports = new IntervalLimiter(Duration.ofMinutes(1));

    private EntryStore(Path folder, Index index, ByteBufAllocator allocator, Limits limits) throws IOException {
        this.folder = folder;
        this.index = index;
        Access access = Access.bestIn(folder);
        SpareFiles spares =
                new SpareFiles(folder, () -> limits.hasRoomForSpares().test(folder), System::nanoTime);
        files = new EntryFiles(folder, access, limits.fullFileBytes(), spares, index.highestSequence());
        reader = new FrameReader(folder, access, allocator);
        checker = new FileChecker(folder, index, files, reader);
        contents = new FileContents(folder, index, checker);
        syncer = new Syncer(entries -> files.writeAndSync(entries, checker), limits.queueBytes());
    }

    /** Starts with every sound entry that the files hold, whatever has become of the index. */
    public static EntryStore open(Path root, ByteBufAllocator allocator, long queueBytes) throws IOException {
        return open(root, allocator, new Limits(queueBytes, EntryFiles.FULL_FILE_BYTES, SpareFiles::isQuarterFree));
    }

    public Syncer syncer() {
        return syncer;
    }

    public boolean diskHangs() {
        return syncer.hangs();
    }

    public Duration syncingFor() {
        return syncer.syncingFor();
    }

    public LatencyTotal syncLatency() {
        return syncer.latency;
    }

    static EntryStore open(Path root, ByteBufAllocator allocator, Limits limits) throws IOException {
        Path folder = Files.createDirectories(root.resolve("entries"));
        Disk.sync(root);
        try {
            return open(folder, root.resolve("index"), allocator, limits);
        } catch (DamageException e) {
            // The index has marked itself, and now starts empty.
            return open(folder, root.resolve("index"), allocator, limits);
        }
    }

    /**
     * Queues an entry, or returns false if the disk has failed or is too far behind. The caller keeps its reference.
     *
     * @param entry begins with its ledger's id and its own
     * @param whenStored runs on the store's thread, or never
     */
    @Override
    public boolean offer(ByteBuf entry, Runnable whenStored) throws InterruptedException {
        int bytes = entry.readableBytes();
        return bytes >= Frames.MIN_ENTRY_BYTES && bytes <= Frames.MAX_ENTRY_BYTES && syncer.offer(entry, whenStored);
    }

    /** How many entries have been queued since the start. */
    @Override
    public long accepted() {
        return syncer.accepted();
    }

    /** Whether that many of the {@link #accepted} entries became readable within a short time. */
    @Override
    public boolean awaitStored(long entries) throws InterruptedException {
        return syncer.awaitStored(entries);
    }

    /** False once a write has failed or hung, or the index has turned out to be damaged, which only a start mends. */
    @Override
    public boolean isRunning() {
        return syncer.isRunning() && !index.hasMetDamage();
    }

    /** The caller releases it. */
    @Override
    public Optional<ByteBuf> read(long ledgerId, long id) throws IOException {
        return read(index.find(ledgerId, id));
    }

    /** For an entry that {@link #read(long, long)} has just given: whether the disk has it too, and not only the page cache. */
    @Override
    public boolean isOnDevice(long ledgerId, long id) throws IOException {
        FileLocation place = find(ledgerId, id).orElse(null);
        if (place == null || place.length() >= LARGE_ENTRY_BYTES) {
            return place != null;
        }
        try (ReadAheadBuffer readAhead = beginVisit()) {
            if (reader.isReadable(readAhead, place)) {
                return true;
            }
        }
        checker.damageFound(place);
        return false;
    }

    public ReadAheadBuffer beginVisit() {
        return reader.beginVisit();
    }

    /** As {@link #read(long, long)}, for one of a request's many reads. */
    Optional<ByteBuf> read(ReadAheadBuffer readAhead, long ledgerId, long id) throws IOException {
        return read(readAhead, find(ledgerId, id));
    }

    public Optional<FileLocation> find(long ledgerId, long id) throws IOException {
        return index.find(ledgerId, id);
    }

    /** Reads past the page cache, into aligned memory of the span's size, and checks nothing. */
    public void read(EntrySpan span, ByteBuffer blocks, IntConsumer beforeRequest) throws IOException {
        try (FileChannel channel = reader.open(span.file())) {
            span.read(channel, blocks, beforeRequest);
        }
    }

    /** The ledger's entry with the highest id up to the given one. The caller releases it. */
    @Override
    public Optional<ByteBuf> readLast(long ledgerId, long highestId) throws IOException {
        return read(index.findLast(ledgerId, highestId));
    }

    public Optional<Location> locate(long ledgerId, long id) throws IOException {
        return find(ledgerId, id).map(this::locate);
    }

    public Location locate(FileLocation place) {
        return new Location(place.file().in(folder), place.offset() + Frames.HEADER_BYTES);
    }

    /**
     * The lowest id from the given one on that this store lacks or has found damaged. It reads only entries that were
     * damaged, so it is cheap however large the ledger.
     *
     * @throws StillCheckingException if the answer has to wait for the {@link FileWatcher}, and should be asked for again
     */
    @Override
    public long firstMissing(long ledgerId, long from) throws IOException {
        return checker.firstMissing(ledgerId, from);
    }

    /** The ledgers in which damage has been found, until {@link #firstMissing} has seen it mended. */
    @Override
    public Set<Long> damagedLedgers() throws IOException {
        return index.inventory().damagedLedgers();
    }

    Index index() {
        return index;
    }

    FileChecker checker() {
        return checker;
    }

    @Override
    public Set<Long> ledgers() throws IOException {
        return index.ledgers();
    }

    /** Its entries stay in their files, and a crash may bring them back. */
    @Override
    public void forget(long ledgerId) throws IOException {
        index.forgetLedger(ledgerId);
        contents.forgotten(ledgerId, Long.MAX_VALUE);
    }

    /** As {@link #forget}, for the front of a ledger. */
    @Override
    public void forgetBelow(long ledgerId, long id) throws IOException {
        index.forgetBelow(ledgerId, id);
        contents.forgotten(ledgerId, id);
    }

    /** The entries that would be read from a file, so not those that are forgotten or have a later copy. */
    @Override
    public List<Stretch> stretchesIn(FileId file, long partBytes) throws IOException {
        return contents.of(file, partBytes);
    }

    /** Finishes the current files at once, so that they can expire even if no further entry comes. */
    @Override
    public void beginAnotherFile() throws IOException {
        files.finish(checker);
    }

    @Override
    public void beginAnotherFile(int tier) throws IOException {
        files.finish(tier, checker);
    }

    /** Of every file of entries, oldest first. One from an earlier run may seem larger than its entries. */
    @Override
    public Map<FileId, Long> fileSizes() throws IOException {
        Map<FileId, Long> sizes = new LinkedHashMap<>();
        for (FileId file : EntryFiles.list(folder)) {
            sizes.put(file, files.bytesOf(file));
        }
        return sizes;
    }

    /**
     * The ledgers in each finished file of this age. A damaged file may list too few, so its age is what keeps young
     * entries from going with it.
     */
    @Override
    public Map<FileId, Set<Long>> filesUntouchedFor(Duration age) throws IOException {
        Map<FileId, Set<Long>> old = new LinkedHashMap<>();
        for (FileId file : files.finishedAndUntouchedFor(age)) {
            old.put(file, index.idsIn(file).keySet());
        }
        return old;
    }

    /** Copies a finished file's entries to the current one, a little with each sync. Says whether none is read from it any more. */
    @Override
    public boolean storeAgain(FileId file) throws IOException, InterruptedException {
        long unsyncedBytes = 0;
        try (ReadAheadBuffer readAhead = beginVisit()) {
            for (FileLocation place : index.placesIn(file)) {
                ByteBuf entry = read(readAhead, place);
                try {
                    if (!offer(entry, () -> {})) {
                        return false;
                    }
                } finally {
                    entry.release();
                }
                unsyncedBytes += place.length();
                if (unsyncedBytes >= BYTES_STORED_AGAIN_PER_SYNC) {
                    unsyncedBytes = 0;
                    if (!awaitStored(accepted())) {
                        return false;
                    }
                }
            }
            return awaitStored(accepted()) && index.placesIn(file).isEmpty();
        } finally {
            contents.removed(file);
        }
    }

    /** Blocks for a second or so. */
    @Override
    public void delete(FileId file) throws IOException, InterruptedException {
        prepareRemoval();
        files.delete(file);
        index.forgetFile(file);
        contents.removed(file);
    }

    /** As {@link #delete}, but the file's space may be kept for new entries instead of being freed. */
    @Override
    public void recycle(FileId file) throws IOException, InterruptedException {
        prepareRemoval();
        if (files.keepAsSpare(file)) {
            index.forgetFile(file);
            contents.removed(file);
        } else {
            delete(file);
        }
    }

    void freeUnusedSpace() throws IOException, InterruptedException {
        files.freeUnusedSpace(checker);
    }

    @Override
    public void close() throws IOException {
        try (index;
                files) {
            boolean sound = syncer.isRunning();
            syncer.close();
            if (sound) {
                files.finish(checker);
                index.moveMark();
            }
        }
    }

    private static EntryStore open(Path folder, Path indexFolder, ByteBufAllocator allocator, Limits limits)
            throws IOException {
        Index index = new Index(indexFolder);
        try {
            IndexRebuilder.run(index, folder);
            EntryStore store = new EntryStore(folder, index, allocator, limits);
            store.checker.findChangedFiles();
            return store;
        } catch (IOException | RuntimeException e) {
            index.close();
            throw e;
        }
    }

    /** Or a start after a crash would find the file's entries in the index, and report them as lost. */
    private void prepareRemoval() {
        try {
            index.saveForgetting();
        } catch (IOException e) {
            LOG.debug("the index can't be saved, and the disk may need the room for that", e);
        }
    }

    private Optional<ByteBuf> read(Optional<FileLocation> place) throws IOException {
        try (ReadAheadBuffer readAhead = beginVisit()) {
            return read(readAhead, place);
        }
    }

    private Optional<ByteBuf> read(ReadAheadBuffer readAhead, Optional<FileLocation> place) throws IOException {
        return place.isEmpty() ? Optional.empty() : Optional.of(read(readAhead, place.get()));
    }

    /** As {@link #read(long, long)}, for one of a request's many reads. */
    public ByteBuf read(ReadAheadBuffer readAhead, FileLocation place) throws IOException {
        try {
            return reader.read(readAhead, place).retainedSlice();
        } catch (ClosedByInterruptException e) {
            throw e;
        } catch (IOException e) {
            // A refused read counts too. If its cause passes, the entry is found sound when it is next asked about.
            if (damageReports.isDue()) {
                LOG.warn(
                        "the bookie can't read entry {} of ledger {}: {}",
                        place.id(),
                        place.ledgerId(),
                        e.getMessage());
            }
            checker.damageFound(place);
            throw e;
        }
    }
}
