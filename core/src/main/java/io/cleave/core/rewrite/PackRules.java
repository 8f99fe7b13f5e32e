package io.cleave.core.rewrite;

import io.cleave.core.table.PackTiers;
import io.cleave.core.topic.settings.TopicSettings;
import java.util.function.LongUnaryOperator;

/**
 * Chooses the {@linkplain PackTiers tier} for what one rewrite copies, so that a record is copied once or twice in its life and
 * leaves the disks soon after it. Any choice is safe.
 *
 * @param logAgeMs how long an incarnation's own log keeps its entries, or 0 if all is to be copied there
 * @param ageBefore by offset, how old all earlier records are known to be
 */
public record PackRules(long logAgeMs, long retentionMs, LongUnaryOperator ageBefore) {
    public static final PackRules OFF = new PackRules(0, 0, offset -> 0);

    /** Young records wait this many times as long as they have lived, so that the topic's next ones can join them. */
    private static final int GATHERING = 16;

    /** The same for records without an end. A deleted topic's bytes stay for that long too. */
    private static final int GROWTH_FOR_EVER = 4;

    /** An owner moves a start about this share of the retention late. */
    private static final int LATENESS_SHARE = 8;

    /** For stays whose length hardly matters, so that an owner has few logs open. */
    private static final int COARSE = PackTiers.PER_DOUBLING / 2;

    /** @param gathers whether it lasts long enough for the topic's younger records too */
    record Choice(int tier, boolean gathers) {
        static final Choice OWN_LOG = new Choice(PackTiers.NONE, true);

        /** Whether a small neighbour in that log should be copied along. */
        boolean takesIn(long logId) {
            int theirs = PackTiers.of(logId);
            return gathers && (theirs == PackTiers.NONE || theirs + PackTiers.PER_DOUBLING <= tier);
        }
    }

    /** For records that must leave a log of that tier, and end at that offset. */
    Choice forRecords(int fromTier, long end) {
        if (logAgeMs == 0) {
            return Choice.OWN_LOG;
        }
        double livedMs = lifeMsOf(fromTier);
        if (retentionMs == TopicSettings.UNLIMITED) {
            return new Choice(PackTiers.lasting(GROWTH_FOR_EVER * livedMs, COARSE), true);
        }
        if (retentionMs - ageBefore.applyAsLong(end) < livedMs) {
            return new Choice(PackTiers.lasting(leftMs(end), COARSE), false);
        }
        double wholeMs = (double) retentionMs + (double) retentionMs / LATENESS_SHARE;
        return wholeMs <= 4 * GATHERING * livedMs
                ? new Choice(PackTiers.lasting(wholeMs, 1), true)
                : new Choice(PackTiers.lasting(GATHERING * livedMs, COARSE), true);
    }

    /** For a catalogue that has outlasted a log of that tier unchanged. It changes when its first segment, which ends there, goes. */
    int forCatalogue(int fromTier, long firstEnd) {
        return logAgeMs == 0
                ? PackTiers.NONE
                : PackTiers.lasting(Math.min(GATHERING * lifeMsOf(fromTier), leftMs(firstEnd)), COARSE);
    }

    private double leftMs(long end) {
        return (double) Math.max(0, retentionMs - ageBefore.applyAsLong(end)) + (double) retentionMs / LATENESS_SHARE;
    }

    private double lifeMsOf(int tier) {
        return (double) (tier == PackTiers.NONE ? logAgeMs : PackTiers.lifeMs(tier));
    }
}
