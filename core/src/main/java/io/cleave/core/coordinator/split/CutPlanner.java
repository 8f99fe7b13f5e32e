package io.cleave.core.coordinator.split;

import io.cleave.core.coordinator.request.Cut;
import io.cleave.core.coordinator.request.RefusedException;
import io.cleave.core.load.Load;
import io.cleave.core.protocol.Control.Slice;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Divides a surveyed partition. The pieces come back as slices too, with their topics and load. */
final class CutPlanner {
    static final int MAX_WAYS = 64;

    /** A load below this is noise. */
    private static final double IDLE = 1;

    /** Loads within this share of an even piece count as equal. */
    private static final double NEAR_TIE = 0.2;

    private final HashRange range;
    private final List<Slice> slices;
    private final Slice whole;

    CutPlanner(HashRange range, List<Slice> slices) {
        this.range = range;
        this.slices = slices;
        this.whole = measure(range);
    }

    Slice whole() {
        return whole;
    }

    List<Slice> pieces(Cut cut) {
        SortedSet<Long> starts = new TreeSet<>();
        if (cut instanceof Cut.ByLoad byLoad) {
            starts.addAll(share(byLoad.ways(), whole.load().total() < IDLE ? Slice::topics : this::mostlyLoad));
        } else if (cut instanceof Cut.ByTopics byTopics) {
            starts.addAll(share(byTopics.ways(), Slice::topics));
        } else if (cut instanceof Cut.At at) {
            starts.addAll(checked(at.hashes()));
        } else {
            starts.addAll(around(((Cut.Isolating) cut).topic()));
        }
        List<Slice> pieces = new ArrayList<>();
        long first = range.first();
        for (long start : starts) {
            pieces.add(measure(new HashRange(first, start - 1)));
            first = start;
        }
        pieces.add(measure(new HashRange(first, range.last())));
        return pieces;
    }

    /** The lightest, which relieves the source most. Of those that nearly tie, the one that would cost most to copy. */
    Slice staying(List<Slice> pieces) {
        double lightest =
                pieces.stream().mapToDouble(piece -> piece.load().total()).min().orElseThrow();
        double slack = Math.max(IDLE, NEAR_TIE * whole.load().total() / pieces.size());
        return pieces.stream()
                .filter(piece -> piece.load().total() <= lightest + slack)
                .max(Comparator.comparingLong(Slice::topics))
                .orElseThrow();
    }

    /**
     * Each part of the load counts by the cube of its share of the whole. Where the parts lie in different places, the
     * scarcest is then shared out about as evenly as the total. Topics count for a hundredth, so that where the load leaves a
     * choice, they are shared out too.
     */
    private double mostlyLoad(Slice slice) {
        double ofSlice = 0;
        double ofWhole = 0;
        for (Load.Part part : Load.Part.values()) {
            double cost = whole.load().cost(part);
            double scarcity = cost * cost;
            double own = slice.load().cost(part);
            if (part == Load.Part.APPENDS && cost > 0) {
                // A busy topic's records come in few batches. They cost little, but are what an operator sees.
                own = (own
                                + cost
                                        * slice.load().appends()
                                        / Math.max(IDLE, whole.load().appends()))
                        / 2;
            }
            ofSlice += scarcity * own;
            ofWhole += scarcity * cost;
        }
        return ofSlice / ofWhole + 0.01 * slice.topics() / Math.max(1, whole.topics());
    }

    /** Each piece aims at an equal share of what is left, so one very busy topic doesn't skew those after it. */
    private List<Long> share(int ways, ToDoubleFunction<Slice> weight) {
        if (ways < 2 || ways > MAX_WAYS) {
            throw RefusedException.invalid("a partition splits 2 to %d ways, not %d".formatted(MAX_WAYS, ways));
        }
        if (slices.size() < ways || whole.topics() == 0) {
            return evenly(ways);
        }
        List<Long> starts = new ArrayList<>();
        double left = slices.stream().mapToDouble(weight).sum();
        int next = 0;
        for (int remaining = ways; remaining > 1; remaining--) {
            double aim = left / remaining;
            double taken = weight.applyAsDouble(slices.get(next++));
            while (next <= slices.size() - remaining && taken + weight.applyAsDouble(slices.get(next)) / 2 < aim) {
                taken += weight.applyAsDouble(slices.get(next++));
            }
            left -= taken;
            starts.add(slices.get(next).range().first());
        }
        return starts;
    }

    private List<Long> evenly(int ways) {
        long step = width(range.first(), range.last())
                .divide(BigInteger.valueOf(ways))
                .longValue();
        if (step == 0) {
            throw RefusedException.conflict(
                    "the partition is too narrow to split %d ways, and a topic can't be divided; move it instead"
                            .formatted(ways));
        }
        return IntStream.range(1, ways).mapToObj(i -> range.first() + step * i).toList();
    }

    private List<Long> checked(List<Long> hashes) {
        if (hashes.isEmpty() || hashes.size() >= MAX_WAYS) {
            throw RefusedException.invalid("give 1 to " + (MAX_WAYS - 1) + " points to cut at");
        }
        for (long hash : hashes) {
            if (!range.contains(hash) || hash == range.first()) {
                throw RefusedException.invalid(
                        "%s doesn't divide the partition, which covers %s".formatted(HashRange.format(hash), range));
            }
        }
        return hashes;
    }

    private List<Long> around(String topic) {
        long hash = PartitionRef.labelled(topic).hash();
        if (!range.contains(hash)) {
            throw RefusedException.invalid(
                    "topic %s is not in that partition; 'cleave topic locate' finds it".formatted(topic));
        }
        HashRange own = slices.stream()
                .filter(slice -> slice.range().contains(hash) && slice.topics() == 1)
                .map(Slice::range)
                .findFirst()
                .orElse(new HashRange(hash, hash));
        if (own.equals(range)) {
            throw RefusedException.conflict(
                    "topic %s already has the partition to itself; move it instead".formatted(topic));
        }
        List<Long> starts = new ArrayList<>();
        if (own.first() > range.first()) {
            starts.add(own.first());
        }
        if (own.last() < range.last()) {
            starts.add(own.last() + 1);
        }
        return starts;
    }

    /** A slice that lies only partly in the piece counts in proportion. */
    private Slice measure(HashRange piece) {
        double topics = 0;
        Load load = Load.NONE;
        for (Slice slice : slices) {
            HashRange own = slice.range();
            if (own.overlaps(piece)) {
                double share = width(Math.max(own.first(), piece.first()), Math.min(own.last(), piece.last()))
                                .doubleValue()
                        / width(own.first(), own.last()).doubleValue();
                topics += share * slice.topics();
                load = load.plus(slice.load().times(share));
            }
        }
        return new Slice(piece, Math.round(topics), load);
    }

    private static BigInteger width(long first, long last) {
        return BigInteger.valueOf(last).subtract(BigInteger.valueOf(first)).add(BigInteger.ONE);
    }
}
