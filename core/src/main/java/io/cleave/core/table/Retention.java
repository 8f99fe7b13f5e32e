package io.cleave.core.table;

import io.cleave.core.Units;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * How long records are kept. It is in the table, so that no single process's configuration can delete records, and the
 * history says who changed it.
 *
 * @param ageMs records are kept for at least this long, unless the size limit removes them sooner
 * @param maxBytes how much disk one node may use for records before the oldest are deleted, or {@link #UNLIMITED}
 * @param reclaimAfterMs the age at which a log's bytes are reclaimed, once the records among them that are
 *     still wanted have been rewritten, or {@link #AUTOMATIC}
 */
public record Retention(long ageMs, long maxBytes, long reclaimAfterMs) {
    public static final long UNLIMITED = 0;
    public static final long AUTOMATIC = 0;
    public static final Retention DEFAULT = of(Duration.ofDays(7));

    /** Of the logs, where the lease holder chooses it. */
    public static final Duration SHORTEST_EARLY_AGE = Duration.ofSeconds(20);

    public static final String RULE = "the retention's age is from 1s to 36500d, and a size limit is 64 MiB or more;"
            + " a time for reclaiming is from 1s to 36500d too, and can't be combined with a size limit";

    private static final Duration MIN_AGE = Duration.ofSeconds(1);
    private static final Duration MAX_AGE = Duration.ofDays(36_500);
    public static final Retention LONGEST = of(MAX_AGE);
    private static final long MIN_SIZE_LIMIT = 64 << 20;
    private static final Duration MAX_GRAIN = Duration.ofHours(1);
    private static final Duration LEAST_DEFAULT_STAY = Duration.ofHours(1);
    private static final int SHARES_OF_AGE = 8;
    private static final int SHARES_OF_SIZE = 16;
    private static final int LEAST_LOG_AGES_PER_PACK = 4;
    private static final double TARGET_SHARE = 0.95;

    public Retention(long ageMs, long maxBytes) {
        this(ageMs, maxBytes, AUTOMATIC);
    }

    public static Retention of(Duration age) {
        return new Retention(age.toMillis(), UNLIMITED);
    }

    public boolean isValid() {
        return ageMs >= MIN_AGE.toMillis()
                && ageMs <= MAX_AGE.toMillis()
                && (reclaimAfterMs == AUTOMATIC
                        || (!limitsSize()
                                && of(Duration.ofMillis(reclaimAfterMs)).isValid()))
                && (!limitsSize() || maxBytes >= MIN_SIZE_LIMIT);
    }

    public Duration age() {
        return Duration.ofMillis(ageMs);
    }

    /** @param earlyAgeMs as in {@link Rounds} */
    public Retention ofLogs(long earlyAgeMs) {
        long latestMs = reclaimAfterMs == AUTOMATIC ? ageMs : Math.min(ageMs, reclaimAfterMs);
        long reclaimAgeMs = earlyAgeMs == 0 ? latestMs : Math.min(latestMs, earlyAgeMs);
        return reclaimAgeMs == ageMs ? this : new Retention(reclaimAgeMs, maxBytes);
    }

    /** Whether logs go before the retention is over, so that ordinary topics are rewritten too. */
    public boolean keepsEveryTopic(long earlyAgeMs) {
        return ofLogs(earlyAgeMs).ageMs < ageMs;
    }

    /** Whether the lease holder may shorten the reclaim age. Every topic is then kept, and a size limit deletes nothing of those. */
    public boolean allowsEarlyReclaim() {
        return reclaimAfterMs == AUTOMATIC && !limitsSize();
    }

    /**
     * How long a pack may lie unmoved, which bounds how long deleted records stay in it. By default that is just enough for records
     * with the cluster's retention, which owners trim a little late.
     */
    public long longestStayMs() {
        return reclaimAfterMs == AUTOMATIC || neverReclaimsEarly()
                ? Math.max(LEAST_DEFAULT_STAY.toMillis(), ageMs + ageMs / 4)
                : reclaimAfterMs;
    }

    /** Whether a pack could stay several times as long as logs of that age. A size limit takes the oldest first, whatever their tier. */
    public boolean leavesTimeForPacks(long logAgeMs) {
        return !limitsSize() && longestStayMs() >= LEAST_LOG_AGES_PER_PACK * logAgeMs;
    }

    /** Whether the lease holder may have every topic packed, which takes much shorter logs. */
    public boolean mayPackEveryTopic() {
        return !limitsSize()
                && !neverReclaimsEarly()
                && ofLogs(0).ageMs >= LEAST_LOG_AGES_PER_PACK * SHORTEST_EARLY_AGE.toMillis();
    }

    private boolean neverReclaimsEarly() {
        return reclaimAfterMs == MAX_AGE.toMillis();
    }

    public boolean limitsSize() {
        return maxBytes != UNLIMITED;
    }

    public boolean isExceededBy(long bytes) {
        return limitsSize() && bytes > maxBytes;
    }

    /** What a disk that exceeds the size limit is cut down to. It is a little less, so that the next cut isn't due at once. */
    public long targetBytes() {
        return (long) (TARGET_SHARE * maxBytes);
    }

    /** How much time a ledger, a bookie's file or a checkpoint usually spans. Each is deleted only as a whole. */
    public Duration grain() {
        return Collections.min(List.of(MAX_GRAIN, longestGrain()));
    }

    /** How much time one of those may span when there is a reason to make few of them. */
    public Duration longestGrain() {
        return age().dividedBy(SHARES_OF_AGE);
    }

    /** What {@link #grain} is to the age: by how much a disk may grow within one file, ledger or checkpoint. */
    public long grainBytes() {
        return limitsSize() ? maxBytes / SHARES_OF_SIZE : Long.MAX_VALUE;
    }

    /** Whether this could delete a record that the other would keep. */
    public boolean keepsLessThan(Retention other) {
        return ageMs < other.ageMs || limitsSizeMoreThan(other);
    }

    /**
     * Whether topics that the other spares from the size limit may fall under this one's. A topic is spared only while its
     * own retention is longer than the cluster's.
     */
    public boolean sparesFewerThan(Retention other) {
        return limitsSize() && ageMs > other.ageMs;
    }

    /** Whether changing the table's retention to this could delete a record that would have stayed. */
    public boolean needsConfirmingIn(Table table) {
        // Without the gate no topic is spared.
        return keepsLessThan(table.retention()) || (table.rounds().gated() && sparesFewerThan(table.retention()));
    }

    public boolean limitsSizeMoreThan(Retention other) {
        return limitsSize() && (!other.limitsSize() || maxBytes < other.maxBytes);
    }

    public String describe() {
        return Units.duration(age())
                + (limitsSize() ? ", or " + Units.bytes(maxBytes) + " on each node" : "")
                + (reclaimAfterMs == AUTOMATIC
                        ? ""
                        : ", with dead bytes reclaimed after " + Units.duration(Duration.ofMillis(reclaimAfterMs)));
    }
}
