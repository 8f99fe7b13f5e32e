package io.cleave.server.kafka.fetch;

import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.TopicView;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One session's place in one partition of a topic. All but {@link #signal}, {@link #show} and {@link #dismiss} belongs to the session's thread. */
final class SessionCursor {
    private static final long UNREPORTED = -1;

    /** How long a topic may be passed over for others that are further behind. */
    private static final long PATIENCE_NANOS = Duration.ofMillis(500).toNanos();

    /** The same, if its last read failed. */
    private static final long RETRY_NANOS = Duration.ofSeconds(30).toNanos();

    /** Each further object of a cursor's would cost the node's thread a cache miss for every delivery. */
    private static final AtomicReferenceFieldUpdater<SessionCursor, @Nullable TopicStateResult> SHOWN =
            AtomicReferenceFieldUpdater.newUpdater(SessionCursor.class, TopicStateResult.class, "shown");

    private final Session session;
    private final PartitionRef partition;

    private volatile @Nullable TopicStateResult shown;

    /** The topic that it was last found to follow. Only for the node's thread. */
    private long followedLife = TopicId.ANY_LIFE;

    private volatile boolean changed = true;
    private volatile boolean signalled;
    private volatile boolean dismissed;

    private long offset;
    private int maxBytes;
    private long reportedEnd = UNREPORTED;
    private long reportedHighWatermark;
    private long bytesAtReportedEnd;
    private long reportedDeletedBefore;
    private boolean reportedMissing;
    private boolean owesReport;
    private @Nullable TopicView unread;
    private boolean queued;
    private boolean forgotten;
    private boolean failed;
    private boolean passedOver;
    private boolean wasCurrent;
    private boolean overdue;
    private boolean starved;
    private long passedOverAtNanos;
    private float lastBytesPerRecord;

    SessionCursor(Session session, PartitionRef partition) {
        this.session = session;
        this.partition = partition;
    }

    Session session() {
        return session;
    }

    PartitionRef partition() {
        return partition;
    }

    long hash() {
        return partition.hash();
    }

    long offset() {
        return offset;
    }

    int maxBytes() {
        return maxBytes;
    }

    boolean isLive() {
        return session.isLive();
    }

    /** Where the topic ends for this reader. */
    long endOf(TopicView view) {
        return session.readsCommitted() ? view.stable() : view.end();
    }

    /** From the node's thread: the topic needs a look. */
    void signal() {
        changed = true;
        tellSession();
    }

    /** From the node's thread, for a topic with its hash. A life is one topic's, so the names are compared only once. */
    boolean follows(PartitionRef found) {
        if (followedLife == TopicId.ANY_LIFE || followedLife != found.life()) {
            if (!partition.matches(found.topic(), found.index(), found.life())) {
                return false;
            }
            followedLife = found.life();
        }
        return true;
    }

    /** From the node's thread, for a live session: the topic as it now durably stands. Returns whether its session must be woken. */
    boolean show(TopicStateResult result) {
        shown = result;
        return tellSession();
    }

    /** A busy topic is queued once, however many appends it has between two polls. */
    private boolean tellSession() {
        if (signalled) {
            return false;
        }
        signalled = true;
        session.signal(this);
        return true;
    }

    /** From any thread: it is no longer told of changes, so what it was last shown may be untrue. */
    void dismiss() {
        shown = null;
        dismissed = true;
        signal();
        session.wake();
    }

    /** A cursor that was dismissed is watched again before it looks at its topic, so that it misses no change. */
    void signalTaken(Watches watches) {
        signalled = false;
        if (dismissed && !forgotten) {
            dismissed = false;
            watches.addAgain(this);
            changed = true;
        }
    }

    void moveTo(long newOffset, int newMaxBytes) {
        offset = newOffset;
        maxBytes = newMaxBytes;
        reportedMissing = false;
    }

    void reportAgain() {
        owesReport = true;
    }

    void forget() {
        forgotten = true;
    }

    /** False if it is in the session's queue already. */
    boolean enqueue() {
        boolean added = !queued;
        queued = true;
        return added;
    }

    /**
     * Returns whether it is due, for its {@link #unread} records or else for a look. A reader that has caught up, or
     * knows that its topic is missing, isn't. A topic that is leaving still hands out the last that was shown of it.
     */
    boolean dequeue() {
        queued = false;
        TopicStateResult news = shown == null ? null : SHOWN.getAndSet(this, null);
        TopicView view = news == null ? unread : news.view();
        boolean looked = reportedMissing || reportedEnd != UNREPORTED;
        boolean hasRecords = looked && view != null && offset >= 0 && offset < endOf(view);
        unread = hasRecords && (news != null || !changed) ? view : null;
        if (unread != null) {
            return !forgotten;
        }
        boolean upToDate = reportedMissing || (looked && offset >= reportedEnd && offset <= reportedHighWatermark);
        boolean surprising = news != null && (view == null ? UNREPORTED : endOf(view)) != reportedEnd;
        boolean needsLook = changed || owesReport || surprising || !upToDate;
        if (needsLook) {
            changed = false;
        }
        return needsLook && !forgotten;
    }

