package io.cleave.core.metrics;

import java.util.stream.LongStream;

/** The one rule by which a machine, a disk, a copy or a relay counts as slow: it takes over twice the usual time, and noticeably more. */
public final class Slowness {
    private static final long NOTICEABLE_MICROS = 3000;

    private Slowness() {}

    /** From 1 on it is slow. */
    public static double of(long micros, long usualMicros) {
        return micros / (double) (2 * usualMicros + NOTICEABLE_MICROS);
    }

    public static boolean isSlow(long micros, long usualMicros) {
        return of(micros, usualMicros) >= 1;
    }

    /** The lower median of those that were measured, or 0 if none was. */
    public static long usual(LongStream micros) {
        long[] sorted = micros.filter(each -> each > 0).sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }
}
