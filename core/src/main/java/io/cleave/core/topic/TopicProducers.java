package io.cleave.core.topic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rules for a topic's producers: which batch is next, which is a retry, and who may be forgotten. Their state stays in
 * the {@link Topic}, since an object of its own would cost each topic memory and each append a cache miss.
 */
final class TopicProducers {
    static final ProducerState[] NONE = {};

    /** How far a client's clock may be ahead of a node's. */
    static final long SKEW_SECONDS = 60;

    /** Keeps one topic's metadata well inside a log entry. */
    private static final int MAX_PRODUCERS = 10_000;

    /** From here on silent producers are forgotten sooner, so that there is room before newcomers need it. */
    private static final int CROWD = MAX_PRODUCERS / 2;

    private TopicProducers() {}

    /** Null if the batch should be stored; otherwise the answer that it gets instead. */
    static @Nullable Appended answerWithoutStoring(Topic topic, Append append) {
        if (append.producer() == Append.NO_PRODUCER) {
            return null;
        }
        Appended bySequence = answerBySequence(topic, append);
        // Readers would take it for a part of that transaction.
        boolean intrudes = bySequence == null
                && append.transaction() == null
                && topic.openTransactionOf(append.producer()) != null;
        return intrudes ? Appended.without(Outcome.NOT_IN_TRANSACTION) : bySequence;
    }

    private static @Nullable Appended answerBySequence(Topic topic, Append append) {
        ProducerState[] producers = topic.producers;
        int known = indexOf(producers, append.producer());
        if (known < 0 && !append.resumes() && mayBeFromForgottenProducer(topic, append)) {
            return Appended.without(Outcome.UNKNOWN_PRODUCER);
        }
        if (known < 0 && producers.length >= MAX_PRODUCERS) {
            // Whoever was pushed out for it might be about to retry.
            return Appended.without(Outcome.TOO_MANY_PRODUCERS);
        }
        if (known < 0 || producers[known].epoch < append.producerEpoch()) {
            if (ConditionalFirst.isOne(append.sequence())) {
                boolean holds = known < 0
                        ? ConditionalFirst.holdsForStranger(append.sequence())
                        : producers[known].meetsConditionOf(append);
                return holds ? null : Appended.without(Outcome.OUT_OF_SEQUENCE);
            }
            if (known >= 0
                    && append.isFirst()
                    && append.transaction() == null
                    && producers[known].refusesAsRenumbered(append)) {
                return Appended.UNPROVABLE_RETRY;
            }
            // Otherwise a refused first batch could be overtaken by the one behind it.
            Outcome refusal = known < 0 ? Outcome.FIRST_BATCH_MISSING : Outcome.OUT_OF_SEQUENCE;
            return append.isFirst() || (known < 0 && append.resumes()) ? null : Appended.without(refusal);
        }
        return producers[known].epoch > append.producerEpoch()
                ? Appended.without(Outcome.STALE_PRODUCER)
                : producers[known].answerWithoutStoring(append);
    }

    /**
     * The refusal of a stock producer's batch that may repeat one which the topic has forgotten sooner than Kafka would have, to make room
     * in a crowd, or null. Any refusal that the producer recovers from would have a retry stored again under other numbers.
     */
    static @Nullable Appended doubtAfterACrowd(Topic topic, Append append, long wallMillis) {
        if (!mayBePushedOut(topic, append, wallMillis)) {
            return null;
        }
        PushedOut.Verdict verdict = judgeByTraces(topic, append, wallMillis);
        boolean isCleared = verdict == PushedOut.Verdict.NEXT && append.resumes();
        if (verdict == PushedOut.Verdict.REPEATS || (!isCleared && isOldEnoughForARetry(topic, append, wallMillis))) {
            return Appended.UNPROVABLE_RETRY;
        }
        // A producer that can raise its epoch also keeps its timestamps, which have cleared this batch.
        if (verdict == PushedOut.Verdict.UNTRACED && append.producerEpoch() == 0) {
            return append.resumes() ? Appended.UNPROVABLE_RETRY : Appended.without(Outcome.UNKNOWN_PRODUCER);
        }
        return null;
    }

    /**
     * Whether only its producer's trace shows that the batch is no retry. It must then {@linkplain Append#resuming resume}, since
     * nothing would show that once the producer had renumbered it.
     */
    static boolean isOldButNext(Topic topic, Append append, long wallMillis) {
        return mayBePushedOut(topic, append, wallMillis)
                && isOldEnoughForARetry(topic, append, wallMillis)
                && judgeByTraces(topic, append, wallMillis) == PushedOut.Verdict.NEXT;
    }

    private static boolean mayBePushedOut(Topic topic, Append append, long wallMillis) {
        return topic.hasForgotten()
                && append.producer() != Append.NO_PRODUCER
                && append.digest() != Append.NO_DIGEST
                && append.transaction() == null
                && PushedOut.isRecent(topic.forgottenThroughSeconds, wallMillis / 1000)
                && indexOf(topic.producers, append.producer()) < 0;
    }

