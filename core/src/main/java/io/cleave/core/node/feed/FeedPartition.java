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
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;

/**
 * One partition of a feed that has work in hand. It remembers how far each member has got until that member has durably
 * confirmed a receipt, and for a while after. An offer that rests on older knowledge than it remembers is refused.
 */
final class FeedPartition implements InheritedBatches.Heir<List<Fed.Span>> {
    /** An offer that has been on its way for longer costs another round trip. */
    private static final long MEMORY_NANOS = Duration.ofMillis(500).toNanos();

    /** The next owner repeats the receipts of so long. */
    private static final long CURSOR_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

    private static final int HEAP_BYTES_PER_SPAN = 200;

    private record Member(long hash, long life) {
        Member(Fed.Span span) {
            this(span.hash(), span.life());
        }
    }

    private static final class Batch {
        final long end;
        final List<Fed.Span> spans;
        int unconfirmed;
        long forgetAtNanos;

        Batch(long end, List<Fed.Span> spans) {
            this.end = end;
            this.spans = spans;
            unconfirmed = spans.size();
        }
    }

    private final Topic topic;
    private final FeedSite site;
    private final Courier<Fed.Receipt, Carried.Reply> courier;
    private final InheritedBatches<List<Fed.Span>> inherited;
    private final Queue<Batch> unreceipted = new ArrayDeque<>();
    private final Queue<Batch> receipted = new ArrayDeque<>();

    /** For the members in the batches of those two queues. */
    private final Map<Member, Long> fedTo = new HashMap<>();

    private CarrierCursor cursor;
    private long cursorDueNanos;
    private long rememberedFrom;
    private long receiptedTo;
    private long heapBytes;

    /** The topic must have a cursor. */
    FeedPartition(Topic topic, FeedSite site, Courier<Fed.Receipt, Carried.Reply> courier) {
        this.topic = topic;
        this.site = site;
        this.courier = courier;
        cursor = Objects.requireNonNull(topic.cursor());
        cursorDueNanos = site.nanos() + CURSOR_INTERVAL_NANOS;
        rememberedFrom = cursor.deliveredTo();
        receiptedTo = rememberedFrom;
        inherited = new InheritedBatches<>(topic, receiptedTo, site.state(), site.environment(), this);
    }

    /** For an offer of its cursor's loss version. */
    Carried.Reply judge(Fed.Offer offer, LocalPartition local) {
        if (!inherited.areRead()) {
            return FeedSite.ASK_AGAIN;
        }
        if (offer.receiptedTo() < rememberedFrom) {
            return new Carried.Reply(Outcome.NEEDS_TICKET, receiptedTo);
        }
        for (Fed.Span span : offer.spans()) {
            if (span.from() < fedTo.getOrDefault(new Member(span), 0L)) {
                return new Carried.Reply(Outcome.OLD_DUPLICATE, receiptedTo);
            }
        }
        site.handler()
                .add(Append.copied(topic.ref(), offer.records(), offer.maxTimestamp(), offer.batch()), topic, local);
        remember(topic.end(), offer.spans());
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
        return (long) spans.size() * HEAP_BYTES_PER_SPAN;
    }

    long heapBytes() {
        return heapBytes;
    }

    @Override
    public void take(long offset, long end, List<Fed.Span> spans) {
        remember(end, spans);
    }

    @Override
    public void doWithout(long offset, long end, String fate) {
        site.environment()
                .events()
                .accept(
                        "offsets %d to %d of the feed %s %s, and their members may lack receipts. A member that still has those records may repeat them"
                                .formatted(offset, end - 1, topic.ref().label(), fate));
        remember(end, List.of());
    }

    Optional<String> trouble(long nowNanos) {
        return inherited.trouble(nowNanos);
    }

    /** Whether this has been left behind by a move, a deletion or a loss. */
    boolean isVoid() {
        return site.state().served(topic.hash()) != topic || !cursor.equals(topic.cursor());
    }

    boolean isIdle() {
        return rememberedFrom == topic.end() && cursor.deliveredTo() == topic.end();
    }

    /** Returns when to be called again. */
    long step(long nowNanos) {
        while (!unreceipted.isEmpty() && unreceipted.element().unconfirmed == 0) {
            Batch batch = unreceipted.remove();
            batch.forgetAtNanos = nowNanos + MEMORY_NANOS;
            receiptedTo = batch.end;
            receipted.add(batch);
        }
        while (!receipted.isEmpty() && receipted.element().forgetAtNanos <= nowNanos) {
            Batch batch = receipted.remove();
            batch.spans.forEach(span -> fedTo.remove(new Member(span), span.to()));
            rememberedFrom = batch.end;
            heapBytes -= heapBytes(batch.spans);
        }
        if (hasCursorToStore() && nowNanos >= cursorDueNanos) {
            cursorDueNanos = nowNanos + CURSOR_INTERVAL_NANOS;
            cursor = new CarrierCursor(0, cursor.lossVersion(), receiptedTo);
            topic.moveCursor(cursor);
            site.store().replaceWith(topic);
        }
        // Heartbeats wake the node often enough for forgetting.
        return Math.min(inherited.step(nowNanos), hasCursorToStore() ? cursorDueNanos : Long.MAX_VALUE);
    }

    private boolean hasCursorToStore() {
        return cursor.deliveredTo() < receiptedTo && !site.state().log.isOutOfSpace();
    }

    private void remember(long end, List<Fed.Span> spans) {
        Batch batch = new Batch(end, spans);
        unreceipted.add(batch);
        heapBytes += heapBytes(spans);
        spans.forEach(span -> fedTo.put(new Member(span), span.to()));
        long feedLife = topic.ref().life();
        site.state()
                .log
                .afterDurable(() -> spans.forEach(span -> courier.add(new Confirmation(
                        new Fed.Receipt(span.hash(), span.life(), feedLife, cursor.lossVersion(), span.to()), batch))));
    }

    /** A receipt is true whoever sends it, so it goes on after a move. */
    private record Confirmation(Fed.Receipt errand, Batch batch) implements Courier.Trip<Fed.Receipt, Carried.Reply> {
        @Override
        public boolean accepts(Carried.Reply reply) {
            batch.unconfirmed--;
            return true;
        }
    }
}
