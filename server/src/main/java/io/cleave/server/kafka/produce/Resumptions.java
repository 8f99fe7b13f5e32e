package io.cleave.server.kafka.produce;

import io.cleave.core.topic.Append;
import io.cleave.core.topic.Outcome;
import io.cleave.server.kafka.common.Batches;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Lets librdkafka number on in a topic that doesn't know it, because the topic was deleted or has forgotten it. Any final refusal
 * would stop it for good, or make it renumber its unanswered batches for all its other topics, which stores them twice.
 *
 * <p>Sarama and kafkajs never raise their epoch, so all their later sends would fail. They have one request under way at a time,
 * and resume in the same way. So does any producer that isn't known to recover from a refusal.
 *
 * <p>Such a batch may also have overtaken an earlier one. So it is sent back. librdkafka then waits until none of that
 * partition's batches is under way, at any node, and starts again from the oldest. A batch that comes back twice, with no earlier
 * one in between, is therefore the oldest. Whatever this class forgets only costs more rounds. Called from any I/O thread.
 */
final class Resumptions {
    /** Once would do, but librdkafka's threads can race when a partition's leader changes. */
    private static final int TIMES_SENT_BACK = 2;

    private static final int PRODUCERS_KEPT = 65_536;
    private static final long KEPT_NANOS = Duration.ofMinutes(1).toNanos();

    private record Oldest(int sequence, int timesSentBack, long atNanos) {}

    /** By topic, producer and epoch, with the least recent first. */
    private final Map<String, Oldest> strangers = new LinkedHashMap<>();

    /** Spares ordinary appends the lock. */
    private volatile boolean isEmpty = true;

    /** Call it for each batch, in the order in which they go to the node. */
    boolean mayResume(Append append, long nowNanos) {
        return !isEmpty && append.producer() != Append.NO_PRODUCER && arrived(append, nowNanos);
    }

    /** Call it with each batch's outcome. Says whether the producer must be told to send the batch again. */
    boolean sendsBack(Append append, Outcome outcome, long nowNanos) {
        boolean isStranger = outcome == Outcome.FIRST_BATCH_MISSING || outcome == Outcome.UNKNOWN_PRODUCER;
        if (isStranger) {
            sentBack(append, nowNanos);
        } else if (outcome == Outcome.OK && !isEmpty) {
            stored(append);
        }
        return isStranger;
    }

    private synchronized boolean arrived(Append append, long nowNanos) {
        forgetOld(nowNanos);
        Oldest oldest = strangers.get(UnknownProducerErrors.keyOf(append));
        if (oldest != null && Batches.isLater(oldest.sequence(), append.sequence())) {
            note(append, 0, nowNanos);
        }
        return oldest != null && oldest.sequence() == append.sequence() && oldest.timesSentBack() >= TIMES_SENT_BACK;
    }

    private synchronized void sentBack(Append append, long nowNanos) {
        Oldest oldest = strangers.get(UnknownProducerErrors.keyOf(append));
        if (oldest == null || Batches.isLater(oldest.sequence(), append.sequence())) {
            note(append, 1, nowNanos);
        } else if (oldest.sequence() == append.sequence()) {
            note(append, oldest.timesSentBack() + 1, nowNanos);
        }
    }

    private synchronized void stored(Append append) {
        strangers.remove(UnknownProducerErrors.keyOf(append));
        isEmpty = strangers.isEmpty();
    }

    private void note(Append append, int timesSentBack, long nowNanos) {
        String key = UnknownProducerErrors.keyOf(append);
        strangers.remove(key);
        strangers.put(key, new Oldest(append.sequence(), timesSentBack, nowNanos));
        forgetOld(nowNanos);
    }

    private void forgetOld(long nowNanos) {
        for (Iterator<Oldest> each = strangers.values().iterator(); each.hasNext(); each.remove()) {
            if (nowNanos - each.next().atNanos() < KEPT_NANOS && strangers.size() <= PRODUCERS_KEPT) {
                break;
            }
        }
        isEmpty = strangers.isEmpty();
    }
}
