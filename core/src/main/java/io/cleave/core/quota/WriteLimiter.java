package io.cleave.core.quota;

import io.cleave.core.protocol.Quotas;
import org.jspecify.annotations.Nullable;

/**
 * One token's write rate at one node. Its appends get what its changes to groups and topics leave. Those wait only for their own writes, or a
 * backlog of appends would make its consumers miss their heartbeats. Thread-safe.
 */
public final class WriteLimiter {
    /** More than a group can hold, so that one rebalance never waits, however low the rate. */
    static final long CHANGES_BURST_BYTES = 4 << 20;

    private final RateLimiter all;
    private final RateLimiter changes;

    public WriteLimiter(String token) {
        all = new RateLimiter(token, false);
        changes = new RateLimiter(token, false, CHANGES_BURST_BYTES);
    }

    public void setQuota(long quota, long nowNanos) {
        all.setQuota(quota, nowNanos);
        changes.setQuota(quota, nowNanos);
    }

    /** Appends can make a share small, so the changes keep the whole quota at each node. */
    public void setShare(long share, long nowNanos) {
        all.setShare(share, nowNanos);
    }

    /** Returns the nanoseconds to wait. */
    public long chargeAppends(long bytes, long nowNanos) {
        return all.charge(bytes, nowNanos);
    }

    /** Returns the nanoseconds to wait. */
    public long chargeChanges(long bytes, long nowNanos) {
        if (bytes > 0) {
            // They may exceed this node's share, so the lease holder takes them from every node's appends.
            all.countWithoutCharging(bytes, nowNanos);
        }
        return changes.charge(bytes, nowNanos);
    }

    /** As in {@link RateLimiter#report}. */
    public Quotas.@Nullable RateUsage report(long nowNanos) {
        return all.report(nowNanos);
    }
}
