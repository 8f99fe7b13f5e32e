package io.cleave.core.node.carry;

import io.cleave.core.Invariant;
import io.cleave.core.node.courier.Courier;
import io.cleave.core.protocol.Carried;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.CarrierCursor;
import io.cleave.core.topic.KeyedParts;
import io.cleave.core.topic.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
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

    private final CarrierCursor stream;
    private final Courier<Carried.Errand, Carried.Reply> courier;
    private final Holdup holdup;
    private final Runnable whenCrowded;
    private final Queue<Batch> batches = new ArrayDeque<>();

    /** By member. The first of each one's pieces are on their way. */
    private final Map<PartitionRef, Queue<Queued>> unconfirmed = new HashMap<>();

    /** Errands of earlier rounds are void. */
    private int round;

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

    private void voidErrands() {
        round++;
        unconfirmed.clear();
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
            Queue<Queued> queue = unconfirmed.computeIfAbsent(part.member(), absent -> new ArrayDeque<>(1));
            queue.add(new Queued(new Carried.Piece(offset, part.records(), part.maxTimestamp(), part.batch()), batch));
            if (queue.size() == 1) {
                send(part.member(), queue);
            }
        }
    }

    private void send(PartitionRef member, Queue<Queued> queue) {
        List<Carried.Piece> pieces = new ArrayList<>(1);
        int bytes = 0;
        for (Iterator<Queued> each = queue.iterator(); each.hasNext() && bytes < FULL_ERRAND_BYTES; ) {
            Carried.Piece piece = each.next().piece;
            pieces.add(piece);
            bytes += piece.batch().length;
        }
        Carried.Errand errand = errandFor(member, bytes, 0, 0, pieces);
        int sentIn = round;
        courier.add(new Courier.Trip<>() {
            @Override
            public Carried.Errand errand() {
                return errand;
            }

            @Override
            public boolean isWanted() {
                return sentIn == round && !isStopped;
            }

            @Override
            public void isRepeated() {
                holdup.mustRepeat(errand);
            }

            @Override
            public boolean accepts(Carried.Reply reply) {
                if (reply.outcome() != Outcome.OK || reply.equals(Carried.Reply.TAKEN_BUT_CROWDED)) {
                    whenCrowded.run();
                }
                boolean isFinal = reply.outcome() == Outcome.OK || reply.outcome() == Outcome.NO_SUCH_TOPIC;
                if (isFinal && isWanted()) {
                    answered(member, queue, pieces.size(), reply.outcome() == Outcome.OK);
                }
                return isFinal;
            }
        });
    }

    private void answered(PartitionRef member, Queue<Queued> queue, int pieces, boolean areTaken) {
        for (int i = 0; i < pieces; i++) {
            Batch batch = queue.remove().batch;
            batch.unconfirmed--;
            batch.obstacle = areTaken ? batch.obstacle : "their member " + member.topic() + " has been lost";
        }
        if (queue.isEmpty()) {
            unconfirmed.remove(member);
        } else {
            send(member, queue);
        }
        advance();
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
}
