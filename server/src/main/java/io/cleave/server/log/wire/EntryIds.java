package io.cleave.server.log.wire;

/** Besides a log's own entry numbers, a bookie is asked about two kinds of id that no log will ever reach. */
public final class EntryIds {
    /** BookKeeper's name for the newest entry that a bookie has of a ledger. */
    public static final long LAST = -1;

    private static final int POSITION_BITS = 22;
    private static final long RECORD = 1L << 62;
    private static final long RECEIPT = 1L << 61;

    /** Leaves room for headers in the 4 MiB that a position can name. */
    public static final int MAX_ENTRY_BYTES = (1 << POSITION_BITS) - 4096;

    /** No log reaches this. */
    public static final long HIGHEST_ENTRY = RECEIPT - 1;

    private EntryIds() {}

    /** One record of an entry. The bookie cuts it out, so that replaying a topic doesn't ship everybody else's. */
    public static long record(long entry, int position) {
        return RECORD | entry << POSITION_BITS | position;
    }

    public static boolean isRecord(long id) {
        return id >= RECORD;
    }

    public static long entryOf(long id) {
        return isRecord(id) ? (id - RECORD) >>> POSITION_BITS : id;
    }

    public static int positionOf(long recordId) {
        return (int) (recordId & ((1 << POSITION_BITS) - 1));
    }

    /** An empty entry that repair leaves on a bookie once it holds all of a ledger below {@code whole}. */
    public static long receipt(long whole) {
        return RECEIPT | whole;
    }

    public static boolean isReceipt(long id) {
        return id >= RECEIPT && id < RECORD;
    }
}
