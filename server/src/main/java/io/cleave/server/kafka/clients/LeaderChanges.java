package io.cleave.server.kafka.clients;

import java.time.Duration;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Tells one connection of a moved partition in two steps. Without idempotence, librdkafka sends to a new leader as soon as it hears of
 * it, ahead of the batches that the former one has yet to refuse. So it is first told that there is no leader, and holds its records
 * back until those have returned to its queue. Thread-safe.
 */
public final class LeaderChanges {
    /** Just under the 250 ms after which it asks again. */
    static final Duration TIME_FOR_REFUSALS = Duration.ofMillis(200);

    private long settledRing;
    private long announcedRing;
    private long announcedAtNanos;

    /** @param ringVersion at the connection's first append */
    LeaderChanges(long ringVersion) {
        settledRing = ringVersion;
        announcedRing = ringVersion;
    }

    /** A leader's epoch is the version of the ring that gave it the partition. */
    public synchronized void withholdNewLeaders(MetadataResponseData response, long nowNanos) {
        if (nowNanos - announcedAtNanos >= TIME_FOR_REFUSALS.toNanos()) {
            settledRing = announcedRing;
        }
        long newest = settledRing;
        for (var topic : response.topics()) {
            for (var partition : topic.partitions()) {
                if (partition.leaderEpoch() > settledRing) {
                    newest = Math.max(newest, partition.leaderEpoch());
                    partition.setLeaderId(-1).setErrorCode(Errors.LEADER_NOT_AVAILABLE.code());
                }
            }
        }
        // A later move doesn't prolong the wait for an earlier one.
        if (announcedRing == settledRing) {
            announcedRing = newest;
            announcedAtNanos = nowNanos;
        }
    }
}
