package io.cleave.client.internal.append;

import io.cleave.client.AppendException.Fate;
import io.cleave.client.Attempt;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.ConditionalFirst;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One partition's unanswered appends: their order, their sequence numbers, and which batch may be sent next. */
final class PartitionQueue {
    /** Nodes remember the offsets of this many batches, so only the window's first so many are sent, and any of them can be repeated. */
    static final int WINDOW = 5;

    private static final long BEHIND_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    final PartitionRef partition;
    final long hash;
    private final ProducerPositions positions;
    private final Consumer<PendingAppend> finished;
    private final List<Batch> window = new ArrayList<>(2);
    private @Nullable PendingAppend firstWaiting;
    private @Nullable PendingAppend lastWaiting;
    private long waitingBytes;
    private ProducerPosition next;

    /** Lowered while the topic refuses batches for their size, since it may have a limit of its own. */
    private int batchLimitBytes = Batch.MAX_BYTES;

    /** The numbering can't go on. Nothing is sent until every attempt has ended, and then it starts afresh. */
    private boolean broken;

    /** It is broken by a refusal which shows that none of the window is stored, whatever answers went missing. */
    private boolean noneStored;

    /** Why the node has told it to wait, in the node's words, until an answer says something else. */
    private @Nullable String obstacle;

    // Where the Appender keeps the queue.
    int node;
    boolean inQuietLane;

    @Nullable
    Outbox outbox;

    boolean resting;
    int retries;

    /** @param finished told of each append just before its future completes */
    PartitionQueue(PartitionRef partition, ProducerPositions positions, Consumer<PendingAppend> finished) {
        this.partition = partition;
        this.hash = partition.hash();
        this.positions = positions;
        this.finished = finished;
        this.next = positions.resume(hash);
    }

    void add(PendingAppend append) {
        if (lastWaiting == null) {
            firstWaiting = append;
        } else {
            lastWaiting.next = append;
        }
        lastWaiting = append;
        waitingBytes += append.size();
    }

    List<Batch> window() {
        return window;
    }

    boolean isIdle() {
        return window.isEmpty() && firstWaiting == null;
    }

    /** Hands the position back, once the queue is idle. */
    void retire() {
        positions.remember(hash, next);
    }

    boolean hasFullBatchWaiting() {
        return waitingBytes >= Batch.FULL_BYTES;
    }

    boolean canSend() {
        return !resting && placeToSend() >= 0;
    }

    /** Begins an attempt at the next batch. Only if {@link #canSend}. */
    Batch send(InFlightRequest flight, long wallMillis) {
        int place = placeToSend();
        if (place == window.size()) {
            window.add(cut(flight.sentAtNanos(), wallMillis));
        }
        Batch batch = window.get(place);
        batch.flight = flight;
        batch.sentAsFirst = place == 0;
        batch.noteTime(flight.sentAtNanos(), wallMillis);
        return batch;
    }

    /** The place in the window of the batch to send, which is its end for a new batch, or -1. */
    private int placeToSend() {
        if (broken) {
            return -1;
        }
        long newestFlight = -1;
        for (int i = 0; i < Math.min(window.size(), WINDOW); i++) {
            Batch batch = window.get(i);
            if (batch.flight != null) {
                if (batch.flight.number() < newestFlight) {
                    // It is ahead of its predecessor's retry, so it will be refused, and so would whatever followed it.
                    return -1;
                }
                newestFlight = batch.flight.number();
            } else if (!batch.isStored()) {
                return i;
            }
        }
        return firstWaiting != null && window.size() < WINDOW && !next.isExhausted() ? window.size() : -1;
    }

    private Batch cut(long nowNanos, long wallMillis) {
        boolean isBehind = firstWaiting != null && nowNanos - firstWaiting.acceptedAtNanos > BEHIND_NANOS;
        int limit = isBehind ? batchLimitBytes : Math.min(batchLimitBytes, Batch.FULL_BYTES);
        Batch batch = new Batch(this, next, wallMillis);
        while (firstWaiting != null && batch.offer(firstWaiting, limit)) {
            removeFirstWaiting(firstWaiting);
        }
        next = next.after(batch.appends.size());
        return batch;
    }

    private void removeFirstWaiting(PendingAppend first) {
        firstWaiting = first.next;
        first.next = null;
        waitingBytes -= first.size();
        if (firstWaiting == null) {
            lastWaiting = null;
        }
    }

    /** Records how an attempt ended. Call {@link #settle} after it. */
    void attemptEnded(Batch batch, Errors error, long offset) {
        AppendVerdict verdict = AppendVerdict.of(error);
        batch.flight = null;
        batch.doubted |= verdict.result() == Attempt.Result.UNKNOWN;
        if (verdict != AppendVerdict.UNKNOWN) {
            obstacle = verdict.mayLastLong() ? batch.refusal : null;
        }
        switch (verdict) {
            case STORED -> batch.offset = offset;
            // With nothing missing before it, the node must have forgotten us: the topic was deleted.
            case OUT_OF_SEQUENCE -> broken |= batch.sentAsFirst;
            case FORGOTTEN -> {
                broken |= batch.sentAsFirst;
                noneStored |= batch.sentAsFirst && batch.needsAKnownProducer();
            }
            case TOO_LARGE -> refusedForSize(batch, Objects.requireNonNullElse(batch.refusal, error.message()));
            case REJECTED, UNTRACEABLE -> giveUp(batch, Objects.requireNonNullElse(batch.refusal, error.message()));
            case WRONG_NODE, WRONG_CONNECTION, TOO_MANY_PRODUCERS, DISK_FULL, UNKNOWN -> {}
        }
    }

