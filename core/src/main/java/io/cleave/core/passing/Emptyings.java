package io.cleave.core.passing;

import io.cleave.core.protocol.Passed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongConsumer;

/** Finds out when one connection to a former owner has nothing left that its client sent before it turned to a new leader. */
final class Emptyings {
    /**
     * For a batch without sequence numbers to arrive here, after a later one has reached the new leader. Nothing in Kafka's protocol
     * shows that there is none, so this is the one place where the order rests on a clock.
     */
    static final Duration GRACE = Duration.ofMillis(75);

    /** More than both ends' sockets and a client's requests in flight hold. A connection that never catches up has then read them all. */
    private static final long BACKLOG_BYTES = 16 << 20;

    private static final long NOT_YET = -1;

    interface Progress {
        /** The answer's {@code laterFrom}, once the question's batches are all stored or refused, in the requests up to that number. */
        OptionalLong finishedUpTo(Passed.AskEmptied question, long lastRequest);
    }

    private static final class Emptying {
        final Passed.AskEmptied question;
        final LongConsumer done;
        final long askedAtNanos;
        final long bytesBefore;

        /** The last request that may have been sent before the client turned away. */
        long lastRequest = NOT_YET;

        /** When it last hadn't caught up. Its client may then have more that it couldn't send. */
        long behindAtNanos;

        Emptying(Passed.AskEmptied question, LongConsumer done, long nowNanos, long bytesBefore) {
            this.question = question;
            this.done = done;
            this.bytesBefore = bytesBefore;
            askedAtNanos = nowNanos;
            behindAtNanos = nowNanos - Lane.TICK.toNanos();
        }
    }

    private final ClientConnection connection;
    private final Progress progress;
    private final List<Emptying> open = new ArrayList<>();
    private long requests;
    private long bytes;

    Emptyings(ClientConnection connection, Progress progress) {
        this.connection = connection;
        this.progress = progress;
    }

    /** Returns the request's number. */
    long arrived(int requestBytes) {
        bytes += requestBytes;
        return ++requests;
    }

    void add(Passed.AskEmptied question, LongConsumer done, long nowNanos) {
        open.add(new Emptying(question, done, nowNanos, bytes));
    }

    boolean isIdle() {
        return open.isEmpty();
    }

    void step(long nowNanos) {
        open.removeIf(emptying -> {
            if (emptying.lastRequest == NOT_YET && hasAllArrived(emptying, nowNanos)) {
                emptying.lastRequest = requests;
            }
            OptionalLong laterFrom = emptying.lastRequest == NOT_YET
                    ? OptionalLong.empty()
                    : progress.finishedUpTo(emptying.question, emptying.lastRequest);
            laterFrom.ifPresent(emptying.done);
            return laterFrom.isPresent() || nowNanos - emptying.askedAtNanos >= ChangeOvers.PATIENCE_NANOS;
        });
    }

    private boolean hasAllArrived(Emptying emptying, long nowNanos) {
        if (!connection.isOpen()) {
            return true;
        }
        if (!emptying.question.isPlain()) {
            var unused = connection.catchUp();
            return true;
        }
        if (nowNanos - emptying.askedAtNanos < GRACE.toNanos()
                || nowNanos - emptying.behindAtNanos < Lane.TICK.toNanos()) {
            return false;
        }
        if (connection.catchUp() || bytes - emptying.bytesBefore >= BACKLOG_BYTES) {
            return true;
        }
        emptying.behindAtNanos = nowNanos;
        return false;
    }
}
