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
import java.util.NavigableMap;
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

    /** By the lowest hash that each may hold. */
    private final TreeMap<Long, ItemPage> pages = new TreeMap<>(Map.of(Long.MIN_VALUE, new ItemPage()));

    /** Null after whole ranges have changed, until it is needed. */
    private @Nullable PageFinder finder;

    private long heapBytes;
    private long tombstones;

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
        return within(indexOf(ItemKind.GROUP), range).values().stream()
                .map(Group.class::cast)
                .toList();
    }

    /** The lowest hash that is at least this one and holds that kind, which must have an index. */
    public @Nullable Long firstFrom(ItemKind kind, long hash) {
        return indexOf(kind).ceilingKey(hash);
    }

    public Collection<Topic> changing() {
        return Collections.unmodifiableCollection(changing.values());
    }

    public @Nullable RingItem item(long hash) {
        ItemPage page = pageOf(hash);
        int slot = page.find(hash);
        return slot < 0 ? null : page.topics[slot];
    }

    /** Of the item's last change, or 0 if the hash holds none. */
    public long stampOf(long hash) {
        ItemPage page = pageOf(hash);
        int slot = page.find(hash);
        return slot < 0 ? 0 : page.stamps[slot];
    }

    /** Brings the appends and their topics into the CPU's cache together, for the reason in {@link ItemPage#prefetch}. */
    public void prefetch(List<Append> appends) {
        @Nullable Topic[] found = new Topic[appends.size()];
        for (Append append : appends) {
            prefetched += append.touch();
        }
        for (int i = 0; i < found.length; i++) {
            found[i] = get(appends.get(i).hash());
        }
        for (Topic topic : found) {
            prefetched += topic == null ? 0 : topic.touch();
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
        ItemPage page = pageOf(topic.hash());
        heapBytes -= page.heapBytes;
        tombstones -= page.tombstones;
        page.put(topic, stamp);
        tombstones += page.tombstones;
        heapBytes += page.heapBytes;
        if (page.size >= ItemPage.CAPACITY) {
            cutAt(page.hashes[page.size / 2]);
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
        ItemPage page = pageOf(hash);
        heapBytes -= page.heapBytes;
        tombstones -= page.tombstones;
        page.remove(page.find(hash));
        tombstones += page.tombstones;
        heapBytes += page.heapBytes;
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
        for (ItemPage page : pagesOver(range)) {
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
        for (ItemPage page : pages.values()) {
            for (int slot = 0; slot < page.size; slot++) {
                newest = Math.max(newest, page.stamps[slot]);
            }
        }
        return newest;
    }

    /** Tombstones included. */
    public long count(HashRange range) {
        long count = 0;
        for (ItemPage page : pagesOver(range)) {
            count += page.firstAfter(range.last()) - page.firstAtOrAfter(range.first());
        }
        return count;
    }

    public long tombstones() {
        return tombstones;
    }

    public long tombstones(HashRange range) {
        long count = 0;
        for (ItemPage page : pagesOver(range)) {
            count += page.tombstones(page.firstAtOrAfter(range.first()), page.firstAfter(range.last()));
        }
        return count;
    }

    /** About how much of the heap all the topics take. */
    public long heapBytes() {
        return heapBytes;
    }

    public long heapBytes(HashRange range) {
        long bytes = 0;
        for (ItemPage page : pagesOver(range)) {
            bytes += page.heapBytes(page.firstAtOrAfter(range.first()), page.firstAfter(range.last()));
        }
        return bytes;
    }

    /** Removes the range's topics and returns them. */
    public ItemMap cutOut(HashRange range) {
        NavigableMap<Long, ItemPage> inside = pagesExactly(range);
        ItemMap removed = new ItemMap();
        removed.pages.putAll(inside);
        removed.mayNeedUpkeep = mayNeedUpkeep;
        removed.heapBytes = heapBytes(range);
        heapBytes -= removed.heapBytes;
        removed.tombstones = tombstones(range);
        tombstones -= removed.tombstones;
        removed.formatLevel = formatLevel;
        indexes.forEach((kind, index) -> {
            removed.indexOf(kind).putAll(within(index, range));
            within(index, range).clear();
        });
        removed.changing.putAll(within(changing, range));
        within(changing, range).clear();
        inside.clear();
        pages.put(range.first(), new ItemPage());
        finder = null;
        return removed;
    }

    /** Replaces the range's topics with those of {@code other}, which must not be used afterwards. */
    public void paste(HashRange range, ItemMap other) {
        heapBytes += other.heapBytes(range) - heapBytes(range);
        tombstones += other.tombstones(range) - tombstones(range);
        pagesExactly(range).clear();
        pages.putAll(other.pagesExactly(range));
        finder = null;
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

    private ItemPage pageOf(long hash) {
        if (finder == null) {
            finder = new PageFinder(pages);
        }
        return finder.pageOf(hash);
    }

    private Collection<ItemPage> pagesOver(HashRange range) {
        return pages.subMap(pages.floorKey(range.first()), true, range.last(), true)
                .values();
    }

    private NavigableMap<Long, ItemPage> pagesExactly(HashRange range) {
        cutAt(range.first());
        // After the last hash this wraps to the first, where a page always starts.
        cutAt(range.last() + 1);
        return pages.subMap(range.first(), true, range.last(), true);
    }

    private void cutAt(long hash) {
        if (!pages.containsKey(hash)) {
            ItemPage upper = pages.floorEntry(hash).getValue().splitAt(hash);
            pages.put(hash, upper);
            if (finder != null) {
                finder.add(hash, upper);
            }
        }
    }
}
