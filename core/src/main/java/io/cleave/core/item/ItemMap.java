package io.cleave.core.item;

import io.cleave.core.Invariant;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.group.Group;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.ring.RingItem;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Topic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Items in hash order, each with the stamp of its last change. They are kept in pages, so that a whole range can be
 * cut out or pasted in without visiting its topics: adopting 250,000 of them mustn't stall the writers who wait for it.
 *
 * <p>Every {@link ItemKind} is kept among the topics, so whatever is said of topics here holds for the others too.
 */
public final class ItemMap {
    public interface Visitor {
        /** Returns whether to go on. It must not add or remove topics. */
        boolean visit(RingItem item, long stamp);
    }

    private interface Measure {
        long of(ItemPage page, int fromSlot, int toSlot);
    }

    private final ItemPages pages = new ItemPages();

    private long heapBytes;
    private long tombstones;
    private long tombstoneBytes;

    private boolean mayNeedUpkeep;
    private int formatLevel = FormatLevel.FIRST;

    /** Written so that the compiler can't leave out the reads in {@link #prefetch}. */
    long prefetched;

    /** The items of the kinds with an {@link ItemKind.Index} again, without tombstones. */
    private final Map<ItemKind, TreeMap<Long, RingItem>> indexes = new EnumMap<>(ItemKind.class);

    /** The topics whose partitions are being created or deleted, so that their owner needn't search for them. */
    private final TreeMap<Long, Topic> changing = new TreeMap<>();

    /** Null also if the hash holds another kind of item. */
    public @Nullable Topic get(long hash) {
        return item(hash) instanceof Topic topic ? topic : null;
    }

    /** Null also for a tombstone. */
    public @Nullable Group group(long hash) {
        return item(hash) instanceof Group group && !group.isDeleted() ? group : null;
    }

    /** Without tombstones. */
    public List<Group> groups(HashRange range) {
        return items(ItemKind.GROUP, range).stream().map(Group.class::cast).toList();
    }

    /** Without tombstones. The kind must have an index. */
    public Collection<RingItem> items(ItemKind kind, HashRange range) {
        return Collections.unmodifiableCollection(within(indexOf(kind), range).values());
    }

    /** The lowest hash that is at least this one and holds that kind, which must have an index. */
    public @Nullable Long firstFrom(ItemKind kind, long hash) {
        return indexOf(kind).ceilingKey(hash);
    }

    public Collection<Topic> changing() {
        return Collections.unmodifiableCollection(changing.values());
    }

    public @Nullable RingItem item(long hash) {
        ItemPage page = pages.of(hash);
        int slot = page.find(hash);
        return slot < 0 ? null : page.topics[slot];
    }

    /** Of the item's last change, or 0 if the hash holds none. */
    public long stampOf(long hash) {
        ItemPage page = pages.of(hash);
        int slot = page.find(hash);
        return slot < 0 ? 0 : page.stamps[slot];
    }

    /**
     * Brings the appends and their topics into the CPU's cache together, for the reason in {@link ItemPage#prefetch}. Each step of
     * the search has a loop of its own, since it needs what the one before has read.
     */
    public void prefetch(List<Append> appends) {
        ItemPage[] homes = new ItemPage[appends.size()];
        @Nullable RingItem[] found = new RingItem[homes.length];
        for (Append append : appends) {
            prefetched += append.touch();
        }
        for (int i = 0; i < homes.length; i++) {
            homes[i] = pages.of(appends.get(i).hash());
        }
        for (ItemPage page : homes) {
            prefetched += page.touchHashes();
        }
        int[] slots = new int[homes.length];
        for (int i = 0; i < homes.length; i++) {
            slots[i] = homes[i].find(appends.get(i).hash());
        }
        for (int i = 0; i < homes.length; i++) {
            if (slots[i] >= 0) {
                found[i] = homes[i].topics[slots[i]];
                prefetched += homes[i].touch(slots[i]);
            }
        }
        for (RingItem item : found) {
            prefetched += item instanceof Topic topic ? topic.touch() : 0;
        }
    }

    /** Adds, replaces or restamps. A topic that has changed must be put again, for its size to be counted. */
    public void put(RingItem topic, long stamp) {
        if (topic instanceof Topic each) {
            mayNeedUpkeep |= each.needsUpkeep();
            if (each.isChanging()) {
                changing.put(each.hash(), each);
            } else if (!changing.isEmpty()) {
                changing.remove(each.hash());
            }
        } else if (ItemKind.of(topic).index == ItemKind.Index.KEPT) {
            indexOf(ItemKind.of(topic)).compute(topic.hash(), (hash, earlier) -> topic.isDeleted() ? null : topic);
        }
        ItemPage page = pages.of(topic.hash());
        addToTotals(page, -1);
        page.put(topic, stamp);
        addToTotals(page, 1);
        if (page.size >= ItemPage.CAPACITY) {
            pages.cutAt(page.hashes[page.size / 2]);
        }
    }

    /** Takes in a run of topics as {@link ItemCodec} wrote them, or none if it is malformed. */
    public void putAll(ByteReader in) {
        putAll(in, HashRanges.ALL);
    }

    /** The same, but keeps only the topics in {@code wanted}. */
    public void putAll(ByteReader in, HashRanges wanted) {
        List<ItemCodec.Stored> run = new ArrayList<>();
        while (in.remaining() > 0) {
            ItemCodec.Stored next = ItemCodec.read(in);
            if (wanted.contains(next.item().hash())) {
                run.add(next);
            }
        }
        for (ItemCodec.Stored each : run) {
            raiseFormatLevel(each.formatLevel());
            put(each.item(), each.stamp());
        }
    }

