package io.cleave.server.log.builtin.disk;

import static io.cleave.server.log.builtin.disk.IndexKeys.CHECKED_FILE;
import static io.cleave.server.log.builtin.disk.IndexKeys.DAMAGED_ENTRY;
import static io.cleave.server.log.builtin.disk.IndexKeys.ENTRY;
import static io.cleave.server.log.builtin.disk.IndexKeys.FILE;
import static io.cleave.server.log.builtin.disk.IndexKeys.LEDGER_IN_FILE;
import static io.cleave.server.log.builtin.disk.IndexKeys.MARK;
import static io.cleave.server.log.builtin.disk.IndexKeys.RUN;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/**
 * Where each entry lies, and which ledgers each file has. It is told only of synced frames, in the order of each tier's files,
 * by one thread. A crash takes its newest part away, and its {@link #mark} says from where to scan for that.
 *
 * <p>A write to RocksDB costs nearly as much CPU as a sync, so the newest places are gathered first. Whatever reads or
 * removes places {@linkplain #settled settles} those beforehand, and so sees no difference.
 */
final class Index implements AutoCloseable {
    /** About the most that a start has to scan. */
    private static final long BYTES_BETWEEN_MARKS = 64 << 20;

    private static final int MAX_PLACES_GATHERED = 64;
    private static final int MAX_BYTES_GATHERED = 4 << 20;

    /** Every sound frame of its tier before this is in the index. */
    record Mark(long fileNumber, long offset) {}

    /** Includes both ends. */
    record IdRange(long lowest, long highest) {
        /** So that a range is written again for only one entry in so many. */
        private static final int ROUNDED_UP_TO = 1024;

        static IdRange of(byte[] value) {
            ByteBuffer in = ByteBuffer.wrap(value);
            return new IdRange(in.getLong(), in.getLong());
        }

        IdRange including(long id) {
            return new IdRange(Math.min(lowest, id), Math.max(highest, id | (ROUNDED_UP_TO - 1)));
        }
    }

    /** A tier's newest file. */
    private static final class Newest {
        final FileId file;
        final Map<Long, IdRange> ids;
        long end;

        Newest(FileId file, Map<Long, IdRange> ids) {
            this.file = file;
            this.ids = ids;
        }
    }

    private final Rocks rocks;
    private final Inventory inventory;
    private final AtomicBoolean forgotUnsaved = new AtomicBoolean();
    private final Queue<List<FileLocation>> gathered = new ConcurrentLinkedQueue<>();
    private int placesGathered;
    private long bytesGathered;
    private final Map<Integer, Newest> newestByTier = new HashMap<>();
    private long bytesSinceMark;

    Index(Path folder) throws IOException {
        rocks = new Rocks(folder);
        inventory = new Inventory(rocks);
        try {
            check();
        } catch (IOException e) {
            rocks.close();
            throw e;
        }
    }

    /** Fails if its files are damaged. A large one is checked only as it is read. */
    void check() throws IOException {
        rocks.checkIfSmall();
    }

    boolean hasMetDamage() {
        return rocks.hasMetDamage();
    }

    /** Returns once the entries that have been forgotten would stay so after a crash. */
    void saveForgetting() throws IOException {
        if (forgotUnsaved.getAndSet(false)) {
            rocks.flush();
        }
    }

    Inventory inventory() throws IOException {
        settled();
        return inventory;
    }

    Mark mark(int tier) throws IOException {
        ByteBuffer value = rocks.use(
                db -> ByteBuffer.wrap(Objects.requireNonNullElse(db.get(MARK.key(tier, 0)), IndexKeys.value(0, 0))));
        return new Mark(value.getLong(), value.getLong());
    }

    /**
     * A later copy of an entry takes the place of an earlier one, which is how repair replaces a damaged one.
     *
     * @param places one or more, all in one file
     */
    void add(List<FileLocation> places) throws IOException {
        gathered.add(places);
        placesGathered += places.size();
        bytesGathered += places.get(places.size() - 1).end() - places.get(0).offset();
        if (placesGathered >= MAX_PLACES_GATHERED || bytesGathered >= MAX_BYTES_GATHERED) {
            placesGathered = 0;
            bytesGathered = 0;
            settled();
        }
    }

