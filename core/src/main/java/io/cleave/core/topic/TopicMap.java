package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.ring.HashRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Topics in hash order, each with the stamp of its last change. They are kept in pages, so that a whole range can be
 * cut out or pasted in without visiting its topics: adopting 250,000 of them mustn't stall the writers who wait for it.
 */
public final class TopicMap {
    public interface Visitor {
        /** Returns whether to go on. It must not add or remove topics. */
        boolean visit(Topic topic, long stamp);
    }

    /** By the lowest hash that each may hold. */
    private final TreeMap<Long, TopicPage> pages = new TreeMap<>(Map.of(Long.MIN_VALUE, new TopicPage()));

    public @Nullable Topic get(long hash) {
        TopicPage page = pageOf(hash);
        int slot = page.find(hash);
        return slot < 0 ? null : page.topics[slot];
    }

    /** Adds, replaces or restamps. */
    public void put(Topic topic, long stamp) {
        TopicPage page = pageOf(topic.hash());
        page.put(topic, stamp);
        if (page.size >= TopicPage.CAPACITY) {
            cutAt(page.hashes[page.size / 2]);
        }
    }

    /** Takes in a run of topics as {@link Topic#writeTo} wrote them, or none if it is malformed. */
    public void putAll(ByteReader in) {
        record Stamped(long stamp, Topic topic) {}
        List<Stamped> run = new ArrayList<>();
        while (in.remaining() > 0) {
            run.add(new Stamped(in.varint(), Topic.read(in)));
        }
        run.forEach(each -> put(each.topic(), each.stamp()));
    }

    public void remove(long hash) {
        TopicPage page = pageOf(hash);
        page.remove(page.find(hash));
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
        for (TopicPage page : pagesOver(range)) {
            int first = page.firstAtOrAfter(range.first());
            for (int slot = first; slot < page.size && page.hashes[slot] <= range.last(); slot++) {
                if (prefetch && (slot - first) % TopicPage.PREFETCHED == 0) {
                    page.prefetch(slot, since);
                }
                if (page.stamps[slot] >= since && !visitor.visit(page.topics[slot], page.stamps[slot])) {
                    return page.hashes[slot];
                }
            }
        }
        return range.last();
    }

    /** Tombstones included. */
    public long count(HashRange range) {
        long count = 0;
        for (TopicPage page : pagesOver(range)) {
            int end = range.last() == Long.MAX_VALUE ? page.size : page.firstAtOrAfter(range.last() + 1);
            count += end - page.firstAtOrAfter(range.first());
        }
        return count;
    }

    /** Removes the range's topics and returns them. */
    public TopicMap cutOut(HashRange range) {
        NavigableMap<Long, TopicPage> inside = pagesExactly(range);
        TopicMap removed = new TopicMap();
        removed.pages.putAll(inside);
        inside.clear();
        pages.put(range.first(), new TopicPage());
        return removed;
    }

    /** Replaces the range's topics with those of {@code other}, which must not be used afterwards. */
    public void paste(HashRange range, TopicMap other) {
        pagesExactly(range).clear();
        pages.putAll(other.pagesExactly(range));
    }

    private TopicPage pageOf(long hash) {
        return pages.floorEntry(hash).getValue();
    }

    private Collection<TopicPage> pagesOver(HashRange range) {
        return pages.subMap(pages.floorKey(range.first()), true, range.last(), true)
                .values();
    }

    private NavigableMap<Long, TopicPage> pagesExactly(HashRange range) {
        cutAt(range.first());
        // After the last hash this wraps to the first, where a page always starts.
        cutAt(range.last() + 1);
        return pages.subMap(range.first(), true, range.last(), true);
    }

    private void cutAt(long hash) {
        if (!pages.containsKey(hash)) {
            pages.put(hash, pageOf(hash).splitAt(hash));
        }
    }
}
