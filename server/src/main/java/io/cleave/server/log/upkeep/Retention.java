package io.cleave.server.log.upkeep;

import io.cleave.server.config.Config;
import io.cleave.server.config.ConfigException;
import io.cleave.server.config.Setting;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** How long records are kept, and the rhythms that follow from that. */
public record Retention(Duration age) {
    private static final Duration LEAST_AGE = Duration.ofSeconds(1);
    private static final Duration COARSEST_GRAIN = Duration.ofHours(1);
    private static final Duration LONGEST_LEDGER = Duration.ofDays(30);
    private static final int LEDGERS_BY_AGE = 4096;
    private static final int GRAINS = 8;
    private static final int PASSES_PER_GRAIN = 4;

    public static Retention of(Config config) {
        Duration age = config.duration(Setting.RETENTION);
        if (age.compareTo(LEAST_AGE) < 0) {
            throw new ConfigException(
                    "retention can't be under 1s; to keep records for good, give it an age such as 36500d");
        }
        return new Retention(age);
    }

    /** How much time one bookie's file or one checkpoint may span. Each goes only as a whole. */
    public Duration grain() {
        return Collections.min(List.of(COARSEST_GRAIN, age.dividedBy(GRAINS)));
    }

    /** The grain, unless that would give a log more ledgers than its chain has room for in the store. */
    public Duration ledgerSpan() {
        Duration share = Collections.min(List.of(LONGEST_LEDGER, age.dividedBy(LEDGERS_BY_AGE)));
        return Collections.max(List.of(grain(), share));
    }

    Duration betweenPasses() {
        return grain().dividedBy(PASSES_PER_GRAIN);
    }
}