    synchronized void moveMark() throws IOException {
        settle();
        writeMark();
    }

    /** With every place that was added before this call. */
    private Rocks settled() throws IOException {
        if (!gathered.isEmpty()) {
            settle();
        }
        return rocks;
    }

    /** Places leave the queue only once they are written, so no reader can miss one, even if the write fails. */
    private synchronized void settle() throws IOException {
        while (!gathered.isEmpty()) {
            FileId file = gathered.element().get(0).file();
            List<List<FileLocation>> ofFile = gathered.stream()
                    .takeWhile(places -> places.get(0).file().equals(file))
                    .toList();
            write(file, ofFile);
            ofFile.forEach(written -> gathered.remove());
        }
        if (bytesSinceMark >= BYTES_BETWEEN_MARKS) {
            writeMark();
        }
    }

    private void write(FileId file, List<List<FileLocation>> syncs) throws IOException {
        Newest known = newestByTier.remove(file.tier());
        Newest newest = known != null && known.file.equals(file) ? known : enter(file);
        rocks.write(batch -> {
            for (FileLocation place : Iterables.concat(syncs)) {
                add(place, newest, batch);
            }
        });
        // Not after a failure, when it may know of places that weren't written.
        newestByTier.put(file.tier(), newest);
    }

    private Newest enter(FileId file) throws IOException {
        rocks.write(batch -> batch.put(FILE.key(file.number(), file.salt()), new byte[0]));
        return new Newest(file, settledIdsIn(file));
    }

    private void writeMark() throws IOException {
        if (!newestByTier.isEmpty() && bytesSinceMark > 0) {
            bytesSinceMark = 0;
            rocks.write(batch -> {
                for (Newest last : newestByTier.values()) {
                    batch.put(MARK.key(last.file.tier(), 0), IndexKeys.value(last.file.number(), last.end));
                }
            });
            rocks.beginFlush();
        }
    }

    Optional<FileLocation> find(long ledgerId, long id) throws IOException {
        return settled()
                .use(db -> Optional.ofNullable(db.get(ENTRY.key(ledgerId, id)))
                        .map(value -> placeOf(ledgerId, id, value)));
    }

    /** The ledger's entry with the highest id up to the given one. */
    Optional<FileLocation> findLast(long ledgerId, long highestId) throws IOException {
        return settled().iterate(keys -> {
            keys.seekForPrev(ENTRY.key(ledgerId, highestId));
            return ENTRY.isAt(keys, ledgerId) ? Optional.of(placeAt(keys)) : Optional.empty();
        });
    }

    Set<Long> ledgers() throws IOException {
        return settled().iterate(keys -> {
            Set<Long> ledgers = new HashSet<>();
            for (keys.seek(ENTRY.key(0, 0)); ENTRY.isAt(keys); keys.seek(ENTRY.afterAll(IndexKeys.first(keys)))) {
                ledgers.add(IndexKeys.first(keys));
            }
            return ledgers;
        });
    }

    /** Oldest first, whether or not the disk still has them. */
    List<FileId> files() throws IOException {
        return settled().iterate(keys -> {
            List<FileId> files = new ArrayList<>();
            for (keys.seek(FILE.key(0, 0)); FILE.isAt(keys); keys.next()) {
                files.add(new FileId(IndexKeys.first(keys), IndexKeys.second(keys)));
            }
            files.sort(FileId.BY_AGE);
            return files;
        });
    }

    /** A file that came before its tier's mark would never be scanned. */
    long highestSequence() throws IOException {
        long marked = rocks.iterate(keys -> {
            long highest = 0;
            for (keys.seek(MARK.key(0, 0)); MARK.isAt(keys); keys.next()) {
                highest = Math.max(
                        highest, new FileId(ByteBuffer.wrap(keys.value()).getLong(), 0).sequence());
            }
            return highest;
        });
        return files().stream().mapToLong(FileId::sequence).reduce(marked, Math::max);
    }

    /** By ledger. A range may include ids that the file doesn't have. */
    Map<Long, IdRange> idsIn(FileId file) throws IOException {
        settled();
        return settledIdsIn(file);
    }

