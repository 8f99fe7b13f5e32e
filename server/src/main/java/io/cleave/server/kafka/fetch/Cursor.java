package io.cleave.server.kafka.fetch;

import io.cleave.core.ring.TopicNames;
import org.apache.kafka.common.protocol.Errors;

/** One session's place in one topic. All but {@link #signal} belongs to the session's thread. */
final class Cursor {
    private static final long UNREPORTED = -1;

    private final Session session;
    private final String topic;
    private final long hash;
    private volatile boolean signalled;

    private long offset;
    private int maxBytes;
    private long reportedEnd = UNREPORTED;
    private boolean reportedMissing;
    private boolean changed = true;
    private boolean queued;
    private boolean forgotten;

    Cursor(Session session, String topic) {
        this.session = session;
        this.topic = topic;
        this.hash = TopicNames.hash(topic);
    }

    String topic() {
        return topic;
    }

    long hash() {
        return hash;
    }

    long offset() {
        return offset;
    }

    int maxBytes() {
        return maxBytes;
    }

    /** From the node's thread. A busy topic is queued once, however many appends it has between two looks. */
    void signal() {
        if (!signalled) {
            signalled = true;
            session.signal(this);
        }
    }

    void markChanged() {
        signalled = false;
        changed = true;
    }

    void moveTo(long newOffset, int newMaxBytes) {
        offset = newOffset;
        maxBytes = newMaxBytes;
        reportedMissing = false;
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

    /** Returns whether it needs a look. A reader that has caught up, or knows that its topic is missing, doesn't. */
    boolean dequeue() {
        boolean upToDate = reportedMissing || (reportedEnd != UNREPORTED && offset == reportedEnd);
        boolean needsLook = !forgotten && (changed || !upToDate);
        queued = false;
        changed = false;
        return needsLook;
    }

    /** Whether the client would learn anything from this. */
    boolean isNews(Finding finding) {
        return finding.error() != Errors.NONE || finding.hasBacklog() || finding.end() != reportedEnd;
    }

    /**
     * A missing topic is reported once, since its creation will signal. Any other error is repeated until the client
     * moves or forgets the topic, since nothing signals that a range has arrived.
     */
    void reported(Finding finding) {
        reportedMissing = finding.error() == Errors.UNKNOWN_TOPIC_OR_PARTITION;
        reportedEnd = finding.error() == Errors.NONE ? finding.end() : UNREPORTED;
    }
}
