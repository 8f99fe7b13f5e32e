package io.cleave.core.metrics;

import java.time.Duration;

/**
 * How long something has lately taken: the mean of the last few spells, without the worst of them. So one hiccup counts for
 * nothing, and trouble that lasts shows after two spells. It allocates nothing, and belongs to one thread.
 */
public final class RecentWaits {
    /** For what a node reports of itself and of its copies. */
    public static final Duration USUAL_SPELL = Duration.ofMillis(100);

    private static final int SPELLS = 8;

    private final long spellNanos;
    private final long lastsNanos;
    private final long[] means = new long[SPELLS];
    private long spells;
    private long openSumNanos;
    private long openCount;
    private long closedAtNanos;

    /** @param lasts after so long without news, all is forgotten */
    public RecentWaits(Duration spell, Duration lasts, long nowNanos) {
        spellNanos = spell.toNanos();
        lastsNanos = lasts.toNanos();
        closedAtNanos = nowNanos;
    }

    public void add(long waitNanos, long nowNanos) {
        addAll(waitNanos, 1, nowNanos);
    }

    public void addAll(long sumNanos, long count, long nowNanos) {
        openSumNanos += sumNanos;
        openCount += count;
        if (openCount > 0 && nowNanos - closedAtNanos >= spellNanos) {
            spells = isForgotten(nowNanos) ? 0 : spells;
            means[(int) (spells++ % SPELLS)] = openSumNanos / openCount;
            openSumNanos = 0;
            openCount = 0;
            closedAtNanos = nowNanos;
        }
    }

    /** It is 0 if too little is known, and otherwise at least 1. */
    public long micros(long nowNanos) {
        int known = (int) Math.min(spells, SPELLS);
        if (known < 2 || isForgotten(nowNanos)) {
            return 0;
        }
        long sum = 0;
        long worst = 0;
        for (int i = 0; i < known; i++) {
            sum += means[i];
            worst = Math.max(worst, means[i]);
        }
        return Math.max(1, (sum - worst) / (known - 1) / 1000);
    }

    /** The time that it has taken, at least, in two of the last few spells. It is 0 if too little is known. */
    long lastingMicros(int few, long nowNanos) {
        long worst = 0;
        long second = 0;
        for (long spell = Math.max(0, spells - few); spell < spells; spell++) {
            long mean = means[(int) (spell % SPELLS)];
            second = Math.max(second, Math.min(worst, mean));
            worst = Math.max(worst, mean);
        }
        return isForgotten(nowNanos) ? 0 : second / 1000;
    }

    private boolean isForgotten(long nowNanos) {
        return nowNanos - closedAtNanos > lastsNanos;
    }
}
