package io.cleave.core.ring;

import io.cleave.core.Invariant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;

/** Hashes from {@code first} to {@code last}, both included, in the order of signed numbers. */
public record HashRange(long first, long last) {
    public static final HashRange ALL = new HashRange(Long.MIN_VALUE, Long.MAX_VALUE);

    public HashRange {
        Invariant.check(first <= last, "a range ends before it starts");
    }

    /** The {@code index}th of {@code count} ranges of equal width that cover every hash. */
    public static HashRange evenShare(int index, int count) {
        long width = Long.divideUnsigned(-1L, count);
        long first = Long.MIN_VALUE + width * index;
        return new HashRange(first, index == count - 1 ? Long.MAX_VALUE : first + width - 1);
    }

    /** The index of the {@link #evenShare} that holds a hash. */
    public static int evenShareOf(long hash, int count) {
        return (int) Math.min(count - 1, Long.divideUnsigned(hash - Long.MIN_VALUE, Long.divideUnsigned(-1L, count)));
    }

    /** How much of all hashes it covers, up to 1. */
    public double share() {
        long width = last - first;
        return ((width < 0 ? width + 0x1p64 : width) + 1) / 0x1p64;
    }

    public boolean contains(long hash) {
        return first <= hash && hash <= last;
    }

    public boolean overlaps(HashRange other) {
        return first <= other.last && other.first <= last;
    }

    /** The two must overlap. */
    public HashRange intersection(HashRange other) {
        return new HashRange(Math.max(first, other.first), Math.min(last, other.last));
    }

    /** What is left of this range, in no, one or two parts. */
    public List<HashRange> without(HashRange other) {
        List<HashRange> parts = new ArrayList<>();
        if (first < other.first) {
            parts.add(new HashRange(first, Math.min(last, other.first - 1)));
        }
        if (last > other.last) {
            parts.add(new HashRange(Math.max(first, other.last + 1), last));
        }
        return parts;
    }

    /** A hash as people see it: its distance from the ring's start, so that the ring reads 0000… to ffff…. */
    public static String format(long hash) {
        return HexFormat.of().toHexDigits(hash - Long.MIN_VALUE);
    }

    public static long parse(String formatted) {
        return Long.parseUnsignedLong(formatted, 16) + Long.MIN_VALUE;
    }

    /** Checks that {@code ranges}, in order, cover every hash exactly once. */
    public static <T> void checkCoverage(List<T> ranges, Function<T, HashRange> rangeOf) {
        for (int i = 0; i < ranges.size(); i++) {
            checkSeams(ranges, rangeOf, i);
        }
        Invariant.check(!ranges.isEmpty(), "the ring is empty");
    }

    /** Checks that the range at {@code index} meets its neighbours, or the ring's ends, exactly. */
    public static <T> void checkSeams(List<T> ranges, Function<T, HashRange> rangeOf, int index) {
        HashRange range = rangeOf.apply(ranges.get(index));
        boolean meetsBelow = index == 0
                ? range.first == Long.MIN_VALUE
                : rangeOf.apply(ranges.get(index - 1)).last + 1 == range.first;
        boolean meetsAbove = index == ranges.size() - 1
                ? range.last == Long.MAX_VALUE
                : range.last < Long.MAX_VALUE && range.last + 1 == rangeOf.apply(ranges.get(index + 1)).first;
        Invariant.check(meetsBelow && meetsAbove, "the ring has a gap or an overlap");
    }

    /** The index of the last of the ascending {@code ranges} that starts at or below {@code hash}, or -1. */
    public static <T> int floorIndex(List<T> ranges, Function<T, HashRange> rangeOf, long hash) {
        int low = 0;
        int high = ranges.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (rangeOf.apply(ranges.get(middle)).first <= hash) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low - 1;
    }

    /** The index of the last of the ascending {@code firsts} that is at most {@code hash}, or -1. */
    public static int floorIndex(long[] firsts, long hash) {
        int found = Arrays.binarySearch(firsts, hash);
        return found >= 0 ? found : -found - 2;
    }

    @Override
    public String toString() {
        return format(first) + "-" + format(last);
    }
}