    /** The highest {@link FormatLevel} at which any of its items was read. Writing them at a lower one could lose parts. */
    public int formatLevel() {
        return formatLevel;
    }

    public void raiseFormatLevel(int level) {
        formatLevel = Math.max(formatLevel, level);
    }

    public void remove(long hash) {
        ItemPage page = pages.of(hash);
        addToTotals(page, -1);
        page.remove(page.find(hash));
        addToTotals(page, 1);
    }

    private void addToTotals(ItemPage page, long sign) {
        heapBytes += sign * page.heapBytes;
        tombstones += sign * page.tombstones;
        tombstoneBytes += sign * page.tombstoneBytes;
    }

    /**
     * Visits, in order, the range's topics with a stamp of at least {@code since}.
     *
     * @return the last hash covered, which is the range's last unless the visitor stopped early
     */
    public long scan(HashRange range, long since, Visitor visitor) {
        return scan(range, since, false, visitor);
    }

    /** The same, and twice as quick for a visitor that reads all of each topic. */
    public long scanWhole(HashRange range, long since, Visitor visitor) {
        return scan(range, since, true, visitor);
    }

    private long scan(HashRange range, long since, boolean prefetch, Visitor visitor) {
        for (ItemPage page : pages.over(range)) {
            int first = page.firstAtOrAfter(range.first());
            for (int slot = first; slot < page.size && page.hashes[slot] <= range.last(); slot++) {
                if (prefetch && (slot - first) % ItemPage.PREFETCHED == 0) {
                    page.prefetch(slot, since);
                }
                if (page.stamps[slot] >= since && !visitor.visit(page.topics[slot], page.stamps[slot])) {
                    return page.hashes[slot];
                }
            }
        }
        return range.last();
    }

    /** False only if no topic {@linkplain Topic#needsUpkeep needs it}, which saves looking for one. */
    public boolean mayNeedUpkeep() {
        return mayNeedUpkeep;
    }

    /** The stamp of the latest change, or 0. It touches no topic. */
    public long newestStamp() {
        long newest = 0;
        for (ItemPage page : pages.over(HashRange.ALL)) {
            for (int slot = 0; slot < page.size; slot++) {
                newest = Math.max(newest, page.stamps[slot]);
            }
        }
        return newest;
    }

    /** Tombstones included. */
    public long count(HashRange range) {
        long count = 0;
        for (ItemPage page : pages.over(range)) {
            count += page.firstAfter(range.last()) - page.firstAtOrAfter(range.first());
        }
        return count;
    }

    public long tombstones() {
        return tombstones;
    }

    public long tombstones(HashRange range) {
        return sumOver(range, ItemPage::tombstones);
    }

    public long groupCount(HashRange range) {
        return sumOver(range, ItemPage::groups);
    }

    /** The tombstones' part of {@link #heapBytes()}. */
    public long tombstoneBytes() {
        return tombstoneBytes;
    }

    private long tombstoneBytes(HashRange range) {
        return sumOver(range, ItemPage::tombstoneBytes);
    }

    /** About how much of the heap all the topics take. */
    public long heapBytes() {
        return heapBytes;
    }

    public long heapBytes(HashRange range) {
        return sumOver(range, ItemPage::heapBytes);
    }

    private long sumOver(HashRange range, Measure measure) {
        long sum = 0;
        for (ItemPage page : pages.over(range)) {
            sum += measure.of(page, page.firstAtOrAfter(range.first()), page.firstAfter(range.last()));
        }
        return sum;
    }

    /** Removes the range's topics and returns them. */
    public ItemMap cutOut(HashRange range) {
        ItemMap removed = new ItemMap();
        removed.pages.take(range, pages);
        removed.mayNeedUpkeep = mayNeedUpkeep;
        removed.heapBytes = heapBytes(range);
        heapBytes -= removed.heapBytes;
        removed.tombstones = tombstones(range);
        tombstones -= removed.tombstones;
        removed.tombstoneBytes = tombstoneBytes(range);
        tombstoneBytes -= removed.tombstoneBytes;
        removed.formatLevel = formatLevel;
        indexes.forEach((kind, index) -> {
            removed.indexOf(kind).putAll(within(index, range));
            within(index, range).clear();
        });
        removed.changing.putAll(within(changing, range));
        within(changing, range).clear();
        pages.take(range, new ItemPages());
        return removed;
    }

    /** Replaces the range's topics with those of {@code other}, which must not be used afterwards. */
    public void paste(HashRange range, ItemMap other) {
        heapBytes += other.heapBytes(range) - heapBytes(range);
        tombstones += other.tombstones(range) - tombstones(range);
        tombstoneBytes += other.tombstoneBytes(range) - tombstoneBytes(range);
        pages.take(range, other.pages);
        mayNeedUpkeep |= other.mayNeedUpkeep;
        raiseFormatLevel(other.formatLevel);

        indexes.values().forEach(index -> within(index, range).clear());
        other.indexes.forEach((kind, index) -> indexOf(kind).putAll(within(index, range)));
        within(changing, range).clear();
        changing.putAll(within(other.changing, range));
    }

    private TreeMap<Long, RingItem> indexOf(ItemKind kind) {
        Invariant.check(kind.index == ItemKind.Index.KEPT, "a kind of item has no index");
        return indexes.computeIfAbsent(kind, absent -> new TreeMap<>());
    }

    private static <T> Map<Long, T> within(TreeMap<Long, T> items, HashRange range) {
        return items.subMap(range.first(), true, range.last(), true);
    }
}
