package io.cleave.core.node.carry;

import io.cleave.core.Invariant;
import io.cleave.core.node.courier.Courier;
import io.cleave.core.protocol.Carried;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.CarrierCursor;
import io.cleave.core.topic.KeyedParts;
import io.cleave.core.topic.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;

/**
 * Takes one carrier partition's durable batches to their members, in order. It needs no ownership, so a source finishes
 * what it has begun while the next owner repeats it.
 */
final class Deliveries {
    private static final int FULL_ERRAND_BYTES = 1 << 20;

    /** A member that is in nearly every batch would otherwise make each wait for two of its writes. */
    private static final int MAX_ERRANDS_PER_MEMBER = 4;

    private static final class Batch {
        final long end;
        final KeyedParts parts;
        final long heapBytes;
        int unconfirmed;

        /** Why some part will never be in its member, or nothing. */
        String obstacle = "";

        Batch(long end, KeyedParts parts) {
            this.end = end;
            this.parts = parts;
            heapBytes = parts.heapBytes();
        }
    }

    record Undeliverable(long offset, long end, String why) {}

    private record Queued(Carried.Piece piece, Batch batch) {}

    /** One member's unconfirmed pieces. */
    private static final class Backlog {
        final PartitionRef member;
        final Deque<Queued> sent = new ArrayDeque<>(2);
        final Deque<Queued> unsent = new ArrayDeque<>(2);

        /** Oldest first. */
        final Queue<Delivery> underWay = new ArrayDeque<>(2);

        /** Since its last confirmation. It then has one errand at a time. */
        boolean hasBeenRepeated;

        boolean isDue;

        Backlog(PartitionRef member) {
            this.member = member;
        }
    }

    private final CarrierCursor stream;
    private final Courier<Carried.Errand, Carried.Reply> courier;
    private final Holdup holdup;
    private final Runnable whenCrowded;
    private final Queue<Batch> batches = new ArrayDeque<>();

    private final Map<String, Backlog> unconfirmed = new HashMap<>();

    /** Those that may have something to send. */
    private final List<Backlog> due = new ArrayList<>();

    private boolean isStopped;
    private boolean hasGap;
    private long addedTo;
    private long deliveredTo;
    private long heapBytes;

    /** @param whenCrowded runs when a reply shows that its member would refuse the next batch */
    Deliveries(
            CarrierCursor cursor, Courier<Carried.Errand, Carried.Reply> courier, Holdup holdup, Runnable whenCrowded) {
        this.whenCrowded = whenCrowded;
        this.holdup = holdup;
        this.courier = courier;
        stream = cursor;
        addedTo = cursor.deliveredTo();
        deliveredTo = addedTo;
    }

    long deliveredTo() {
        return deliveredTo;
    }

    /**
     * Whether a batch couldn't be read. No later one may then be delivered in this stream: it would raise the marks, and an earlier
     * owner that still has the missing batch would be told that its members have it too.
     */
    boolean hasGap() {
        return hasGap;
    }

    long heapBytes() {
        return heapBytes;
    }

    /** With no pieces it is a question. */
    Carried.Errand errandFor(PartitionRef member, int bytes, long ticket, long mark, List<Carried.Piece> pieces) {
        return new Carried.Errand(
                member.topic(), member.hash(), stream.stream(), stream.lossVersion(), bytes, ticket, mark, pieces);
    }

    void add(long offset, long end, KeyedParts parts) {
        add(offset, new Batch(end, parts));
    }

    void addUndeliverable(long offset, long end, String why) {
        Batch batch = new Batch(end, KeyedParts.refused(Outcome.NO_SUCH_TOPIC));
        batch.obstacle = why;
        hasGap = true;
        add(offset, batch);
    }

    /** The batch at {@link #deliveredTo}, if that can't be delivered. Nothing after it counts until it has been {@linkplain #giveUp given up}. */
    Optional<Undeliverable> undeliverable() {
        Batch first = batches.peek();
        return first == null || first.unconfirmed > 0
                ? Optional.empty()
                : Optional.of(new Undeliverable(deliveredTo, first.end, first.obstacle));
    }

    void giveUp() {
        batches.element().obstacle = "";
        advance();
    }

    /** A member may have lost what it has confirmed. */
    void repeatAll() {
        voidErrands();
        long offset = deliveredTo;
        for (Batch batch : batches) {
            enqueue(offset, batch);
            offset = batch.end;
        }
    }

    /** For good. A batch that is still being read would otherwise raise its members' marks past those that weren't delivered. */
    void stop() {
        isStopped = true;
        voidErrands();
    }

