package io.cleave.core.item;

import io.cleave.core.ring.HashRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Pages that cover all hashes between them, in order. Every append looks its page up three times, so their bounds lie side by
 * side in one array.
 */
final class ItemPages {
    private final List<ItemPage> pages = new ArrayList<>(List.of(new ItemPage()));

    /** The lowest hash that each page may hold, and room to grow. */
    private long[] starts = {Long.MIN_VALUE};

    ItemPage of(long hash) {
        return pages.get(placeOf(hash));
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
