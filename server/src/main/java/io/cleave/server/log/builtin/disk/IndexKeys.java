package io.cleave.server.log.builtin.disk;

import io.cleave.server.log.builtin.disk.io.Fingerprint;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/** The kinds of key in a bookie's RocksDB. A key is one byte for its kind and then two numbers, so keys sort by those. */
enum IndexKeys {
    /** A tier. Its value is the {@link Index.Mark}. */
    MARK(0),

    /** A ledger and an id. Its value is the entry's {@link FileLocation}. */
    ENTRY(1),

    /** A file's number and a ledger. Its value is a range that includes all of that ledger's ids in the file. */
    LEDGER_IN_FILE(2),

    /** A file's number and its salt. */
    FILE(3),

    /** A file's number. Its value is the {@link Fingerprint} that the file had when its contents were last known. */
    CHECKED_FILE(4),

    /** A ledger and an id. Every id from that one up to the value has an {@link #ENTRY}. */
    RUN(5),

    /** A ledger and an id whose entry couldn't be read back. */
    DAMAGED_ENTRY(6);

    private static final int FIRST_AT = 1;
    private static final int SECOND_AT = FIRST_AT + Long.BYTES;

    private final byte code;

    IndexKeys(int code) {
        this.code = (byte) code;
    }

    static long first(RocksIterator keys) {
        return ByteBuffer.wrap(keys.key()).getLong(FIRST_AT);
    }

    static long second(RocksIterator keys) {
        return ByteBuffer.wrap(keys.key()).getLong(SECOND_AT);
    }

    static byte[] value(long one, long other) {
        return ByteBuffer.allocate(2 * Long.BYTES).putLong(one).putLong(other).array();
    }

    byte[] key(long first, long second) {
        return ByteBuffer.allocate(SECOND_AT + Long.BYTES)
                .put(code)
                .putLong(first)
                .putLong(second)
                .array();
    }

    /** Sorts after every key with that first number. */
    byte[] afterAll(long first) {
        byte[] highest = key(first, -1);
        return Arrays.copyOf(highest, highest.length + 1);
    }

    void deleteAll(long first, WriteBatch batch) throws RocksDBException {
        batch.deleteRange(key(first, 0), afterAll(first));
    }

    /** An iterator that met damage looks like one that reached the end, until it is asked. */
    boolean isAt(RocksIterator keys) throws RocksDBException {
        keys.status();
        return keys.isValid() && keys.key()[0] == code;
    }

    boolean isAt(RocksIterator keys, long first) throws RocksDBException {
        return isAt(keys) && first(keys) == first;
    }
}
