package io.cleave.core.topic;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rules for a topic's producers: which batch is next, which is a retry, and who may be forgotten. Their state stays in
 * the {@link Topic}, since an object of its own would cost each topic memory and each append a cache miss.
 */
final class TopicProducers {
    /** How far a client's clock may be ahead of a node's. */
    static final long SKEW_SECONDS = 60;

    /** From here on silent producers are forgotten sooner, so that there is room before newcomers need it. */
    private static final int CROWD = 5000;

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
        ProducerState known = topic.producers.find(append.producer());
        if (known == null && !append.resumes() && mayBeFromForgottenProducer(topic, append)) {
            return Appended.without(Outcome.UNKNOWN_PRODUCER);
        }
        if (known == null || known.epoch < append.producerEpoch()) {
            if (ConditionalFirst.isOne(append.sequence())) {
                boolean holds = known == null
                        ? ConditionalFirst.holdsForStranger(append.sequence())
                        : known.meetsConditionOf(append);
                return holds ? null : Appended.without(Outcome.OUT_OF_SEQUENCE);
            }
            if (known != null && append.isFirst() && append.transaction() == null) {
                int original = known.possibleOriginalOf(append);
                if (original != 0 && watchOf(topic).refuses(append, original)) {
                    return Appended.UNPROVABLE_RETRY;
                }
            }
            // Otherwise a refused first batch could be overtaken by the one behind it.
            Outcome refusal = known == null ? Outcome.FIRST_BATCH_MISSING : Outcome.OUT_OF_SEQUENCE;
            return append.isFirst() || (known == null && append.resumes()) ? null : Appended.without(refusal);
        }
        return known.epoch > append.producerEpoch()
                ? Appended.without(Outcome.STALE_PRODUCER)
                : known.answerWithoutStoring(append);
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
                && topic.producers.find(append.producer()) == null;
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
        long wallSeconds = wallMillis / 1000;
        boolean isCrowded = topic.producers.size() >= CROWD;
        List<ProducerState> early = new ArrayList<>();
        List<ProducerState> expired = takeExpired(topic, wallSeconds, nowNanos, isCrowded);
        for (ProducerState producer : expired) {
            topic.forgottenThroughSeconds = Math.max(topic.forgottenThroughSeconds, producer.lastWriteSeconds());
            // Cleave's own client, which has no digests, marks its late retries.
            if (isCrowded && producer.hasDigests() && !producer.isOld(wallSeconds)) {
                early.add(producer);
            }
        }
        return renewTraces(topic, early, wallSeconds) || !expired.isEmpty();
    }

    private static List<ProducerState> takeExpired(Topic topic, long wallSeconds, long nowNanos, boolean isCrowded) {
        Producers producers = topic.producers;
        boolean mayHaveOld = producers.size() > 0
                && !(PushedOut.isRecent(producers.earliestWrite(), wallSeconds)
                        && PushedOut.isRecent(producers.latestWrite(), wallSeconds));
        if (!isCrowded && !mayHaveOld && topic.watch == null) {
            return List.of();
        }
        ProducerWatch watch = watchOf(topic);
        if (watch.extendsLastSearch(topic.end, wallSeconds, nowNanos, isCrowded)) {
            return List.of();
        }
        List<ProducerState> all = producers.all();
        List<ProducerState> expired = watch.search(
                all, topic.end, wallSeconds, nowNanos, isCrowded, each -> topic.openTransactionOf(each.id) != null);
        // A crowd's earliest write may have been followed by another of the same producer.
        if (!expired.isEmpty() || (mayHaveOld && watch.isEmpty())) {
            Set<ProducerState> gone = new HashSet<>(expired);
            topic.producers = Producers.of(
                    all.stream().filter(each -> !gone.contains(each)).toList());
        }
        topic.watch = watch.isEmpty() ? null : watch;
        return expired;
    }

    private static ProducerWatch watchOf(Topic topic) {
        if (topic.watch == null) {
            topic.watch = new ProducerWatch();
        }
        return topic.watch;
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
        topic.producers = Producers.of(topic.producers.all().stream()
                .map(each -> each.mayHaveWrittenIn(from, to) ? each.inNextEpoch() : each)
                .toList());
        topic.watch = null;
    }

    /** @param batchStampedBy no record of the batch is stamped later */
    static void noteWrite(Topic topic, AppendRecord record, long batchStampedBy, long wallSeconds) {
        ProducerState writer = topic.producers.find(record.producer());
        if (writer == null) {
            writer = new ProducerState(record.producer(), record.producerEpoch());
        } else if (writer.epoch != record.producerEpoch()) {
            writer = writer.inEpochOf(record);
        }
        writer.wrote(record, batchStampedBy, wallSeconds);
        topic.producers = topic.producers.with(writer);
        if (topic.watch != null) {
            topic.watch.wrote(writer.id);
        }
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
