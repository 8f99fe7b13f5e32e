package io.cleave.core.log;

import io.cleave.core.Clock;
import io.cleave.core.Invariant;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.metrics.LatencyTotal;
import io.cleave.core.metrics.RoundTrip;
import io.cleave.core.table.FormatLevel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * An incarnation's end of its log: it packs records into entries, and says when they are durable.
 *
 * <p>The owner changes its memory as soon as it has added a record, and only delays the answer. That is safe because
 * entries become durable in order, and if one never does, the incarnation is over.
 */
public final class OwnLog {
    /** The rest of an entry is for the small records that must follow a large one without a cut. */
    public static final int MAX_RECORD_BYTES = Logs.MAX_ENTRY_BYTES - (64 << 10);

    /** Far more than keeps the disks busy, and far less than the memory in which entries wait for them. */
    private static final int BEHIND_BYTES = 16 << 20;

    private static final int FULL_ENTRY_BYTES = 256 << 10;

    /**
     * ZGC keeps arrays of 256 KB to 4 MB in pages that take 30 ms to make, and whoever touches one while it is being moved
     * waits for that. So a buffer that gets near that range leaps over it, and is never moved again.
     */
    private static final int BUSY_BUFFER_BYTES = (4 << 20) + 1;

    /**
     * With so many writes unanswered the disks or the way to them are slow, so further ones come after ever longer gaps. Waiting for
     * an answer instead would add a whole write to the appends that have waited longest.
     */
    private static final int PROMPT_ENTRIES_IN_FLIGHT = 3;

    private static final int MAX_PARTIAL_ENTRIES_IN_FLIGHT = 8;

    /** A check that takes this much longer than a linger is followed by a write, which finds out what is wrong with the bookies. */
    private static final long CHECK_PATIENCE_NANOS = Duration.ofMillis(10).toNanos();

    private record InFlight(
            long sinceNanos,
            int bytes,
            long appendBytes,
            WriteWindow.Timing timing,
            boolean queued,
            long stamp,
            long proofs) {}

    private record Waiter(long number, long entries, long proofs, Runnable durable, Runnable lost) {}

    private final long logId;
    private final Logs.Writer writer;
    private final Clock clock;
    private final WriteSchedule schedule;
    private final LatencyTotal writeLatency;
    private final ByteWriter open = new ByteWriter(4096);
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private final Queue<Waiter> awaitingOnlyProof = new ArrayDeque<>();
    private final Queue<InFlight> inFlight = new ArrayDeque<>();
    private final OwnershipProofs proofs = new OwnershipProofs();
    private final WriteBacklog backlog;
    private final WriteWindow window;
    private final long lingerNanos;
    private long entriesCut;
    private long entriesDurable;
    private long bytesCut;
    private long stamp = 1;
    private long durableStamp;

    /** The entries from this one on hold only appends and changes to groups. */
    private long routineFrom = 1;

    private long durableCutNanos;
    private long replayFrom;
    /** Only so many entries count as durable for those who wait, until {@link #heldUntil} are. */
    private long heldAt;

    private long heldUntil;
    private long waitersAdded;
    private long lastCutNanos;
    private long lastDurableNanos;
    private int formatLevel = FormatLevel.FIRST;
    private int recordStart;
    private RecordKind recordKind = RecordKind.APPEND;
    private boolean wanted = true;
    private boolean outOfSpace;
    private boolean expedited;

    public OwnLog(long logId, Logs.Writer writer, Clock clock, Duration linger) {
        this(logId, writer, clock, linger, new LatencyTotal());
    }

    /** @param writeLatency is told how long each entry takes to become durable */
    public OwnLog(long logId, Logs.Writer writer, Clock clock, Duration linger, LatencyTotal writeLatency) {
        this.writeLatency = writeLatency;
        this.logId = logId;
        this.writer = writer;
        this.clock = clock;
        schedule = new WriteSchedule(linger);
        backlog = new WriteBacklog(clock.nanos());
        window = new WriteWindow(writer.mostBytesUnderWay(), clock.nanos());
        lingerNanos = linger.toNanos();
        lastCutNanos = clock.nanos() - lingerNanos;
        lastDurableNanos = clock.nanos();
        EntryHeader.reserve(open);
    }

    /** Starts a record. The caller writes its body and then calls {@link #end}. */
    public ByteWriter begin(RecordKind kind) {
        Invariant.check(kind.level <= formatLevel, "a record needs a higher format level");
        if (!kind.isRoutine()) {
            routineFrom = entriesCut + 1;
        }
        recordKind = kind;
        recordStart = open.size();
        return open.int32(0).int8(kind.code);
    }

    /** The {@link FormatLevel} at which everything of this incarnation is encoded. It never falls. */
    public int formatLevel() {
        return formatLevel;
    }

    /**
     * The table says when a level may be written, and so does another owner's use of it. Otherwise an owner whose table
     * lags, or was restored, would drop the newer parts of the items that it takes in.
     */
    public void raiseFormatLevel(int level) {
        formatLevel = Math.max(formatLevel, level);
    }

