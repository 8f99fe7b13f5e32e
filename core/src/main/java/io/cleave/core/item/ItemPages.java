package io.cleave.core.item;

import io.cleave.core.ring.HashRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Pages that cover all hashes between them, in order. An append looks its slot up several times in a row, so the latest
 * finds are remembered.
 */
final class ItemPages {
    private static final int REMEMBERED = 512;

    private final List<ItemPage> pages = new ArrayList<>(List.of(new ItemPage()));

    /** The lowest hash that each page may hold, and room to grow. */
    private long[] starts = {Long.MIN_VALUE};

    /** By a hash's low bits: its page's place, and below that its slot. It is only a guess. */
    private int[] found = {};

    /** The slot of the hash that {@link #seek} was last given, as {@link ItemPage#find} says it. */
    int slot;

    /** Returns the hash's page, and sets {@link #slot}. */
    ItemPage seek(long hash) {
        int guess = found.length == 0 ? 0 : found[(int) hash & (REMEMBERED - 1)];
        ItemPage page = pages.get(Math.min(guess / ItemPage.CAPACITY, pages.size() - 1));
        slot = guess % ItemPage.CAPACITY;
        return slot < page.size && page.hash(slot) == hash ? page : seekAt(placeOf(hash), hash);
    }

    private ItemPage seekAt(int place, long hash) {
        ItemPage page = pages.get(place);
        slot = page.find(hash);
        if (slot >= 0 && pages.size() > 1) {
            found = found.length == 0 ? new int[REMEMBERED] : found;
            found[(int) hash & (REMEMBERED - 1)] = place * ItemPage.CAPACITY + slot;
        }
        return page;
    }

    /**
     * Brings the hashes' slots and topics into the CPU's cache together. Serving them would miss them one after another, while
     * these loops are short enough for many misses to overlap. Each step has its own, since it needs what the one before has read.
     * The result means nothing.
     */
    long prefetch(long[] hashes, int count) {
        int[] places = new int[count];
        int[] slots = new int[count];
        long sum = 0;
        for (int i = 0; i < count; i++) {
            places[i] = placeOf(hashes[i]);
        }
        for (int i = 0; i < count; i++) {
            sum += pages.get(places[i]).touchFields();
        }
        for (int i = 0; i < count; i++) {
            sum += pages.get(places[i]).touchSlots(hashes[i]);
        }
        for (int i = 0; i < count; i++) {
            seekAt(places[i], hashes[i]);
            slots[i] = slot;
        }
        for (int i = 0; i < count; i++) {
            sum += slots[i] < 0 ? 0 : pages.get(places[i]).touch(slots[i]);
        }
        return sum;
    }

    /** A view, which lasts until the pages change. */
    List<ItemPage> over(HashRange range) {
        return pages.subList(placeOf(range.first()), placeOf(range.last()) + 1);
    }

    /** Makes a page start at this hash. */
    void cutAt(long hash) {
        int place = placeOf(hash);
        if (starts[place] != hash) {
            splice(place + 1, place + 1, List.of(pages.get(place).splitAt(hash)), new long[] {hash}, 0);
        }
    }

    /** Replaces the range's pages with those that {@code other} has for it. Only one of the two may go on using them. */
    void take(HashRange range, ItemPages other) {
        cutAround(range);
        other.cutAround(range);
        splice(
                placeOf(range.first()),
                placeOf(range.last()) + 1,
                other.over(range),
                other.starts,
                other.placeOf(range.first()));
    }

    private void cutAround(HashRange range) {
        cutAt(range.first());
        // After the last hash this wraps to the first, where a page always starts.
        cutAt(range.last() + 1);
    }

    private void splice(int from, int to, List<ItemPage> added, long[] addedStarts, int firstAdded) {
        int size = pages.size() - (to - from) + added.size();
        if (size > starts.length) {
            starts = Arrays.copyOf(starts, 2 * size);
        }
        System.arraycopy(starts, to, starts, from + added.size(), pages.size() - to);
        System.arraycopy(addedStarts, firstAdded, starts, from, added.size());
        pages.subList(from, to).clear();
        pages.addAll(from, added);
    }

    private int placeOf(long hash) {
        // A search without branches, since a processor can't guess those.
        int place = 0;
        for (int left = pages.size(); left > 1; left -= left >>> 1) {
            int middle = place + (left >>> 1);
            place = starts[middle] <= hash ? middle : place;
        }
        return place;
    }
}
