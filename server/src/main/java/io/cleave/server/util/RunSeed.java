package io.cleave.server.util;

import java.util.Random;

/**
 * Seeds a process's random choices of disks, so that a test can name and repeat them. The system property
 * {@code cleave.seed} sets it. Ids and secrets must never come from here. Thread-safe.
 */
public final class RunSeed {
    public static final long VALUE = Long.getLong("cleave.seed", new Random().nextLong());

    private static final Random SEEDS = new Random(VALUE);

    private RunSeed() {}

    public static Random newRandom() {
        return new Random(SEEDS.nextLong());
    }
}