    private void refusedForSize(Batch batch, String reason) {
        if (batch.appends.size() > 1) {
            if (batch.sentAsFirst) {
                // The refusals of those behind it would halve the limit several times for one mistake.
                batchLimitBytes = Math.min(batchLimitBytes, batch.maxBytes() / 2);
            }
            List<Batch> rest = window.subList(window.indexOf(batch), window.size());
            List<Batch> parts = rest.stream().flatMap(this::cutIfTooLarge).toList();
            rest.clear();
            window.addAll(parts);
        } else if (batch.sentAsFirst || !isBehindDoubtedBatch(batch)) {
            batch.isTooLarge = true;
            // It may have been the only record that was too large.
            batchLimitBytes = Batch.MAX_BYTES;
            giveUp(batch, reason);
        }
    }

    /** Then the numbering must go on until that one's fate is known. */
    private boolean isBehindDoubtedBatch(Batch batch) {
        return window.subList(0, window.indexOf(batch)).stream()
                .anyMatch(earlier -> !earlier.isStored() && (earlier.doubted || earlier.flight != null));
    }

    private Stream<Batch> cutIfTooLarge(Batch batch) {
        boolean isWaiting = batch.flight == null && !batch.isStored() && batch.failure == null;
        return isWaiting && batch.maxBytes() > batchLimitBytes
                ? batch.cutInto(batchLimitBytes).stream()
                : Stream.of(batch);
    }

    boolean hasAttemptUnderWay() {
        // No lambda, since a cutover is the first to come here, and appends would wait while it was linked.
        for (Batch batch : window) {
            if (batch.flight != null) {
                return true;
            }
        }
        return false;
    }

    boolean hasAppendFromBefore(long nanos) {
        PendingAppend oldest =
                window.isEmpty() ? firstWaiting : window.get(0).appends.get(0);
        return oldest != null && oldest.acceptedAtNanos < nanos;
    }

    /** Fails the appends accepted before {@code nanos}, and any that share a batch with them. None may be in flight. */
    void giveUpBefore(long nanos, String cause) {
        String reason = obstacle == null ? cause : cause + ", because " + obstacle;
        for (Batch batch : window) {
            if (!batch.isStored() && batch.appends.get(0).acceptedAtNanos < nanos) {
                giveUp(batch, reason);
            }
        }
        settle();
        while (firstWaiting != null && firstWaiting.acceptedAtNanos < nanos) {
            PendingAppend append = firstWaiting;
            removeFirstWaiting(append);
            finished.accept(append);
            append.fail(Fate.NOT_STORED, reason);
        }
    }

    private void giveUp(Batch batch, String reason) {
        batch.failure = reason;
        broken = true;
    }

    /** Completes the futures whose turn has come, and mends the numbering if it is time. */
    void settle() {
        while (!window.isEmpty() && window.get(0).isStored()) {
            complete(window.remove(0));
        }
        boolean mustRestart = broken ? !hasAttemptUnderWay() : window.isEmpty() && next.isExhausted();
        if (mustRestart) {
            restart();
        }
    }

    /**
     * Under new numbers a node couldn't spot a repeat, so only batches that are surely not stored are sent again. Doubted ones behind
     * a record that is too large go too, on the condition that the old numbering has stopped at that record.
     */
    private void restart() {
        broken = false;
        next = positions.restart(next);
        ProducerPosition stop = stopAtRecordThatIsTooLarge();
        boolean mayBeStored = !noneStored;
        for (Iterator<Batch> batches = window.iterator(); batches.hasNext(); ) {
            Batch batch = batches.next();
            // Nothing is ever stored behind a batch whose every attempt was refused.
            mayBeStored &= batch.doubted || batch.isStored();
            batch.doubted &= mayBeStored;
            if (batch.isStored() || (batch.doubted && stop == null) || batch.failure != null) {
                batches.remove();
                complete(batch);
            }
        }
        noneStored = false;
        for (Batch batch : window) {
            batch.position = next;
            batch.onlyIfStoppedAt = batch.doubted && next.sequence() == 0 ? stop : null;
            next = next.after(batch.appends.size());
        }
    }

    /** Where the oldest batch stands, if it is such a record and the next numbering can name that place. */
    private @Nullable ProducerPosition stopAtRecordThatIsTooLarge() {
        if (window.isEmpty() || !window.get(0).isTooLarge || window.stream().anyMatch(Batch::isStored)) {
            return null;
        }
        ProducerPosition stop = Objects.requireNonNullElse(window.get(0).onlyIfStoppedAt, window.get(0).position);
        boolean canBeNamed =
                stop.producer() == next.producer() && next.epoch() - stop.epoch() <= ConditionalFirst.MAX_EPOCHS_BACK;
        return canBeNamed ? stop : null;
    }

    private void complete(Batch batch) {
        for (int i = 0; i < batch.appends.size(); i++) {
            PendingAppend append = batch.appends.get(i);
            finished.accept(append);
            if (batch.isStored()) {
                append.offset.complete(batch.offset + i);
            } else {
                append.fail(
                        batch.doubted ? Fate.UNKNOWN : Fate.NOT_STORED,
                        Objects.requireNonNullElse(
                                batch.failure,
                                "while its answer was missing, an earlier append failed, or the topic was deleted or forgot this writer"));
            }
        }
    }
}
