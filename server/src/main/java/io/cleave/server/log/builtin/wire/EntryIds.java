package io.cleave.server.log.builtin.wire;

import io.cleave.core.log.Logs;

/** Besides a log's own entry numbers, a bookie is asked about ids that no log will ever reach. */
public final class EntryIds {
    /** BookKeeper's name for the newest entry that a bookie has of a ledger. */
    public static final long LAST = -1;

    private static final int POSITION_BITS = 22;
    private static final long RECORD = 1L << 62;
    private static final long FIRST_MISSING = 1L << 61;
    private static final long FIRST_HELD = FIRST_MISSING | 1L << 60;

    /** With its headers it stays within what {@link #POSITION_BITS} can name. */
    public static final int MAX_ENTRY_BYTES = Logs.MAX_ENTRY_BYTES;

    /** No log reaches this. */
    public static final long HIGHEST_ENTRY = FIRST_MISSING - 1;

    /**
     * A question. The answer's payload is a set of bits: the nodes that, as far as this one remembers, may hold copies of any
     * ledger. An earlier version says that it lacks such an entry.
     */
    public static final long POSSIBLE_HOLDERS = HIGHEST_ENTRY;

    private EntryIds() {}

    /** One record of an entry. The bookie cuts it out, so that replaying a topic doesn't ship everybody else's. */
    public static long record(long entry, int position) {
        return RECORD | entry << POSITION_BITS | position;
    }

    public static boolean isPosition(int position) {
        return position >= 0 && position <= MAX_ENTRY_BYTES;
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

    /**
     * A question rather than a stored entry. The answer's payload is one long: the lowest entry of the ledger, from the
     * given one on, that the bookie can't vouch for.
     */
    public static long firstMissing(long from) {
        return FIRST_MISSING | from;
    }

    public static boolean isFirstMissing(long id) {
        return id >= FIRST_MISSING && id < FIRST_HELD;
    }

    /**
     * A question that needs format level 6. The answer's payload is one long: the lowest entry of the ledger, from the given one on,
     * that the bookie may have, or {@link #HIGHEST_ENTRY}.
     */
    public static long firstHeld(long from) {
        return FIRST_HELD | from;
    }

    public static boolean isFirstHeld(long id) {
        return id >= FIRST_HELD && id < RECORD;
    }

    /**
     * An add that stores nothing. The bookie answers it as it would an entry, which tells a writer whether the ledger is
     * fenced and whether the disk has room. Each needs its own serial, or a late answer could pass for a newer probe's.
     */
    public static long probe(long serial) {
        return HIGHEST_ENTRY + 1 + serial;
    }

    public static boolean isProbe(long addedId) {
        return addedId > HIGHEST_ENTRY;
    }

    public static long searchedFrom(long question) {
        return question & ~FIRST_HELD;
    }
}
