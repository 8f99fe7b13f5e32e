package io.cleave.core.topic;

import java.time.Duration;

/** A stock producer's id is random, apart from 16 bits with the minute in which it was given out. */
public final class ProducerIds {
    private static final int RANDOM_BITS = 47;
    private static final long MINUTES = 1 << 16;
    private static final long MINUTE_MILLIS = Duration.ofMinutes(1).toMillis();

    private ProducerIds() {}

    public static long issuedAt(long wallMillis, long random) {
        return Math.floorMod(wallMillis / MINUTE_MILLIS, MINUTES) << RANDOM_BITS | random >>> (Long.SIZE - RANDOM_BITS);
    }

    /** The start of the last such minute, allowing for an issuer whose clock is a minute ahead. The minutes repeat after 45 days. */
    static long issuedAtMillis(long id, long nowMillis) {
        long latest = nowMillis / MINUTE_MILLIS + 1;
        return (latest - Math.floorMod(latest - (id >>> RANDOM_BITS), MINUTES)) * MINUTE_MILLIS;
    }
}
