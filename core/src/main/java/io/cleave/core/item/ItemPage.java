package io.cleave.core.item;

import io.cleave.core.group.Group;
import io.cleave.core.ring.RingItem;
import io.cleave.core.topic.Topic;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Neighbouring topics in hash order. Stamps sit in an array of their own, so a search for changes touches no topic. */
final class ItemPage {
    static final int CAPACITY = 256;
    static final int PREFETCHED = 32;

    long[] hashes = new long[0];
    long[] stamps = new long[0];
    RingItem[] topics = new RingItem[0];
    int size;

    /** Each topic's {@link Topic#heapBytes} when it was last put, and their sum. */
    private int[] sizes = new int[0];

    long heapBytes;

    int groups;
    int tombstones;
    long tombstoneBytes;

    /** Written so that the compiler can't leave out the reads in {@link #prefetch}. */
    long prefetched;

    /** As {@link Arrays#binarySearch}. */
    int find(long hash) {
        return Arrays.binarySearch(hashes, 0, size, hash);
    }

    int firstAtOrAfter(long hash) {
        int found = find(hash);
        return found >= 0 ? found : -found - 1;
    }

    int firstAfter(long hash) {
        return hash == Long.MAX_VALUE ? size : firstAtOrAfter(hash + 1);
    }

    void put(RingItem topic, long stamp) {
        int slot = find(topic.hash());
        if (slot >= 0 && tombstones > 0) {
            tombstoneBytes -= tombstoneBytesAt(slot);
        }
        if (slot < 0) {
            slot = -slot - 1;
            if (size == hashes.length) {
                copyFrom(this, 0, Math.max(16, 2 * size));
            }
            shift(slot, slot + 1);
            sizes[slot] = 0;
            tombstones += countIn(topic);
            groups += groupsIn(topic);
        } else if (!topic.equals(topics[slot])) {
            tombstones += countIn(topic) - countIn(topics[slot]);
            groups += groupsIn(topic) - groupsIn(topics[slot]);
        }
        int bytes = topic.heapBytes();
        heapBytes += bytes - sizes[slot];
        sizes[slot] = bytes;
        hashes[slot] = topic.hash();
        stamps[slot] = stamp;
        topics[slot] = topic;
        tombstoneBytes += tombstoneBytesAt(slot);
    }

    /**
     * Brings the next few topics into the CPU's cache. Each is nine objects, and a visit that misses them one after
     * another spends most of its time waiting. This loop is short enough for many misses to overlap.
     */
    void prefetch(int from, long since) {
        for (int slot = from; slot < Math.min(size, from + PREFETCHED); slot++) {
            prefetched += stamps[slot] >= since && topics[slot] instanceof Topic topic ? topic.touch() : 0;
        }
    }

    /** Reads each cache line that a search may need. The result means nothing. */
    long touchHashes() {
        long sum = topics.length + stamps.length + sizes.length + 0L;
        for (int slot = 0; slot < size; slot += 8) {
            sum += hashes[slot];
        }
        return sum;
    }

    /** The same for what {@link #put} needs. */
    long touch(int slot) {
        return stamps[slot] + sizes[slot];
    }

    void remove(int slot) {
        heapBytes -= sizes[slot];
        tombstones -= countIn(topics[slot]);
        groups -= groupsIn(topics[slot]);
        tombstoneBytes -= tombstoneBytesAt(slot);
        shift(slot + 1, slot);
        topics[size] = null;
    }

    /** Of the slots from {@code from} up to {@code to}, which isn't included. */
    long heapBytes(int from, int to) {
        return to - from == size ? heapBytes : sumOfSizes(from, to);
    }

    /** Among the same slots. */
    int tombstones(int from, int to) {
        return to - from == size || tombstones == 0
                ? tombstones
                : Arrays.stream(topics, from, to).mapToInt(ItemPage::countIn).sum();
    }

    /** Among the same slots. */
    long tombstoneBytes(int from, int to) {
        return to - from == size || tombstones == 0
                ? tombstoneBytes
                : IntStream.range(from, to).mapToLong(this::tombstoneBytesAt).sum();
    }

    /** Among the same slots. */
    int groups(int from, int to) {
        return to - from == size || groups == 0
                ? groups
                : Arrays.stream(topics, from, to).mapToInt(ItemPage::groupsIn).sum();
    }

    private static int groupsIn(RingItem item) {
        return item instanceof Group && !item.isDeleted() ? 1 : 0;
    }

    private int tombstoneBytesAt(int slot) {
        return topics[slot].isDeleted() ? sizes[slot] : 0;
    }

    private static int countIn(RingItem item) {
        return item.isDeleted() ? 1 : 0;
    }

    /** Moves the topics from {@code hash} on to a new page. */
    ItemPage splitAt(long hash) {
        int slot = firstAtOrAfter(hash);
        ItemPage upper = new ItemPage();
        upper.copyFrom(this, slot, size);
        upper.size = size - slot;
        upper.heapBytes = sumOfSizes(slot, size);
        heapBytes -= upper.heapBytes;
        upper.tombstones = tombstones(slot, size);
        upper.tombstoneBytes = tombstoneBytes(slot, size);
        upper.groups = groups(slot, size);
        groups -= upper.groups;
        tombstones -= upper.tombstones;
        tombstoneBytes -= upper.tombstoneBytes;
        copyFrom(this, 0, slot);
        size = slot;
        return upper;
    }

    private long sumOfSizes(int from, int to) {
        return Arrays.stream(sizes, from, to).asLongStream().sum();
    }

    private void copyFrom(ItemPage source, int from, int to) {
        sizes = Arrays.copyOfRange(source.sizes, from, to);
        hashes = Arrays.copyOfRange(source.hashes, from, to);
        stamps = Arrays.copyOfRange(source.stamps, from, to);
        topics = Arrays.copyOfRange(source.topics, from, to);
    }

    private void shift(int from, int to) {
        System.arraycopy(hashes, from, hashes, to, size - from);
        System.arraycopy(sizes, from, sizes, to, size - from);
        System.arraycopy(stamps, from, stamps, to, size - from);
        System.arraycopy(topics, from, topics, to, size - from);
        size += to - from;
    }
}
