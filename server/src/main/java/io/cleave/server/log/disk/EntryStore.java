package io.cleave.server.log.disk;

import io.cleave.server.Disk;
import io.cleave.server.Sparingly;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A bookie's entries, by ledger and id. An entry can be read only once it would survive a power loss. Thread-safe. */
public final class EntryStore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EntryStore.class);

    /** A smaller entry is read again for each of its records, and so is worth its place in the page cache. */
    public static final int LARGE_ENTRY_BYTES = 8 << 10;

    /** Where an entry's first byte lies. */
    public record Location(Path file, long offset) {}

    private final Path folder;
    private final Access access;
    private final Index index;
    private final EntryFiles files;
    private final Syncer syncer;
    private final ByteBufAllocator allocator;
    private final Sparingly damageReports = new Sparingly(Duration.ofMinutes(1));

    private EntryStore(Path folder, Index index, ByteBufAllocator allocator, long queueBytes) throws IOException {
        this.folder = folder;
        this.index = index;
        this.allocator = allocator;
        access = Access.bestIn(folder);
        files = new EntryFiles(folder, access, index.mark().fileNumber());
        syncer = new Syncer(entries -> index.add(files.writeAndSync(entries)), queueBytes);
    }

    /** Starts with every sound entry that the files hold, whatever has become of the index. */
    public static EntryStore open(Path root, ByteBufAllocator allocator, long queueBytes) throws IOException {
        Path folder = Files.createDirectories(root.resolve("entries"));
        Disk.sync(root);
        try {
            return open(folder, root.resolve("index"), allocator, queueBytes);
        } catch (DamageException e) {
            // The index has marked itself, and now starts empty.
            return open(folder, root.resolve("index"), allocator, queueBytes);
        }
    }

    /**
     * Queues an entry, or returns false if the disk has failed or is too far behind. The caller keeps its reference.
     *
     * @param entry begins with its ledger's id and its own
     * @param whenStored runs on the store's thread, or never
     */
    public boolean offer(ByteBuf entry, Runnable whenStored) throws InterruptedException {
        int bytes = entry.readableBytes();
        return bytes >= Frames.LEAST_ENTRY_BYTES && bytes <= Frames.MOST_ENTRY_BYTES && syncer.offer(entry, whenStored);
    }

    /** How many entries have been queued since the start. */
    public long accepted() {
        return syncer.accepted();
    }

    /** Whether that many of the {@link #accepted} entries became readable within a short time. */
    public boolean awaitStored(long entries) throws InterruptedException {
        return syncer.awaitStored(entries);
    }

    /** False once a write has failed. */
    public boolean isRunning() {
        return syncer.isRunning();
    }

    /** The caller releases it. */
    public Optional<ByteBuf> read(long ledgerId, long id) throws IOException {
        return read(index.find(ledgerId, id));
    }

    public Visit beginVisit() {
        return new Visit(allocator);
    }

    /** As {@link #read(long, long)}, for one of a request's many reads. */
    public Optional<ByteBuf> read(Visit visit, long ledgerId, long id) throws IOException {
        return read(visit, index.find(ledgerId, id));
    }

    /** The ledger's entry with the highest id up to the given one. The caller releases it. */
    public Optional<ByteBuf> readLast(long ledgerId, long highestId) throws IOException {
        return read(index.findLast(ledgerId, highestId));
    }

    public Optional<Location> locate(long ledgerId, long id) throws IOException {
        return index.find(ledgerId, id)
                .map(place -> new Location(place.file().in(folder), place.offset() + Frames.HEADER_BYTES));
    }

    public Set<Long> ledgers() throws IOException {
        return index.ledgers();
    }

    /** Its entries stay in their files, and a crash may bring them back. */
    public void forget(long ledgerId) throws IOException {
        index.forgetLedger(ledgerId);
    }

    /** From the next entry on. */
    public void beginAnotherFile() {
        files.beginAnother();
    }

    /**
     * The ledgers in each finished file of this age. A damaged file may list too few, so its age is what keeps young
     * entries from going with it.
     */
    public Map<FileId, Set<Long>> filesUntouchedFor(Duration age) throws IOException {
        Map<FileId, Set<Long>> old = new LinkedHashMap<>();
        for (FileId file : files.finishedAndUntouchedFor(age)) {
            old.put(file, index.ledgersIn(file));
        }
        return old;
    }

    /** Blocks for a second or so. */
    public void delete(FileId file) throws IOException, InterruptedException {
        files.delete(file);
        index.forgetFile(file);
    }

    @Override
    public void close() throws IOException {
        try (index;
                files) {
            boolean sound = syncer.isRunning();
            syncer.close();
            if (sound) {
                index.moveMark();
            }
        }
    }

    private static EntryStore open(Path folder, Path indexFolder, ByteBufAllocator allocator, long queueBytes)
            throws IOException {
        Index index = new Index(indexFolder);
        try {
            CatchUp.run(index, folder);
            EntryStore store = new EntryStore(folder, index, allocator, queueBytes);
            store.syncer.start();
            return store;
        } catch (IOException | RuntimeException e) {
            index.close();
            throw e;
        }
    }

    private Optional<ByteBuf> read(Optional<Place> place) throws IOException {
        try (Visit visit = beginVisit()) {
            return read(visit, place);
        }
    }

    private Optional<ByteBuf> read(Visit visit, Optional<Place> place) throws IOException {
        return place.isEmpty()
                ? Optional.empty()
                : Optional.of(read(visit, place.get()).retainedSlice());
    }

    /** What the visit read ahead may be older than the entry, so damage is judged by a new read of the disk. */
    private ByteBuf read(Visit visit, Place place) throws IOException {
        Path path = place.file().in(folder);
        int bytes = Frames.HEADER_BYTES + place.length();
        try {
            ByteBuf frame = visit.kept(path, place.offset(), bytes);
            if (frame == null && place.length() < LARGE_ENTRY_BYTES) {
                frame = visit.read(path, place.offset(), bytes, Access.CACHED);
            }
            if (frame != null && Frames.unwrap(frame, place)) {
                return frame;
            }
            frame = visit.read(path, place.offset(), bytes, access);
            if (Frames.unwrap(frame, place)) {
                return frame;
            }
            throw reported(place, path + " is damaged at byte " + place.offset(), null);
        } catch (NoSuchFileException e) {
            throw reported(place, path + " has gone", e);
        }
    }

    private DamageException reported(Place place, String damage, @Nullable Throwable cause) {
        if (damageReports.isDue()) {
            LOG.warn("the bookie can't read entry {} of ledger {}: {}", place.id(), place.ledgerId(), damage);
        }
        return new DamageException(damage, cause);
    }
}