    private Map<Long, IdRange> settledIdsIn(FileId file) throws IOException {
        return rocks.iterate(keys -> {
            Map<Long, IdRange> ids = new HashMap<>();
            for (keys.seek(LEDGER_IN_FILE.key(file.number(), 0));
                    LEDGER_IN_FILE.isAt(keys, file.number());
                    keys.next()) {
                ids.put(IndexKeys.second(keys), IdRange.of(keys.value()));
            }
            return ids;
        });
    }

    /** The entries that are read from a file, in the order in which they lie there. */
    List<FileLocation> placesIn(FileId file) throws IOException {
        List<FileLocation> places = new ArrayList<>();
        for (Map.Entry<Long, IdRange> ids : idsIn(file).entrySet()) {
            places.addAll(placesIn(file, ids.getKey(), ids.getValue()));
        }
        places.sort(Comparator.comparingLong(FileLocation::offset));
        return places;
    }

    void forgetLedger(long ledgerId) throws IOException {
        inventory().remove(batch -> {
            ENTRY.deleteAll(ledgerId, batch);
            RUN.deleteAll(ledgerId, batch);
            DAMAGED_ENTRY.deleteAll(ledgerId, batch);
        });
        forgotUnsaved.set(true);
    }

    void forgetBelow(long ledgerId, long id) throws IOException {
        inventory().remove(batch -> {
            batch.deleteRange(ENTRY.key(ledgerId, 0), ENTRY.key(ledgerId, id));
            batch.deleteRange(DAMAGED_ENTRY.key(ledgerId, 0), DAMAGED_ENTRY.key(ledgerId, id));
            RUN.deleteAll(ledgerId, batch);
        });
        forgotUnsaved.set(true);
    }

    void forgetFile(FileId file) throws IOException {
        inventory().remove(batch -> {
            LEDGER_IN_FILE.deleteAll(file.number(), batch);
            batch.delete(FILE.key(file.number(), file.salt()));
            batch.delete(CHECKED_FILE.key(file.number(), 0));
        });
    }

    @Override
    public void close() {
        rocks.close();
    }

    private void add(FileLocation place, Newest newest, WriteBatch batch) throws RocksDBException {
        IdRange before = newest.ids.get(place.ledgerId());
        if (before == null || place.id() < before.lowest() || place.id() > before.highest()) {
            IdRange ids = (before == null ? new IdRange(place.id(), place.id()) : before).including(place.id());
            newest.ids.put(place.ledgerId(), ids);
            batch.put(
                    LEDGER_IN_FILE.key(place.file().number(), place.ledgerId()),
                    IndexKeys.value(ids.lowest(), ids.highest()));
        }
        BlockSums sums = place.sums();
        ByteBuffer value = ByteBuffer.allocate(3 * Long.BYTES + Integer.BYTES + (sums == null ? 0 : sums.bytes()));
        value.putLong(place.file().number()).putLong(place.file().salt());
        value.putLong(place.offset()).putInt(place.length());
        if (sums != null) {
            sums.writeTo(value);
        }
        batch.put(ENTRY.key(place.ledgerId(), place.id()), value.array());
        newest.end = place.end();
        bytesSinceMark += place.end() - place.offset();
    }

    private List<FileLocation> placesIn(FileId file, long ledgerId, IdRange ids) throws IOException {
        return rocks.iterate(keys -> {
            List<FileLocation> places = new ArrayList<>();
            for (keys.seek(ENTRY.key(ledgerId, ids.lowest()));
                    ENTRY.isAt(keys, ledgerId) && IndexKeys.second(keys) <= ids.highest();
                    keys.next()) {
                FileLocation place = placeAt(keys);
                if (place.file().equals(file)) {
                    places.add(place);
                }
            }
            return places;
        });
    }

    private static FileLocation placeAt(RocksIterator keys) {
        return placeOf(IndexKeys.first(keys), IndexKeys.second(keys), keys.value());
    }

    private static FileLocation placeOf(long ledgerId, long id, byte[] value) {
        ByteBuffer in = ByteBuffer.wrap(value);
        return new FileLocation(
                ledgerId, id, new FileId(in.getLong(), in.getLong()), in.getLong(), in.getInt(), BlockSums.read(in));
    }
}
