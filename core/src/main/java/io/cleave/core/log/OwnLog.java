package io.cleave.core.log;

import io.cleave.core.Clock;
import io.cleave.core.bytes.ByteWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * An incarnation's end of its log: it packs records into entries, and says when they are durable.
 *
 * <p>The owner changes its memory as soon as it has added a record, and only delays the answer. That is safe because
 * entries become durable in order, and if one never does, the incarnation is over.
 */
public final class OwnLog {
    private static final int FULL_ENTRY_BYTES = 256 << 10;

    /**
     * ZGC keeps arrays of 256 KB to 4 MB in pages that take 30 ms to make, and whoever touches one while it is being moved
     * waits for that. So a buffer that gets near that range leaps over it, and is never moved again.
     */
    private static final int BUSY_BUFFER_BYTES = (4 << 20) + 1;

    /** With this many writes unanswered the disks are the limit, so waiting for a larger entry costs nothing. */
    private static final int MAX_PARTIAL_ENTRIES_IN_FLIGHT = 3;

    /** A busy log writes up to this many times in one linger: once more for every so many bytes in its entries. */
    public static final int MAX_WRITES_PER_LINGER = 5;

    public static final int BYTES_WORTH_A_WRITE = 8 << 10;

    private record Waiter(long entries, Runnable durable, Runnable lost) {}

    private final long logId;
    private final Logs.Writer writer;
    private final Clock clock;
    private final long lingerNanos;
    private final ByteWriter open = new ByteWriter(4096);
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private final Queue<Long> inFlightSinceNanos = new ArrayDeque<>();
    private long entriesCut;
    private long entriesDurable;
    private long bytesCut;
    private long stamp = 1;
    private long replayFrom;
    private long lastCutNanos;
    private long lastDurableNanos;
    private int lastEntryBytes;
    private int recordStart;
    private boolean wanted = true;

    public OwnLog(long logId, Logs.Writer writer, Clock clock, Duration linger) {
        this.logId = logId;
        this.writer = writer;
        this.clock = clock;
        lingerNanos = linger.toNanos();
        lastCutNanos = clock.nanos() - lingerNanos;
        lastDurableNanos = clock.nanos();
        EntryHeader.reserve(open);
    }

    /** Starts a record. The caller writes its body and then calls {@link #end}. */
    public ByteWriter begin(RecordKind kind) {
        recordStart = open.size();
        return open.int32(0).int8(kind.ordinal());
    }

    public Position end() {
        open.setInt32(recordStart, open.size() - recordStart - Integer.BYTES);
        wanted = true;
        return new Position(logId, entriesCut, recordStart);
    }

    /** The stamp of a change made now. */
    public long stamp() {
        return stamp;
    }

    /** Moves the logical clock past a predecessor's. */
    public void stampAfter(long theirs) {
        stamp = Math.max(stamp, theirs + 1);
        wanted = true;
    }

    public long entriesCut() {
        return entriesCut;
    }

    public long bytesAdded() {
        return bytesCut + open.size();
    }

    /** An heir goes by the last entry that it finds, so the earlier start is needed until the open one is durable. */
    public void replayMayStartAt(long entry) {
        replayFrom = entry;
        wanted = true;
        afterDurable(() -> writer.checkpointed(entry));
    }

    /** Runs one of the two, once everything added so far is durable or never will be known to be. */
    public void afterDurable(Runnable durable, Runnable lost) {
        long entries = wanted ? entriesCut + 1 : entriesCut;
        if (entries <= entriesDurable) {
            durable.run();
        } else {
            waiters.add(new Waiter(entries, durable, lost));
        }
    }

    /** For what nobody waits for if the log is lost. */
    public void afterDurable(Runnable durable) {
        afterDurable(durable, () -> {});
    }

    /**
     * Makes sure of a write that starts after the given moment, even an empty one. Once that is durable, the log was
     * unfenced at that moment, so no heir had acknowledged anything.
     */
    public void writeAfter(long nanos) {
        wanted |= lastCutNanos - nanos <= 0;
    }

    /**
     * When the open entry should be cut, if nothing else happens: {@code Long.MAX_VALUE} for never. A write costs about
     * the same whatever its size, so writes are spent where many appends would otherwise wait. After a quiet spell an
     * append doesn't wait at all.
     */
    public long dueAtNanos() {
        boolean mayWrite = wanted && entriesCut - entriesDurable < MAX_PARTIAL_ENTRIES_IN_FLIGHT;
        int writes = Math.min(MAX_WRITES_PER_LINGER, 1 + Math.max(open.size(), lastEntryBytes) / BYTES_WORTH_A_WRITE);
        return mayWrite ? lastCutNanos + lingerNanos / writes : Long.MAX_VALUE;
    }

    public boolean isFull() {
        return open.size() >= FULL_ENTRY_BYTES;
    }

    public void cut() {
        new EntryHeader(stamp++, clock.wallMillis(), replayFrom).fillIn(open);
        lastCutNanos = clock.nanos();
        inFlightSinceNanos.add(lastCutNanos);
        entriesCut++;
        lastEntryBytes = open.size();
        bytesCut += lastEntryBytes;
        wanted = false;
        writer.append(open.view());
        open.truncate(EntryHeader.BYTES);
        if (lastEntryBytes > FULL_ENTRY_BYTES / 2) {
            open.reserve(BUSY_BUFFER_BYTES);
        }
    }

    public void durable(long entries) {
        for (; entriesDurable < entries; entriesDurable++) {
            inFlightSinceNanos.remove();
            lastDurableNanos = clock.nanos();
        }
        while (!waiters.isEmpty() && waiters.peek().entries() <= entriesDurable) {
            waiters.remove().durable().run();
        }
    }

    public boolean hasTakenAWrite() {
        return entriesDurable > 0;
    }

    /** A log that is working through a backlog isn't stalled: an heir would get the same load, and a replay on top. */
    public long stalledNanos() {
        Long oldest = inFlightSinceNanos.peek();
        return oldest == null ? 0 : Math.min(clock.nanos() - oldest, clock.nanos() - lastDurableNanos);
    }

    public void abandon() {
        writer.abandon();
        while (!waiters.isEmpty()) {
            waiters.remove().lost().run();
        }
    }
}
