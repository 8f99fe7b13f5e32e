package io.cleave.server.log.builtin.wire;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * The records that are asked of one bookie, named as in {@link EntryIds}, each in the ledger at the same index.
 *
 * @param wanted how many are to be delivered. The rest are only read ahead
 * @param recordBytes a guess at their average size
 */
@SuppressWarnings("ArrayRecordComponent")
public record RecordOrder(long[] ledgers, long[] ids, int wanted, int recordBytes) {
    public static final int MAX_RECORDS = 1 << 16;

    /** Hears of the records in order, and then once of the end. Calls come one at a time, on any threads. */
    public interface Delivery {
        /** For an order that only reads ahead. */
        Delivery NOBODY = new Delivery() {
            @Override
            public boolean record(ByteBuffer record) {
                return false;
            }

            @Override
            public void ended(End end) {}
        };

        /** The buffer is lent only for this call. Returns whether to go on. */
        boolean record(ByteBuffer record);

        void ended(End end);
    }

    public enum End {
        /** It has delivered all that it will. If that is too little, it may be asked for the rest. */
        ENOUGH,
        /** It has no good copy of the next record. */
        LACKING,
        /** It can't be reached, or is too busy. */
        UNAVAILABLE
    }

    /** For whole entries. An earlier build delivers only those that it has in memory. */
    public static RecordOrder forEntries(long ledgerId, long first, int count) {
        long[] ledgers = new long[count];
        Arrays.fill(ledgers, ledgerId);
        return new RecordOrder(
                ledgers, LongStream.range(first, first + count).toArray(), count, EntryIds.MAX_ENTRY_BYTES);
    }

    public boolean isForEntries() {
        return !EntryIds.isRecord(ids[0]);
    }

    public int size() {
        return ids.length;
    }

    public long entry(int index) {
        return EntryIds.entryOf(ids[index]);
    }

    /** The next index that names another entry, or the size. */
    public int afterEntry(int index) {
        int after = index + 1;
        while (after < ids.length && entry(after) == entry(index) && ledgers[after] == ledgers[index]) {
            after++;
        }
        return after;
    }
}
