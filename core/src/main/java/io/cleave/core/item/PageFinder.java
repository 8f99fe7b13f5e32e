package io.cleave.core.item;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;

/** An {@link ItemMap}'s pages again, in arrays. Every append searches them, and a tree costs two cache misses at each level. */
final class PageFinder {
    private final List<ItemPage> pages;
    private long[] firstHashes;

    PageFinder(SortedMap<Long, ItemPage> byFirstHash) {
        pages = new ArrayList<>(byFirstHash.values());
        firstHashes = byFirstHash.keySet().stream().mapToLong(Long::longValue).toArray();
    }

    ItemPage pageOf(long hash) {
        return pages.get(placeOf(hash));
    }

    void add(long firstHash, ItemPage page) {
        int place = placeOf(firstHash) + 1;
        if (pages.size() == firstHashes.length) {
            firstHashes = Arrays.copyOf(firstHashes, 2 * pages.size());
        }
        System.arraycopy(firstHashes, place, firstHashes, place + 1, pages.size() - place);
        firstHashes[place] = firstHash;
        pages.add(place, page);
    }

    private int placeOf(long hash) {
        int found = Arrays.binarySearch(firstHashes, 0, pages.size(), hash);
        return found >= 0 ? found : -found - 2;
    }
}
