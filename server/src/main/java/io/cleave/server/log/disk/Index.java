package io.cleave.server.log.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/**
 * Where each entry lies, and which ledgers each file has. It is told only of synced frames, in the order of the files,
 * by one thread. A crash takes its newest part away, and its {@link #mark} says from where to scan for that.
 */
final class Index implements AutoCloseable {
    /** About the most that a start has to scan. */
    private static final long BYTES_BETWEEN_MARKS = 64 << 20;

    // The first byte of a key, which two numbers follow.
    private static final byte MARK = 0;
    private static final byte ENTRY_OF_LEDGER = 1;
    private static final byte LEDGER_IN_FILE = 2;

    private static final int FIRST_AT = 1;
    private static final int SECOND_AT = FIRST_AT + Long.BYTES;

    /** Every sound frame before this is in the index. */
    record Mark(long fileNumber, long offset) {}

    private final Rocks rocks;
    private final Set<Long> ledgersInFile = new HashSet<>();
    private @Nullable Place newest;
    private long bytesSinceMark;

    Index(Path folder) throws IOException {
        rocks = new Rocks(folder);
        try {
            rocks.checkIfSmall();
        } catch (IOException e) {
            rocks.close();
            throw e;
        }
    }

    Mark mark() throws IOException {
        ByteBuffer value = rocks.use(
                db -> ByteBuffer.wrap(Objects.requireNonNullElse(db.get(key(MARK, 0, 0)), new byte[2 * Long.BYTES])));
        return new Mark(value.getLong(), value.getLong());
    }

    /** A later copy of an entry takes the place of an earlier one, which is how repair replaces a damaged one. */
    void add(List<Place> places) throws IOException {
        rocks.write(batch -> {
            for (Place place : places) {
                add(place, batch);
            }
        });
        if (bytesSinceMark >= BYTES_BETWEEN_MARKS) {
            moveMark();
        }
    }

    /** For the thread that adds. */
    void moveMark() throws IOException {
        Place last = newest;
        if (last != null && bytesSinceMark > 0) {
            bytesSinceMark = 0;
            byte[] mark = ByteBuffer.allocate(2 * Long.BYTES)
                    .putLong(last.file().number())
                    .putLong(last.end())
                    .array();
            rocks.write(batch -> batch.put(key(MARK, 0, 0), mark));
            rocks.beginFlush();
        }
    }

    Optional<Place> find(long ledgerId, long id) throws IOException {
        return rocks.use(db -> Optional.ofNullable(db.get(key(ENTRY_OF_LEDGER, ledgerId, id)))
                .map(value -> placeOf(ledgerId, id, value)));
    }

    /** The ledger's entry with the highest id up to the given one. */
    Optional<Place> findLast(long ledgerId, long highestId) throws IOException {
        return rocks.use(db -> {
            try (RocksIterator keys = db.newIterator()) {
                keys.seekForPrev(key(ENTRY_OF_LEDGER, ledgerId, highestId));
                return isAt(keys, ENTRY_OF_LEDGER) && numberAt(keys, FIRST_AT) == ledgerId
                        ? Optional.of(placeOf(ledgerId, numberAt(keys, SECOND_AT), keys.value()))
                        : Optional.empty();
            }
        });
    }

    Set<Long> ledgers() throws IOException {
        return rocks.use(db -> {
            Set<Long> ledgers = new HashSet<>();
            try (RocksIterator keys = db.newIterator()) {
                for (keys.seek(key(ENTRY_OF_LEDGER, 0, 0)); isAt(keys, ENTRY_OF_LEDGER); ) {
                    long ledgerId = numberAt(keys, FIRST_AT);
                    ledgers.add(ledgerId);
                    keys.seek(afterAll(ENTRY_OF_LEDGER, ledgerId));
                }
            }
            return ledgers;
        });
    }

    Set<Long> ledgersIn(FileId file) throws IOException {
        return rocks.use(db -> {
            Set<Long> ledgers = new HashSet<>();
            try (RocksIterator keys = db.newIterator()) {
                keys.seek(key(LEDGER_IN_FILE, file.number(), 0));
                for (; isAt(keys, LEDGER_IN_FILE) && numberAt(keys, FIRST_AT) == file.number(); keys.next()) {
                    ledgers.add(numberAt(keys, SECOND_AT));
                }
            }
            return ledgers;
        });
    }

    void forgetLedger(long ledgerId) throws IOException {
        forget(ENTRY_OF_LEDGER, ledgerId);
    }

    void forgetFile(FileId file) throws IOException {
        forget(LEDGER_IN_FILE, file.number());
    }

    @Override
    public void close() {
        rocks.close();
    }

    private void add(Place place, WriteBatch batch) throws RocksDBException {
        if (newest != null && !newest.file().equals(place.file())) {
            ledgersInFile.clear();
        }
        if (ledgersInFile.add(place.ledgerId())) {
            batch.put(key(LEDGER_IN_FILE, place.file().number(), place.ledgerId()), new byte[0]);
        }
        ByteBuffer value = ByteBuffer.allocate(3 * Long.BYTES + Integer.BYTES);
        value.putLong(place.file().number()).putLong(place.file().salt());
        value.putLong(place.offset()).putInt(place.length());
        batch.put(key(ENTRY_OF_LEDGER, place.ledgerId(), place.id()), value.array());
        newest = place;
        bytesSinceMark += place.end() - place.offset();
    }

    private void forget(byte kind, long first) throws IOException {
        rocks.write(batch -> batch.deleteRange(key(kind, first, 0), afterAll(kind, first)));
    }

    private static Place placeOf(long ledgerId, long id, byte[] value) {
        ByteBuffer in = ByteBuffer.wrap(value);
        return new Place(ledgerId, id, new FileId(in.getLong(), in.getLong()), in.getLong(), in.getInt());
    }

    /** An iterator that met damage looks like one that reached the end, until it is asked. */
    private static boolean isAt(RocksIterator keys, byte kind) throws RocksDBException {
        keys.status();
        return keys.isValid() && keys.key()[0] == kind;
    }

    private static long numberAt(RocksIterator keys, int at) {
        return ByteBuffer.wrap(keys.key()).getLong(at);
    }

    private static byte[] key(byte kind, long first, long second) {
        return ByteBuffer.allocate(SECOND_AT + Long.BYTES)
                .put(kind)
                .putLong(first)
                .putLong(second)
                .array();
    }

    private static byte[] afterAll(byte kind, long first) {
        byte[] highest = key(kind, first, -1);
        return Arrays.copyOf(highest, highest.length + 1);
    }
}
