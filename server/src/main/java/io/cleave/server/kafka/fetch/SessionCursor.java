package io.cleave.server.kafka.fetch;

import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.TopicView;
import java.time.Duration;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One session's place in one partition of a topic. All but its links belongs to the session's thread. */
final class SessionCursor {
    private static final long UNREPORTED = -1;

    /** How long a topic may be passed over for others that are further behind. */
    private static final long PATIENCE_NANOS = Duration.ofMillis(500).toNanos();

    /** The same, if its last read failed. */
    private static final long RETRY_NANOS = Duration.ofSeconds(30).toNanos();

    private final Session session;
    private final PartitionRef partition;

    // These three belong to its TopicReaders, under that one's lock.
    boolean isWaiting;

    @Nullable
    SessionCursor previousWaiting;

    @Nullable
    SessionCursor nextWaiting;

    /** In its session's stack of those that have been told. */
    @Nullable
    SessionCursor nextSignalled;

    private @Nullable TopicReaders readers;
    private @Nullable TopicStateResult shown;
    private int changesSeen;
    private int lastShown;
    private boolean changed = true;

    /** The topic that it was last found to follow. */
    private long followedLife = TopicId.ANY_LIFE;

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

    /** It begins with a look, so earlier news is nothing to it. */
    void joined(TopicReaders others, TopicReaders.@Nullable Shown earlier) {
        readers = others;
        changesSeen = others.changes();
        lastShown = earlier == null ? 0 : earlier.number();
    }

    void needLook() {
        changed = true;
    }

    /** Once it has been told. It waits again before it takes the news, so that it misses no change. */
    void takeNews() {
        if (forgotten || readers == null) {
            return;
        }
        readers.await(this);
        TopicReaders.Shown newest = readers.takeShown();
        if (newest != null && newest.number() != lastShown) {
            lastShown = newest.number();
            shown = follows(newest.topic()) ? newest.result() : shown;
        }
        int changes = readers.changes();
        if (changes != changesSeen) {
            changesSeen = changes;
            changed = true;
            // Something was passed over, so what it was shown may be untrue.
            shown = null;
        }
    }

    /** For a topic with its hash. A life is one topic's, so the names are compared only once. */
    private boolean follows(PartitionRef found) {
        if (followedLife == TopicId.ANY_LIFE || followedLife != found.life()) {
            if (!partition.matches(found.topic(), found.index(), found.life())) {
                return false;
            }
            followedLife = found.life();
        }
        return true;
    }

    /** For a session that moves by itself, once that has been {@link #reported}. Returns whether it may still be due. */
    boolean movePast(PollResult finding) {
        offset = finding.nextOffset();
        if (offset == reportedEnd) {
            unread = null;
        }
        return changed || offset != reportedEnd;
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
        TopicStateResult news = shown;
        shown = null;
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
