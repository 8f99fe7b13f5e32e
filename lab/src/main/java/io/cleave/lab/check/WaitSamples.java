package io.cleave.lab.check;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A random sample of the acknowledged appends, with as many of each size of wait as of any other. So it stays small, and still
 * has hundreds of the slowest 1%.
 */
public final class WaitSamples {
    private static final int PER_SIZE = 128;
    private static final int SIZES_PER_DOUBLING = 4;

    /**
     * One append's wait in microseconds, as its client saw it.
     *
     * @param relay or a negative number
     * @param generator from when it was due until the lab first offered it to its client
     * @param client from then until its first attempt, which includes waiting for room in a full buffer
     * @param retries from then until its last attempt
     * @param attempt the last one
     */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Sample(
            int owner, int relay, long answeredAt, long generator, long client, long retries, long attempt) {
        public long whole() {
            return generator + client + retries + attempt;
        }
    }

    /** @param appends of about one size of wait, for which the samples stand */
    public record Stratum(boolean hot, long appends, List<Sample> samples) {}

    private record Key(boolean hot, int size) {}

    /** Keeps the samples with the lowest lots, so two reservoirs merge into a fair sample of both. */
    private static final class Reservoir {
        final TreeMap<Long, Sample> byLot = new TreeMap<>();
        long appends;

        void offer(long lot, Sample sample) {
            if (byLot.size() < PER_SIZE || lot < byLot.lastKey()) {
                byLot.put(lot, sample);
                if (byLot.size() > PER_SIZE) {
                    byLot.pollLastEntry();
                }
            }
        }
    }

    private final Map<Key, Reservoir> reservoirs = new HashMap<>();

    /** @param lot a hash of which append it is */
    void record(boolean hot, long lot, Sample sample) {
        int size = (int) (SIZES_PER_DOUBLING * Math.log((double) Math.max(1, sample.whole())) / Math.log(2));
        Reservoir reservoir = reservoirs.computeIfAbsent(new Key(hot, size), absent -> new Reservoir());
        reservoir.appends++;
        reservoir.offer(lot, sample);
    }

    void add(WaitSamples other) {
        other.reservoirs.forEach((key, theirs) -> {
            Reservoir own = reservoirs.computeIfAbsent(key, absent -> new Reservoir());
            own.appends += theirs.appends;
            theirs.byLot.forEach(own::offer);
        });
    }

    List<Stratum> strata() {
        List<Stratum> strata = new ArrayList<>();
        reservoirs.forEach(
                (key, kept) -> strata.add(new Stratum(key.hot(), kept.appends, List.copyOf(kept.byLot.values()))));
        return strata;
    }
}