    /** Durable records that a live reader may have without a look, if there were any when it was dequeued. */
    @Nullable
    TopicView unread() {
        return unread;
    }

    /** Exact if the reader is at the end that it was last told of, and otherwise an estimate. */
    long bytesBehind(TopicView view) {
        long toTheEnd =
                offset == reportedEnd ? view.bytesAppended() - bytesAtReportedEnd : view.estimatedBytesFrom(offset);
        return toTheEnd - view.estimatedBytesFrom(endOf(view));
    }

    /** A guess at the size of the next records, of which there must be some. */
    double bytesPerRecord(TopicView view) {
        return offset != reportedEnd && lastBytesPerRecord > 0
                ? lastBytesPerRecord
                : (double) Math.max(1, bytesBehind(view)) / (double) (endOf(view) - offset);
    }

    /** For a topic with a backlog that is about to be read. */
    RecordReader.Turn turn(long nowNanos) {
        if (!passedOver) {
            passedOver = true;
            passedOverAtNanos = nowNanos;
        }
        long waited = nowNanos - passedOverAtNanos;
        overdue = waited > (failed ? RETRY_NANOS : PATIENCE_NANOS);
        if (failed) {
            return overdue ? RecordReader.Turn.URGENT : RecordReader.Turn.DOUBTFUL;
        }
        wasCurrent |= isAtReportedEnd();
        if (wasCurrent) {
            return RecordReader.Turn.CURRENT;
        }
        return overdue ? RecordReader.Turn.URGENT : RecordReader.Turn.BEHIND;
    }

    boolean isAtReportedEnd() {
        return offset == reportedEnd;
    }

    /** Whether it has had a turn, and no records since. */
    boolean isPassedOver() {
        return passedOver;
    }

    long passedOverAtNanos() {
        return passedOverAtNanos;
    }

    /** Whether it got nothing although it was overdue, or because its next batch is larger than its turn. */
    boolean isStarved() {
        return starved;
    }

    /** For a fetch without a session, which takes over what the one before it knew. */
    void wasPassedOver(long atNanos, boolean wasStarved) {
        passedOver = true;
        passedOverAtNanos = atNanos;
        starved = wasStarved;
    }

    /** Whether the client would learn anything from this. A live reader has no use for the end of a quiet topic. */
    boolean isNews(PollResult finding) {
        return finding.hasBacklog() || isWorthSending(finding);
    }

    /** The same, once it has been given its records or has been passed over. */
    boolean isWorthSending(PollResult finding) {
        return finding.error() != Errors.NONE
                || finding.hasRecords()
                || owesLife()
                || (!isLive() && hasOtherBounds(finding));
    }

    /** A live reader must know which topic its offset belongs to, or it wouldn't notice a later one of the same name. */
    boolean owesLife() {
        return isLive() && offset > 0 && reportedEnd == UNREPORTED;
    }

    private boolean hasOtherBounds(PollResult finding) {
        TopicView view = finding.view();
        return owesReport
                || finding.end() != reportedEnd
                || (view != null
                        && (view.deletedBefore() != reportedDeletedBefore || view.end() != reportedHighWatermark));
    }

    /**
     * A missing topic is reported once, since its creation will signal. Any other error is repeated until the client
     * moves or forgets the topic, since nothing signals that a range has arrived.
     */
    void reported(PollResult finding) {
        reportedMissing = finding.error() == Errors.UNKNOWN_TOPIC_OR_PARTITION;
        reportedEnd = finding.error() == Errors.NONE ? finding.end() : UNREPORTED;
        TopicView view = finding.view();
        owesReport = false;
        if (finding.hasRecords() || !finding.hasBacklog()) {
            passedOver = false;
            wasCurrent = false;
            overdue = false;
            starved = false;
            failed = finding.error() == Errors.KAFKA_STORAGE_ERROR;
            lastBytesPerRecord = finding.hasRecords() ? (float) finding.bytesPerRecord() : 0;
        } else {
            starved |= overdue || finding.isTooLarge();
        }
        reportedDeletedBefore = view == null ? 0 : view.deletedBefore();
        reportedHighWatermark = view == null ? 0 : view.end();
        bytesAtReportedEnd = view == null ? 0 : finding.bytesToEnd();
        unread = isLive() && finding.hasBacklog() ? finding.view() : null;
    }
}
