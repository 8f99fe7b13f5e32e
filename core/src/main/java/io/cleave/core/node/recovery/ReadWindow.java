package io.cleave.core.node.recovery;

/**
 * How many entries a {@link Replay} reads at once. A new follower starts with few, since nobody waits for it and it shares the
 * disks with a hot log's appends. The node's thread changes it, also in the middle of a read. See journal/worst-second.md.
 */
final class ReadWindow {
    /** Enough to keep several bookies at work, and to spend few round trips on a quiet log's many small entries. */
    static final int WIDEST = 128;

    static final int NARROWEST = 16;

    private static final int ENTRIES_AVERAGED = 32;

    private volatile int reads = WIDEST;
    private volatile boolean isClosed;
    private volatile boolean isResting;
    private boolean isForFollower;

    /** Belongs to the thread that replays. Until entries have come, they are taken to be large. */
    private int recentEntryBytes = 64 << 10;

    private int followersReads = NARROWEST;

    int reads() {
        return reads;
    }

    int recentEntryBytes() {
        return recentEntryBytes;
    }

    void hasRead(int entryBytes) {
        recentEntryBytes += (entryBytes - recentEntryBytes) / ENTRIES_AVERAGED;
    }

    /** Each such read may be twice as fast as the last, so a follower catches up with any writer that an heir could. */
    void followerReads() {
        beginFor(true);
        reads = followersReads;
        followersReads = Math.min(WIDEST, 2 * followersReads);
    }

    /** For a range that is on its way from a live writer, which its appends wait for only after the cutover. */
    void destinationReads(boolean isWaitedFor) {
        beginFor(false);
        reads = isWaitedFor ? WIDEST : followersReads;
    }

    /** The writer is suspected or evicted, so appends may soon wait for this replay. */
    void hurry() {
        beginFor(false);
        followersReads = WIDEST;
        reads = WIDEST;
    }

    /** Nobody will use the replay, so a read that is under way fails at its next entry. */
    void close() {
        isClosed = true;
    }

    /** The same for just this read, if it is only a follower's. */
    void rest() {
        isResting = isForFollower;
    }

    boolean mustStop() {
        return isClosed || isResting;
    }

    private void beginFor(boolean follower) {
        isForFollower = follower;
        isResting = false;
    }
}
