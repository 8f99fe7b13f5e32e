package io.cleave.core.archive;

import java.util.List;

/**
 * The span of offsets in which an archive has {@linkplain Extent#isGap gaps} where records were lost.
 *
 * @param to the offset after the last record that is lost
 */
public record Gaps(long from, long to) {
    public static final Gaps NONE = new Gaps(Long.MAX_VALUE, 0);

    public static Gaps among(List<Extent> segments) {
        Gaps all = NONE;
        for (Extent segment : segments) {
            all = segment.isGap() ? all.with(segment.gapFrom(), segment.end()) : all;
        }
        return all;
    }

    public Gaps with(long lostFrom, long lostTo) {
        return new Gaps(Math.min(from, lostFrom), Math.max(to, lostTo));
    }

    public boolean reachBeyond(long offset) {
        return to > offset;
    }

    /** For the operator of a compacted topic, which doesn't go on without those records. */
    public String describeFrom(long start) {
        return "it has lost records at the offsets %d to %d. Delete its records before %d with kafka-delete-records.sh or any admin client, or set cleanup.policy=delete and retention.ms=-1 to keep what is left"
                .formatted(Math.max(from, start), to - 1, to);
    }
}
