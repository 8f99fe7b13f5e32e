package io.cleave.core.item;

import io.cleave.core.Invariant;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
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
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Items in hash order, each with the stamp of its last change. They are kept in pages, so that a whole range can be
 * cut out or pasted in without visiting its topics: adopting 250,000 of them mustn't stall the writers who wait for it.
 *
 * <p>Every {@link ItemKind} is kept among the topics, so whatever is said of topics here holds for the others too.
 *
 * <p>Plain topics are held as bytes. Whoever asks for one gets an object, which is the topic until the next {@link #packIdle}.
 */
public final class ItemMap {
    public interface Visitor {
        /** Returns whether to go on. It must not add or remove topics. */
        boolean visit(RingItem item, long stamp);
    }

    private interface Measure {
        long of(ItemPage page, int fromSlot, int toSlot);
    }

    private static final int BACKLOG_PACKED_AT_ONCE = 256;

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

    /** The objects that may be plain topics. */
    private final PackingQueue unpacked = new PackingQueue(pages, this::pack);

    private final ByteWriter scratch = new ByteWriter(0);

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
        ItemPage page = pages.seek(hash);
        return pages.slot < 0 ? null : itemAt(page, pages.slot);
    }

    RingItem itemAt(ItemPage page, int slot) {
        RingItem item = page.object(slot);
        if (item != null) {
            return item;
        }
        unpacked.add(page, slot);
        return page.unpack(slot);
    }

    /** Ends a {@linkplain Topic#hold hold}. The topic needn't be here any more. */
    public void release(Topic topic) {
        topic.release();
        ItemPage page = pages.seek(topic.hash());
        if (pages.slot >= 0 && topic.equals(page.object(pages.slot))) {
            unpacked.add(page, pages.slot);
        }
    }

    /** Packs the plain topics that are objects. Nobody may be using one, unless it is {@linkplain Topic#pin pinned}. */
    public void packIdle() {
        unpacked.pack(Long.MAX_VALUE);
    }

    /** The same, unless all items count for fewer bytes. Those that it has left so far are then packed a few at a time. */
    public void packIdleAbove(long bytes) {
        if (heapBytes >= bytes) {
            unpacked.pack(BACKLOG_PACKED_AT_ONCE);
        } else {
            unpacked.putOff();
        }
    }

    private void pack(ItemPage page, int slot) {
        if (page.object(slot) instanceof Topic topic && topic.isPackable()) {
            heapBytes -= page.heapBytes;
            page.pack(slot, topic, scratch);
            heapBytes += page.heapBytes;
        }
        page.setPlace(slot, page.place(slot) & ~Place.QUEUED);
    }

    /** Of the item's last change, or 0 if the hash holds none. */
    public long stampOf(long hash) {
        ItemPage page = pages.seek(hash);
        return pages.slot < 0 ? 0 : page.stamp(pages.slot);
    }

    /** Brings the appends and their topics into the CPU's cache together. */
    public void prefetch(List<Append> appends) {
        long[] hashes = new long[appends.size()];
        for (int i = 0; i < hashes.length; i++) {
            prefetched += appends.get(i).touch();
            hashes[i] = appends.get(i).hash();
        }
        prefetch(hashes, hashes.length);
    }

    /** The same for the first few of these hashes. */
    public void prefetch(long[] hashes, int count) {
        prefetched += pages.prefetch(hashes, count);
    }

    /** Adds, replaces or restamps. A topic that has changed must be put again, for its size to be counted. */
    public void put(RingItem item, long stamp) {
        put(item, stamp, /* packs= */ false);
    }

    private void put(RingItem item, long stamp, boolean packs) {
        if (item instanceof Topic topic) {
            topic.pinIfLookedAfter();
            mayNeedUpkeep |= topic.needsUpkeep();
            if (topic.isChanging()) {
                changing.put(topic.hash(), topic);
            } else if (!changing.isEmpty()) {
                changing.remove(topic.hash());
            }
        } else if (ItemKind.of(item).index == ItemKind.Index.KEPT) {
            indexOf(ItemKind.of(item)).compute(item.hash(), (hash, earlier) -> item.isDeleted() ? null : item);
        }
        ItemPage page = pages.seek(item.hash());
        addToTotals(page, -1);
        int slot = page.put(pages.slot, item, stamp);
        addToTotals(page, 1);
        if (packs) {
            page.setPlace(slot, page.place(slot) & ~Place.UNLISTED);
            pack(page, slot);
        } else if (item instanceof Topic) {
            unpacked.add(page, slot);
        }
        splitIfFull(page, slot);
    }

    /** @param slot the one that has just been put */
    private void splitIfFull(ItemPage page, int slot) {
        if (page.size >= ItemPage.CAPACITY) {
            // Items that arrive in order leave their pages nearly full.
            pages.cutAt(page.hash(slot == page.size - 1 ? page.size - page.size / 8 : page.size / 2));
        }
    }

    /** Takes in a run of topics as {@link ItemCodec} wrote them, or none if it is malformed. */
    public void putAll(ByteReader in) {
        putAll(in, HashRanges.ALL);
    }

    /** The same, but keeps only the topics in {@code wanted}. */
    public void putAll(ByteReader in, HashRanges wanted) {
        List<Runnable> run = new ArrayList<>();
        while (in.remaining() > 0) {
            ItemCodec.Unread usual = ItemCodec.passOver(in);
            if (usual == null) {
                ItemCodec.Stored next = ItemCodec.read(in);
                if (wanted.contains(next.item().hash())) {
                    run.add(() -> put(next));
                }
            } else if (wanted.contains(usual.hash())) {
                run.add(() -> put(usual));
            }
        }
        run.forEach(Runnable::run);
    }

    private void put(ItemCodec.Stored stored) {
        raiseFormatLevel(stored.formatLevel());
        put(stored.item(), stored.stamp(), /* packs= */ true);
    }

    private void put(ItemCodec.Unread topic) {
        if (!changing.isEmpty()) {
            changing.remove(topic.hash());
        }
        scratch.truncate(0);
        topic.packInto(scratch);
        ItemPage page = pages.seek(topic.hash());
        addToTotals(page, -1);
        int slot = page.putPacked(pages.slot, topic.hash(), topic.stamp(), scratch, topic.summary());
        addToTotals(page, 1);
        splitIfFull(page, slot);
    }

    /** The highest {@link FormatLevel} at which any of its items was read. Writing them at a lower one could lose parts. */
    public int formatLevel() {
        return formatLevel;
    }

    public void raiseFormatLevel(int level) {
        formatLevel = Math.max(formatLevel, level);
    }

    public void remove(long hash) {
        ItemPage page = pages.seek(hash);
        addToTotals(page, -1);
        page.remove(pages.slot);
        addToTotals(page, 1);
    }

    private void addToTotals(ItemPage page, long sign) {
        heapBytes += sign * page.heapBytes;
        tombstones += sign * page.tombstones;
        tombstoneBytes += sign * page.tombstoneBytes;
    }

    /**
     * Visits, in order, the range's topics with a stamp of at least {@code since}. It unpacks them all, which {@link #skim} doesn't.
     *
     * @return the last hash covered, which is the range's last unless the visitor stopped early
     */
    public long scan(HashRange range, long since, Visitor visitor) {
        return skim(range, view -> view.stamp() < since || visitor.visit(view.item(), view.stamp()));
    }

    /** The same for a visitor that needs few of the topics whole. It returns whether to go on. */
    public long skim(HashRange range, Predicate<ItemView> visitor) {
        return skim(range, null, visitor);
    }

    /** The same, but it passes over those that an earlier visitor has {@linkplain ItemView#markUnlisted marked} for equal prefixes. */
    public long skimListed(HashRange range, List<String> unlistedPrefixes, Predicate<ItemView> visitor) {
        return skim(range, unlistedPrefixes.isEmpty() ? null : unlistedPrefixes, visitor);
    }

    private long skim(HashRange range, @Nullable List<String> unlistedPrefixes, Predicate<ItemView> visitor) {
        ItemView view = new ItemView(this);
        long passedOver = unlistedPrefixes == null ? 0 : Place.UNLISTED;
        for (ItemPage page : pages.over(range)) {
            if (unlistedPrefixes != null) {
                page.markUnlistedBy(unlistedPrefixes);
                if (page.unlisted == page.size) {
                    continue;
                }
            }
            view.page = page;
            int end = page.firstAfter(range.last());
            for (view.slot = page.firstAtOrAfter(range.first()); view.slot < end; view.slot++) {
                if ((page.place(view.slot) & passedOver) == 0 && !visitor.test(view)) {
                    return view.hash();
                }
            }
        }
        return range.last();
    }

    /** Adds the range's items with a stamp of at least {@code since} to the run until it is full, and returns the last hash covered. */
    public long write(HashRange range, long since, ItemRun run) {
        for (ItemPage page : pages.over(range)) {
            int first = page.firstAtOrAfter(range.first());
            if (first == 0 && run.doesUpkeep()) {
                page.trim();
            }
            for (int slot = first, end = page.firstAfter(range.last()); slot < end; slot++) {
                if (page.stamp(slot) >= since && !write(page, slot, run)) {
                    return page.hash(slot);
                }
            }
        }
        return range.last();
    }

    private boolean write(ItemPage page, int slot, ItemRun run) {
        if (run.mayCopy(page, slot)) {
            ItemCodec.write(page, slot, run.formatLevel, run.out);
        } else {
            RingItem item = itemAt(page, slot);
            run.visitor.visit(item, page.stamp(slot));
            ItemCodec.write(item, page.stamp(slot), run.formatLevel, run.out);
        }
        return run.added();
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
                newest = Math.max(newest, page.stamp(slot));
            }
        }
        return newest;
    }

    /** Tombstones included. */
    public long count(HashRange range) {
        return sumOver(range, (page, fromSlot, toSlot) -> toSlot - fromSlot);
    }

    /** Of the range's item that has so many before it there, or the range's last hash if there is none. It touches no topic. */
    public long hashAt(HashRange range, long place) {
        long left = place;
        for (ItemPage page : pages.over(range)) {
            int first = page.firstAtOrAfter(range.first());
            int count = page.firstAfter(range.last()) - first;
            if (left < count) {
                return page.hash(first + (int) left);
            }
            left -= count;
        }
        return range.last();
    }

    public long tombstones() {
        return tombstones;
    }

    public long tombstones(HashRange range) {
        return sumOver(range, ItemPage::tombstones);
    }

    /** What a split's plan, pace and progress count: no tombstones, groups or transactional ids. */
    public long topicCount(HashRange range) {
        long live = sumOver(range, (page, from, to) -> to - from - page.tombstones(from, to) - page.groups(from, to));
        return live - items(ItemKind.TRANSACTOR, range).size();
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
        removed.unpacked.take(range, unpacked);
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
        unpacked.take(range, other.unpacked);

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
