package io.cleave.core.node.feed;

import io.cleave.core.protocol.Fed;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * How far each member has got in one partition of a feed, until every receipt up to its last batch is confirmed, and for a while
 * after. Behind a missing receipt it grows with the number of members, and not with their records.
 */
final class FeedMemory {
    /** For a member, or for a receipt that is under way. */
    static final int HEAP_BYTES_PER_ENTRY = 120;

    /** An offer that has been on its way for longer costs another round trip. */
    private static final long MEMORY_NANOS = Duration.ofMillis(500).toNanos();

    private static final long LONGEST_MEMORY_NANOS = Duration.ofMinutes(1).toNanos();
    private static final int MAX_REFUSALS = 256;

    private record Member(long hash, long life) {
        Member(Fed.Span span) {
            this(span.hash(), span.life());
        }
    }

    /** @param batchEnd in the feed, of the member's last batch */
    private record Progress(long fedTo, long batchEnd) {}

    private record Forgetting(long below, long receiptedAtNanos) {}

    /** One of the feed's batches, while it lacks receipts. */
    final class Batch {
        private final long start;
        private int unconfirmed;

        private Batch(long start, int unconfirmed) {
            this.start = start;
            this.unconfirmed = unconfirmed;
        }

        void confirm(int receipts) {
            receiptsUnderWay -= receipts;
            unconfirmed -= receipts;
            if (unconfirmed == 0) {
                unreceipted.remove(this);
            }
        }
    }

    /** These three are in the feed's order. */
    private final Map<Member, Progress> members = new LinkedHashMap<>();

    private final Set<Batch> unreceipted = new LinkedHashSet<>();
    private final Queue<Forgetting> forgettings = new ArrayDeque<>();

    /** When the latest offers were found too old, by where each began. */
    private final Map<Fed.Span, Long> refusedAtNanos = new LinkedHashMap<>();

    private long memoryNanos = MEMORY_NANOS;
    private long lengthenedAtNanos;
    private long rememberedFrom;
    private long receiptedTo;
    private long end;
    private long receiptsUnderWay;

    FeedMemory(long cursor) {
        rememberedFrom = cursor;
        receiptedTo = cursor;
        end = cursor;
    }

    long rememberedFrom() {
        return rememberedFrom;
    }

    long receiptedTo() {
        return receiptedTo;
    }

    long heapBytes() {
        return (members.size() + receiptsUnderWay) * HEAP_BYTES_PER_ENTRY;
    }

    boolean hasAnyOf(Fed.Span span) {
        Progress progress = members.get(new Member(span));
        return progress != null && span.from() < progress.fedTo();
    }

    /** The result is to be told of each span's receipt. */
    Batch add(long batchEnd, List<Fed.Span> spans) {
        Batch batch = new Batch(end, spans.size());
        end = batchEnd;
        receiptsUnderWay += spans.size();
        if (!spans.isEmpty()) {
            unreceipted.add(batch);
        }
        for (Fed.Span span : spans) {
            Member member = new Member(span);
            members.remove(member);
            members.put(member, new Progress(span.to(), batchEnd));
        }
        return batch;
    }

    /** If an offer is too old twice, its sender is slow, and would never get its turn among faster ones. */
    void refusedAsTooOld(Fed.Span first, long nowNanos) {
        Long before =
                refusedAtNanos.put(new Fed.Span(first.hash(), first.life(), first.from(), first.from()), nowNanos);
        if (before != null) {
            memoryNanos = Math.min(Math.max(memoryNanos, 2 * (nowNanos - before)), LONGEST_MEMORY_NANOS);
            lengthenedAtNanos = nowNanos;
        } else if (refusedAtNanos.size() > MAX_REFUSALS) {
            refusedAtNanos.remove(refusedAtNanos.keySet().iterator().next());
        }
    }

    /** @param hasRoom whether the heap can afford a longer memory than usual */
    void step(long nowNanos, boolean hasRoom) {
        if (!hasRoom || nowNanos - lengthenedAtNanos > LONGEST_MEMORY_NANOS) {
            memoryNanos = MEMORY_NANOS;
        }
        long confirmedTo = unreceipted.isEmpty() ? end : unreceipted.iterator().next().start;
        if (confirmedTo > receiptedTo) {
            receiptedTo = confirmedTo;
            forgettings.add(new Forgetting(confirmedTo, nowNanos));
        }
        while (!forgettings.isEmpty() && nowNanos - forgettings.element().receiptedAtNanos() >= memoryNanos) {
            rememberedFrom = forgettings.remove().below();
            Iterator<Progress> oldest = members.values().iterator();
            while (oldest.hasNext() && oldest.next().batchEnd() <= rememberedFrom) {
                oldest.remove();
            }
        }
    }
}