    private static boolean isOldEnoughForARetry(Topic topic, Append append, long wallMillis) {
        long doubtedThroughSeconds = topic.forgottenThroughSeconds + SKEW_SECONDS;
        return append.maxTimestamp() >= 0
                && append.maxTimestamp() / 1000 <= doubtedThroughSeconds
                && ProducerIds.issuedAtMillis(append.producer(), wallMillis) / 1000 <= doubtedThroughSeconds;
    }

    private static PushedOut.Verdict judgeByTraces(Topic topic, Append append, long wallMillis) {
        PushedOut pushedOut = topic.rare.pushedOut();
        return pushedOut == null ? PushedOut.Verdict.NEW : pushedOut.judge(append, wallMillis);
    }

    /** Says whether it forgot any. */
    static boolean forgetIdle(Topic topic, long wallMillis, long nowNanos) {
        ProducerState[] producers = topic.producers;
        int before = producers.length;
        int kept = 0;
        List<ProducerState> early = before >= CROWD ? new ArrayList<>() : List.of();
        for (ProducerState producer : producers) {
            if (producer.hasExpired(wallMillis / 1000, nowNanos, before >= CROWD)
                    && topic.openTransactionOf(producer.id) == null) {
                topic.forgottenThroughSeconds = Math.max(topic.forgottenThroughSeconds, producer.lastWriteSeconds());
                // Cleave's own client, which has no digests, marks its late retries.
                if (before >= CROWD
                        && producer.hasDigests()
                        && PushedOut.isRecent(producer.lastWriteSeconds(), wallMillis / 1000)) {
                    early.add(producer);
                }
            } else {
                producers[kept++] = producer;
            }
        }
        if (kept < before) {
            topic.producers = kept == 0 ? NONE : Arrays.copyOf(producers, kept);
        }
        return renewTraces(topic, early, wallMillis / 1000) || kept < before;
    }

    /** Says whether any have expired. */
    private static boolean renewTraces(Topic topic, List<ProducerState> forgottenEarly, long wallSeconds) {
        if (topic.rare.pushedOut() == null && forgottenEarly.isEmpty()) {
            return false;
        }
        PushedOut pushedOut = Objects.requireNonNullElseGet(topic.rare.pushedOut(), PushedOut::new);
        boolean haveExpired = pushedOut.expire(wallSeconds);
        if (!forgottenEarly.isEmpty()) {
            pushedOut.add(forgottenEarly);
        }
        topic.rare = topic.rare.withPushedOut(pushedOut.isEmpty() ? null : pushedOut);
        return haveExpired;
    }

    /** Whoever may have written at these offsets has each further batch refused, until it begins anew in a later epoch. */
    static void endEpochsOfWriters(Topic topic, long from, long to) {
        for (int i = 0; i < topic.producers.length; i++) {
            if (topic.producers[i].mayHaveWrittenIn(from, to)) {
                topic.producers[i] = topic.producers[i].inNextEpoch();
            }
        }
    }

    /** As {@link Arrays#binarySearch}. */
    static int indexOf(ProducerState[] producers, long id) {
        int low = 0;
        int high = producers.length - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            if (producers[middle].id == id) {
                return middle;
            } else if (producers[middle].id < id) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return -low - 1;
    }

    /** The state of the record's producer, which is made anew if the producer or its epoch is. */
    static ProducerState writerOf(Topic topic, AppendRecord record) {
        ProducerState[] producers = topic.producers;
        int slot = indexOf(producers, record.producer());
        if (slot >= 0 && producers[slot].epoch == record.producerEpoch()) {
            return producers[slot];
        }
        if (slot >= 0) {
            producers[slot] = producers[slot].inEpochOf(record);
            return producers[slot];
        }
        slot = -slot - 1;
        producers = Arrays.copyOf(producers, producers.length + 1);
        System.arraycopy(producers, slot, producers, slot + 1, producers.length - 1 - slot);
        topic.producers = producers;
        producers[slot] = new ProducerState(record.producer(), record.producerEpoch());
        return producers[slot];
    }

    /**
     * Cleave's client marks a late retry of a first batch, and only its age tells a stock client's from a newcomer's.
     * A newcomer with old timestamps is refused too, and gets in by raising its epoch, as clients do after this refusal.
     * A stock client's later batch that is too young to be a retry merely lacks its first, and so may resume.
     */
    private static boolean mayBeFromForgottenProducer(Topic topic, Append append) {
        // Nobody with an open transaction is forgotten, and a batch of one that has ended gets no grant.
        if (!topic.hasForgotten() || (append.transaction() != null && append.sequence() == 0)) {
            return false;
        }
        boolean old = append.maxTimestamp() / 1000 <= topic.forgottenThroughSeconds + SKEW_SECONDS;
        if (append.sequence() > 0 && append.digest() != Append.NO_DIGEST) {
            return old;
        }
        if (ConditionalFirst.isOne(append.sequence())) {
            return !ConditionalFirst.holdsForStranger(append.sequence());
        }
        return append.sequence() != 0 || (old && append.producerEpoch() == 0);
    }
}
