package io.cleave.core.node.recovery;

import io.cleave.core.item.ItemMap;
import io.cleave.core.log.EntryHeader;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.RingItem;
import io.cleave.core.topic.LostAppends;
import io.cleave.core.topic.Topic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a {@link Replay} can no longer be sure of, once it has passed over lost entries. */
final class ReplayGaps {
    /** Those that may have missed changes. An item that is written whole afterwards is another object. */
    private final Set<RingItem> outdated = Collections.newSetFromMap(new IdentityHashMap<>());

    private final Set<Long> stagesBegunSince = new HashSet<>();
    private long entries;
    private long firstEntry = Long.MAX_VALUE;
    private long lastEntry;

    /** Where changes were lost that came before all of this log's. */
    private @Nullable RecordPosition earlierLoss;

    void add(long entry, ItemMap held, Collection<ItemMap> stages) {
        if (entries == 0) {
            firstEntry = entry;
        }
        if (entries == 0 || entry != lastEntry + 1) {
            // The lost entries may have adopted them. If they didn't, no heir looks for those ranges here.
            stages.forEach(stage -> putNewer(held, stage));
            markOutdated(held);
        }
        stagesBegunSince.clear();
        lastEntry = entry;
        entries++;
    }

    /** For items that the log continues, and that may lack changes which its writer knew of. */
    void doubt(ItemMap continued, RecordPosition lostAt) {
        earlierLoss = lostAt;
        markOutdated(continued);
    }

    private void markOutdated(ItemMap held) {
        List<RingItem> undecided = new ArrayList<>();
        held.scan(HashRange.ALL, 0, (item, stamp) -> {
            pin(item);
            (item.openTransactions().isEmpty() ? outdated : undecided).add(item);
            return true;
        });
        // Nobody can say any more whether their records count.
        undecided.forEach(item -> held.remove(item.hash()));
    }

    /** Of the last loss, or null if none is known. */
    @Nullable
    RecordPosition lostAt(long logId) {
        return entries > 0 ? new RecordPosition(logId, lastEntry, EntryHeader.BYTES) : earlierLoss;
    }

    static void putNewer(ItemMap into, ItemMap others) {
        others.scan(HashRange.ALL, 0, (item, stamp) -> {
            putIfNewer(into, item, stamp);
            return true;
        });
    }

    static void putIfNewer(ItemMap into, RingItem item, long stamp) {
        if (into.item(item.hash()) == null || into.stampOf(item.hash()) < stamp) {
            // Both maps have the object now.
            pin(item);
            into.put(item, stamp);
        }
    }

    private static void pin(RingItem item) {
        if (item instanceof Topic topic) {
            topic.pin();
        }
    }

    long firstEntry() {
        return firstEntry;
    }

    /** The entry after the last that is lost, or 0. */
    long end() {
        return entries == 0 ? 0 : lastEntry + 1;
    }

    boolean isEmpty() {
        return entries == 0;
    }

    /** See {@link LostAppends#skipTo}. */
    Topic skipTo(Topic topic, long offset, long logId) {
        Topic skipped = LostAppends.skipTo(topic, offset, Objects.requireNonNull(lostAt(logId)));
        skipped.pin();
        outdated.add(skipped);
        return skipped;
    }

    boolean isOutdated(@Nullable RingItem item) {
        return !outdated.isEmpty() && outdated.contains(item);
    }

    void stageBegins(long partition) {
        if (entries > 0) {
            stagesBegunSince.add(partition);
        }
    }

    boolean isWholeStage(long partition) {
        return entries == 0 || stagesBegunSince.contains(partition);
    }

    @Override
    public String toString() {
        return entries + " entries that are lost, the last of them entry " + lastEntry;
    }
}
