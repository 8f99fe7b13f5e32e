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
import java.util.Queue;

/**
 * Takes one carrier partition's durable batches to their members, in order. It needs no ownership, so a source finishes
 * what it has begun while the next owner repeats it.
 */
final class Deliveries {
    private static final int FULL_ERRAND_BYTES = 1 << 20;

    private static final class Batch {
        final long end;
        final long heapBytes;
        int unconfirmed;

        Batch(long end, KeyedParts parts) {
            this.end = end;
            heapBytes = parts.heapBytes();
            unconfirmed = parts.parts().size();
        }
    }

    private record Queued(Carried.Piece piece, Batch batch) {}

    final long stream;
    private final Courier<Carried.Errand, Carried.Reply> courier;
    private final Queue<Batch> batches = new ArrayDeque<>();

    /** By member. The first of each one's pieces are on their way. */
    private final Map<PartitionRef, Queue<Queued>> unconfirmed = new HashMap<>();

    private long addedTo;
    private long deliveredTo;
    private long heapBytes;

    Deliveries(CarrierCursor cursor, Courier<Carried.Errand, Carried.Reply> courier) {
        this.courier = courier;
        stream = cursor.stream();
        addedTo = cursor.deliveredTo();
        deliveredTo = addedTo;
    }

    long deliveredTo() {
        return deliveredTo;
    }

    long heapBytes() {
        return heapBytes;
    }

    void add(long offset, long end, KeyedParts parts) {
        Invariant.check(offset == addedTo, "a carrier's batches are delivered out of order");
        addedTo = end;
        Batch batch = new Batch(end, parts);
        batches.add(batch);
        heapBytes += batch.heapBytes;
        for (KeyedParts.Part part : parts.parts()) {
            Queue<Queued> queue = unconfirmed.computeIfAbsent(part.member(), absent -> new ArrayDeque<>(1));
            queue.add(new Queued(new Carried.Piece(offset, part.records(), part.maxTimestamp(), part.batch()), batch));
            if (queue.size() == 1) {
                send(part.member(), queue);
            }
        }
        advance();
    }

    private void send(PartitionRef member, Queue<Queued> queue) {
        List<Carried.Piece> pieces = new ArrayList<>(1);
        int bytes = 0;
        for (Iterator<Queued> each = queue.iterator(); each.hasNext() && bytes < FULL_ERRAND_BYTES; ) {
            Carried.Piece piece = each.next().piece;
            pieces.add(piece);
            bytes += piece.batch().length;
        }
        Carried.Errand errand = new Carried.Errand(member.topic(), member.hash(), stream, bytes, 0, 0, pieces);
        courier.add(new Courier.Trip<>() {
            @Override
            public Carried.Errand errand() {
                return errand;
            }

            @Override
            public boolean accepts(Carried.Reply reply) {
                if (reply.outcome() == Outcome.OK) {
                    confirmed(member, queue, pieces.size());
                }
                return reply.outcome() == Outcome.OK;
            }
        });
    }

    private void confirmed(PartitionRef member, Queue<Queued> queue, int pieces) {
        for (int i = 0; i < pieces; i++) {
            queue.remove().batch.unconfirmed--;
        }
        if (queue.isEmpty()) {
            unconfirmed.remove(member);
        } else {
            send(member, queue);
        }
        advance();
    }

    private void advance() {
        while (!batches.isEmpty() && batches.element().unconfirmed == 0) {
            Batch batch = batches.remove();
            deliveredTo = batch.end;
            heapBytes -= batch.heapBytes;
        }
    }
}
