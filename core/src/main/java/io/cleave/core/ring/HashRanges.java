package io.cleave.core.ring;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** The union of some ranges. */
public final class HashRanges {
    public static final HashRanges ALL = new HashRanges(List.of(HashRange.ALL));

    /** Ascending, and none overlaps or touches the next. */
    private final List<HashRange> ranges = new ArrayList<>();

    public HashRanges(Collection<HashRange> parts) {
        parts.stream().sorted(Comparator.comparingLong(HashRange::first)).forEachOrdered(this::add);
    }

    /** Ascending, and none overlaps or touches the next. */
    public List<HashRange> toList() {
        return List.copyOf(ranges);
    }

    public boolean contains(long hash) {
        return containsAll(hash, hash);
    }

    public boolean covers(HashRange range) {
        return containsAll(range.first(), range.last());
    }

    public HashRanges without(Collection<HashRange> others) {
        List<HashRange> parts = ranges;
        for (HashRange other : others) {
            parts = parts.stream().flatMap(part -> part.without(other).stream()).toList();
        }
        return new HashRanges(parts);
    }

    private boolean containsAll(long first, long last) {
        int index = HashRange.floorIndex(ranges, range -> range, first);
        return index >= 0 && last <= ranges.get(index).last();
    }

    private void add(HashRange next) {
        int top = ranges.size() - 1;
        if (top < 0
                || (next.first() > ranges.get(top).last()
                        && next.first() - 1 != ranges.get(top).last())) {
            ranges.add(next);
        } else if (next.last() > ranges.get(top).last()) {
            ranges.set(top, new HashRange(ranges.get(top).first(), next.last()));
        }
    }
}