    /** Each member's new pieces go in one errand. */
    void send(int formatLevel) {
        // An earlier build would take an errand that has overtaken another.
        int mostErrands = formatLevel < FormatLevel.EIGHTH ? 1 : MAX_ERRANDS_PER_MEMBER;
        for (Backlog backlog : due) {
            backlog.isDue = false;
            if (!isStopped
                    && !backlog.unsent.isEmpty()
                    && backlog.underWay.size() < (backlog.hasBeenRepeated ? 1 : mostErrands)) {
                courier.add(new Delivery(backlog));
            }
        }
        due.clear();
    }

    private void voidErrands() {
        unconfirmed.values().forEach(backlog -> backlog.underWay.clear());
        unconfirmed.clear();
        due.clear();
    }

    private void add(long offset, Batch batch) {
        Invariant.check(offset == addedTo, "a carrier's batches are delivered out of order");
        addedTo = batch.end;
        batches.add(batch);
        heapBytes += batch.heapBytes;
        enqueue(offset, batch);
        advance();
    }

    private void enqueue(long offset, Batch batch) {
        batch.unconfirmed = batch.parts.parts().size();
        for (KeyedParts.Part part : batch.parts.parts()) {
            Backlog backlog = unconfirmed.computeIfAbsent(part.member().topic(), absent -> new Backlog(part.member()));
            backlog.unsent.add(
                    new Queued(new Carried.Piece(offset, part.records(), part.maxTimestamp(), part.batch()), batch));
            makeDue(backlog);
        }
    }

    private void makeDue(Backlog backlog) {
        if (!backlog.isDue) {
            backlog.isDue = true;
            due.add(backlog);
        }
    }

    private void advance() {
        while (!batches.isEmpty()
                && batches.element().unconfirmed == 0
                && batches.element().obstacle.isEmpty()) {
            Batch batch = batches.remove();
            deliveredTo = batch.end;
            heapBytes -= batch.heapBytes;
        }
    }

    /** A member's next pieces. It takes them only once it has those that were sent before. */
    private final class Delivery implements Courier.Trip<Carried.Errand, Carried.Reply> {
        private final Backlog backlog;
        private final Carried.Errand errand;

        Delivery(Backlog backlog) {
            this.backlog = backlog;
            long leastMark =
                    backlog.sent.isEmpty() ? 0 : backlog.sent.getLast().piece.offset() + 1;
            List<Carried.Piece> pieces = new ArrayList<>(1);
            int bytes = 0;
            while (!backlog.unsent.isEmpty() && bytes < FULL_ERRAND_BYTES) {
                Queued next = backlog.unsent.remove();
                backlog.sent.add(next);
                pieces.add(next.piece);
                bytes += next.piece.batch().length;
            }
            errand = errandFor(backlog.member, bytes, 0, leastMark, pieces);
            backlog.underWay.add(this);
        }

        @Override
        public Carried.Errand errand() {
            return errand;
        }

        @Override
        public boolean isWanted() {
            return backlog.underWay.contains(this);
        }

        /** The oldest is repeated alone, since the others could overtake it again and again. */
        @Override
        public void isRepeated() {
            holdup.mustRepeat(errand);
            backlog.hasBeenRepeated = true;
            Delivery oldest = backlog.underWay.element();
            backlog.underWay.clear();
            backlog.underWay.add(oldest);
            while (backlog.sent.getLast().piece.offset() > oldest.lastOffset()) {
                backlog.unsent.addFirst(backlog.sent.removeLast());
            }
        }

        @Override
        public boolean accepts(Carried.Reply reply) {
            if (reply.outcome() != Outcome.OK || reply.equals(Carried.Reply.TAKEN_BUT_CROWDED)) {
                whenCrowded.run();
            }
            boolean isFinal = reply.outcome() == Outcome.OK || reply.outcome() == Outcome.NO_SUCH_TOPIC;
            if (isFinal && isWanted()) {
                confirm(reply.outcome() == Outcome.OK);
            }
            return isFinal;
        }

        /** The answer holds for all earlier pieces too. */
        private void confirm(boolean areTaken) {
            while (isWanted()) {
                backlog.underWay.remove();
            }
            while (!backlog.sent.isEmpty() && backlog.sent.element().piece.offset() <= lastOffset()) {
                Batch batch = backlog.sent.remove().batch;
                batch.unconfirmed--;
                batch.obstacle = areTaken ? batch.obstacle : "their member " + errand.member() + " has been lost";
            }
            backlog.hasBeenRepeated = false;
            if (!backlog.unsent.isEmpty()) {
                makeDue(backlog);
            } else if (backlog.sent.isEmpty()) {
                unconfirmed.remove(errand.member());
            }
            advance();
        }

        private long lastOffset() {
            return errand.pieces().get(errand.pieces().size() - 1).offset();
        }
    }
}
