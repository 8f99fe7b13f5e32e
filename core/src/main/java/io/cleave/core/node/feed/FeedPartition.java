package io.cleave.core.node.feed;

import io.cleave.core.node.courier.Courier;
import io.cleave.core.node.courier.InheritedBatches;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.protocol.Carried;
import io.cleave.core.protocol.Fed;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.CarrierCursor;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.Topic;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** One partition of a feed that has work in hand. An offer that rests on older knowledge than its {@link FeedMemory} is refused. */
final class FeedPartition implements InheritedBatches.Heir<List<Fed.Span>> {
    /** The next owner repeats the receipts of so long. */
    private static final long CURSOR_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

    /** For an offer's sender to confirm it whole with its next one, which spares its members their receipts. */
    private static final long RECEIPTS_WAIT_NANOS = Duration.ofMillis(250).toNanos();

    private record Unconfirmed(List<Fed.Span> spans, FeedMemory.Batch batch, long receiptsDueNanos) {}

    private final Topic topic;
    private final FeedSite site;
    private final Courier<Fed.Receipt, Carried.Reply> courier;
    private final InheritedBatches<List<Fed.Span>> inherited;
    private final FeedMemory memory;

    /** The durable offers whose receipts are held back, by their ids. Oldest first. */
    private final Map<Long, Unconfirmed> unconfirmed = new LinkedHashMap<>();

    private CarrierCursor cursor;
    private long cursorDueNanos;

    /** The topic must have a cursor. */
    FeedPartition(Topic topic, FeedSite site, Courier<Fed.Receipt, Carried.Reply> courier) {
        this.topic = topic;
        this.site = site;
        this.courier = courier;
        cursor = Objects.requireNonNull(topic.cursor());
        cursorDueNanos = site.nanos() + CURSOR_INTERVAL_NANOS;
        memory = new FeedMemory(cursor.deliveredTo());
        inherited = new InheritedBatches<>(topic, cursor.deliveredTo(), site.state(), site.environment(), this);
    }

    /** For an offer of its cursor's loss version. */
    Carried.Reply judge(Fed.Offer offer, LocalPartition local) {
        if (!inherited.areRead()) {
            return FeedSite.ASK_AGAIN;
        }
        Unconfirmed confirmed = unconfirmed.remove(offer.confirms());
        if (confirmed != null) {
            confirmed.batch.confirm(confirmed.spans.size());
        }
        long receiptedTo = memory.receiptedTo();
        if (offer.receiptedTo() < memory.rememberedFrom()) {
            offer.spans().stream().findFirst().ifPresent(first -> memory.refusedAsTooOld(first, site.nanos()));
            return new Carried.Reply(Outcome.NEEDS_TICKET, receiptedTo);
        }
        for (Fed.Span span : offer.spans()) {
            if (memory.hasAnyOf(span)) {
                // The member has moved, or an answer was lost. Only a receipt lets it go on.
                sendReceiptsDueBy(Long.MAX_VALUE);
                return new Carried.Reply(Outcome.OLD_DUPLICATE, receiptedTo);
            }
        }
        site.handler()
                .add(Append.copied(topic.ref(), offer.records(), offer.maxTimestamp(), offer.batch()), topic, local);
        remember(topic.end(), offer.spans(), offer.id());
        return new Carried.Reply(Outcome.OK, receiptedTo);
    }

    @Override
    public List<Fed.Span> parse(StoredBatch batch) {
        Map<PartitionRef, Fed.Span> spans = new LinkedHashMap<>();
        site.environment()
                .batches()
                .origins(
                        batch,
                        (member, offset) ->
                                spans.put(member, new Fed.Span(member.hash(), member.life(), 0, offset + 1)));
        return List.copyOf(spans.values());
    }

    @Override
    public long heapBytes(List<Fed.Span> spans) {
        return 2L * spans.size() * FeedMemory.HEAP_BYTES_PER_ENTRY;
    }

    long heapBytes() {
        return memory.heapBytes();
    }

    String name() {
        return topic.name();
    }

    @Override
    public void take(long offset, long end, List<Fed.Span> spans) {
        remember(end, spans, Fed.Offer.NONE);
    }

    @Override
    public void doWithout(long offset, long end, String fate) {
        site.environment()
                .events()
                .accept(
                        "offsets %d to %d of the feed %s %s, and their members may lack receipts. A member that still has those records may repeat them"
                                .formatted(offset, end - 1, topic.ref().label(), fate));
        remember(end, List.of(), Fed.Offer.NONE);
    }

    Optional<String> trouble(long nowNanos) {
        return inherited.trouble(nowNanos);
    }

    /** Whether this has been left behind by a move, a deletion or a loss. */
    boolean isVoid() {
        return site.state().served(topic.hash()) != topic || !cursor.equals(topic.cursor());
    }

    boolean isIdle() {
        return memory.rememberedFrom() == topic.end() && cursor.deliveredTo() == topic.end();
    }

    /** Returns when to be called again. Without room in the heap, it reads back no more. */
    long step(long nowNanos, boolean hasRoom) {
        long receiptsDueNanos = sendReceiptsDueBy(hasRoom ? nowNanos : Long.MAX_VALUE);
        memory.step(nowNanos, hasRoom);
        if (hasCursorToStore() && nowNanos >= cursorDueNanos) {
            cursorDueNanos = nowNanos + CURSOR_INTERVAL_NANOS;
            cursor = new CarrierCursor(0, cursor.lossVersion(), memory.receiptedTo());
            topic.moveCursor(cursor);
            site.store().replaceWith(topic);
        }
        // Heartbeats wake the node often enough for forgetting.
        return Math.min(
                hasRoom ? inherited.step(nowNanos) : Long.MAX_VALUE,
                Math.min(receiptsDueNanos, hasCursorToStore() ? cursorDueNanos : Long.MAX_VALUE));
    }

    private boolean hasCursorToStore() {
        return cursor.deliveredTo() < memory.receiptedTo() && !site.state().log.isOutOfSpace();
    }

    private void remember(long end, List<Fed.Span> spans, long offer) {
        FeedMemory.Batch batch = memory.add(end, spans);
        site.state().log.afterDurable(() -> {
            Unconfirmed durable = new Unconfirmed(spans, batch, site.nanos() + RECEIPTS_WAIT_NANOS);
            if (offer == Fed.Offer.NONE || unconfirmed.putIfAbsent(offer, durable) != null) {
                sendReceipts(durable);
            }
        });
    }

    /** Returns when the next are due. */
    private long sendReceiptsDueBy(long nanos) {
        for (Iterator<Unconfirmed> oldest = unconfirmed.values().iterator(); oldest.hasNext(); ) {
            Unconfirmed offer = oldest.next();
            if (offer.receiptsDueNanos > nanos) {
                return offer.receiptsDueNanos;
            }
            oldest.remove();
            sendReceipts(offer);
        }
        return Long.MAX_VALUE;
    }

    private void sendReceipts(Unconfirmed offer) {
        long feedLife = topic.ref().life();
        offer.spans.forEach(span -> courier.add(new Confirmation(
                new Fed.Receipt(span.hash(), span.life(), feedLife, cursor.lossVersion(), span.to()), offer.batch)));
    }

    /** A receipt is true whoever sends it, so it goes on after a move. */
    private record Confirmation(Fed.Receipt errand, FeedMemory.Batch batch)
            implements Courier.Trip<Fed.Receipt, Carried.Reply> {
        @Override
        public boolean accepts(Carried.Reply reply) {
            batch.confirm(1);
            return true;
        }
    }
}