    /** Ends a record. One that fills over half of an entry may go into the next, so nothing before it may depend on it. */
    public RecordPosition end() {
        if (open.size() > MAX_RECORD_BYTES && recordStart > EntryHeader.BYTES && recordStart < open.size() / 2) {
            moveRecordToNextEntry();
        }
        open.setInt32(recordStart, open.size() - recordStart - Integer.BYTES);
        if (recordKind == RecordKind.APPEND) {
            window.appendAdded(open.size() - recordStart);
        }
        wanted = true;
        return new RecordPosition(logId, entriesCut, recordStart);
    }

    private void moveRecordToNextEntry() {
        byte[] both = open.toBytes();
        int bodyStart = recordStart + Integer.BYTES + 1;
        open.truncate(recordStart);
        flushEntry();
        begin(recordKind).raw(both, bodyStart, both.length - bodyStart);
    }

    /** The stamp of a change made now. */
    public long stamp() {
        return stamp;
    }

    /** Moves the logical clock past a predecessor's. */
    public void stampAfter(long theirs) {
        stamp = Math.max(stamp, theirs + 1);
        routineFrom = entriesCut + 1;
        wanted = true;
    }

    public long entriesCut() {
        return entriesCut;
    }

    public int openBytes() {
        return open.size();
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

    /** Nobody hears that a further entry is durable, until {@link #answerAfterOpenEntry}. */
    public void holdAnswers() {
        heldAt = entriesAnswerable();
        heldUntil = Long.MAX_VALUE;
    }

    public void answerAfterOpenEntry() {
        heldUntil = entriesCut + 1;
        wanted = true;
    }

    private long entriesAnswerable() {
        return entriesDurable < heldUntil ? heldAt : entriesDurable;
    }

    /** Runs one of the two, once everything added so far is durable or never will be known to be. */
    public void afterDurable(Runnable durable, Runnable lost) {
        long entries = wanted ? entriesCut + 1 : entriesCut;
        if (entries <= entriesAnswerable() && proofs.wanted() == proofs.done()) {
            durable.run();
        } else {
            waiters.add(new Waiter(waitersAdded++, entries, proofs.wanted(), durable, lost));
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

    /** Proves the same as {@link #writeAfter}, to those who then wait with {@link #afterDurable}. If it can, it writes nothing. */
    public void confirmAfter(long nanos) {
        if (!writer.canCheckOpen()) {
            writeAfter(nanos);
        } else if (!wanted && lastCutNanos - nanos <= 0) {
            proofs.want(clock.nanos());
        }
    }

    /** Whether {@link #afterProof} may be used, because all that isn't durable yet is appends and changes to groups. */
    public boolean hasOnlyRoutinePending() {
        return routineFrom <= entriesDurable && heldUntil <= entriesDurable && writer.canCheckOpen();
    }

    public boolean isDurable(long changeStamp) {
        return changeStamp <= durableStamp;
    }

    /**
     * As {@link #confirmAfter} and {@link #afterDurable}, for an answer that rests on nothing that is still pending. It is given
     * before anybody hears of a later change, since that change's entry completes the proof.
     */
    public void afterProof(long nanos, Runnable proved, Runnable lost) {
        if (durableCutNanos - nanos > 0) {
            proved.run();
        } else {
            proofs.want(clock.nanos());
            awaitingOnlyProof.add(new Waiter(waitersAdded++, 0, proofs.wanted(), proved, lost));
        }
    }

    /** Call it after each batch of work, and after cutting any entry that is due, since that makes the check needless. */
    public void checkIfWanted() {
        boolean aboutToWrite = wanted && schedule.skipsLinger(open.size());
        if (!aboutToWrite && proofs.beginCheck()) {
            writer.checkOpen();
        }
    }

    public void checked(long checks) {
        proofs.checked(checks, clock.nanos());
        releaseWaiters();
    }

    /** See {@link Logs.Listener#full}. */
    public boolean isOutOfSpace() {
        return outOfSpace;
    }

    public void setOutOfSpace(boolean outOfSpace) {
        this.outOfSpace = outOfSpace;
    }

    public List<Integer> laggingNodes() {
        return writer.laggingNodes();
    }

    public List<RoundTrip> copyRoundTrips() {
        return writer.copyRoundTrips();
    }

    /** See {@link Logs.Writer#avoid}. */
    public void avoid(List<Integer> slowNodes) {
        writer.avoid(slowNodes);
    }

    /** A request with so many appends waits for what has been added so far. */
    public void appendsWait(int appends) {
        if (wanted) {
            schedule.requestWaits(appends, !inFlight.isEmpty());
        }
    }

    /** What was added so far waits for no linger, since a reader or some other request than an append is waiting for it. */
    public void hurry() {
        if (wanted) {
            schedule.hurry();
        }
    }

    /** Has what was added so far written at once. It is for a hand-over, during which every writer of a range waits. */
    public void expedite() {
        expedited = wanted;
    }

    /** When the open entry should be cut, if nothing else happens: {@code Long.MAX_VALUE} for never. */
    public long dueAtNanos() {
        if (expedited || window.wantsWrite()) {
            return lastCutNanos;
        }
        if (wanted) {
            return nextWriteNanos();
        }
        return proofs.dependOnChecks() && !outOfSpace
                ? Math.max(nextWriteNanos(), proofs.progressAtNanos() + lingerNanos + CHECK_PATIENCE_NANOS)
                : Long.MAX_VALUE;
    }

    /** Until then, or until an entry becomes durable, a few more appends would only join the open entry. */
    public long gathersUntilNanos() {
        return schedule.awaitsLoneWriter() ? lastCutNanos : nextWriteNanos();
    }

    private long nextWriteNanos() {
        if (inFlight.size() >= MAX_PARTIAL_ENTRIES_IN_FLIGHT) {
            return Long.MAX_VALUE;
        }
        long backoff = inFlight.size() < PROMPT_ENTRIES_IN_FLIGHT
                ? 0
                : (lastCutNanos - inFlight.element().sinceNanos()) / (PROMPT_ENTRIES_IN_FLIGHT - 1);
        return lastCutNanos + Math.max(backoff, schedule.gapNanos(open.size(), !inFlight.isEmpty()));
    }

    public boolean isFull() {
        return open.size() >= FULL_ENTRY_BYTES;
    }

    public void flushEntry() {
        new EntryHeader(formatLevel, stamp++, clock.wallMillis(), replayFrom).fillIn(open);
        long now = clock.nanos();
        schedule.written();
        lastCutNanos = now;
        inFlight.add(new InFlight(
                now,
                open.size(),
                window.openBytes(),
                window.written(now),
                !inFlight.isEmpty(),
                stamp - 1,
                proofs.beginWrite()));
        backlog.written(open.size());
        entriesCut++;
        int entryBytes = open.size();
        expedited = false;
        bytesCut += entryBytes;
        wanted = false;
        writer.append(open.view());
        open.truncate(EntryHeader.BYTES);
        if (entryBytes > FULL_ENTRY_BYTES / 2) {
            open.reserve(BUSY_BUFFER_BYTES);
        }
    }

    public void durable(long entries) {
        for (; entriesDurable < entries; entriesDurable++) {
            lastDurableNanos = clock.nanos();
            InFlight written = inFlight.remove();
            long took = lastDurableNanos - written.sinceNanos();
            writeLatency.record(took, 1);
            schedule.durableAfter(took);
            if (written.timing() == WriteWindow.Timing.PROBE) {
                backlog.probed(took);
            }
            backlog.durable(written.bytes(), took, written.queued(), lastDurableNanos);
            window.durable(written.appendBytes(), written.bytes(), written.timing(), took, lastDurableNanos);
            durableStamp = written.stamp();
            durableCutNanos = written.sinceNanos();
            proofs.completed(written.proofs(), lastDurableNanos);
        }
        releaseWaiters();
    }

    /** Those who may go do so in the order in which they came. */
    private void releaseWaiters() {
        while (mayRelease(waiters) || mayRelease(awaitingOnlyProof)) {
            boolean proofFirst = mayRelease(awaitingOnlyProof)
                    && (!mayRelease(waiters)
                            || awaitingOnlyProof.element().number()
                                    < waiters.element().number());
            (proofFirst ? awaitingOnlyProof : waiters).remove().durable().run();
        }
    }

    private boolean mayRelease(Queue<Waiter> queue) {
        return !queue.isEmpty()
                && queue.peek().entries() <= entriesAnswerable()
                && queue.peek().proofs() <= proofs.done();
    }

    /** How much has been written and only queues for the disks. */
    public long backlogBytes() {
        return backlog.bytes();
    }

    /** Whether so much queues for the disks that all further work must wait until some of it is durable. */
    public boolean isBehind() {
        return backlog.bytes() >= BEHIND_BYTES;
    }

    /** Whether a further append would only queue for the disks, and had better wait for its turn. See {@link WriteWindow}. */
    public boolean isCrowded(long nowNanos) {
        return !window.hasRoom(nowNanos);
    }

    public long entriesDurable() {
        return entriesDurable;
    }

    public long lastDurableNanos() {
        return lastDurableNanos;
    }

    /** How long the newest durable entry took to become so. */
    public long lastWriteNanos() {
        return lastDurableNanos - durableCutNanos;
    }

    public boolean hasTakenAWrite() {
        return entriesDurable > 0;
    }

    /** A log that is working through a backlog isn't stalled: an heir would get the same load, and a replay on top. */
    public long stalledNanos() {
        InFlight oldest = inFlight.peek();
        long writing =
                oldest == null ? 0 : Math.min(clock.nanos() - oldest.sinceNanos(), clock.nanos() - lastDurableNanos);
        return Math.max(writing, proofs.wanted() == proofs.done() ? 0 : clock.nanos() - proofs.progressAtNanos());
    }

    public void abandon() {
        writer.abandon();
        waiters.addAll(awaitingOnlyProof);
        awaitingOnlyProof.clear();
        while (!waiters.isEmpty()) {
            waiters.remove().lost().run();
        }
    }
}
