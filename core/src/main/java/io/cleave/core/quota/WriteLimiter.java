package io.cleave.core.quota;

import io.cleave.core.protocol.Quotas;
import org.jspecify.annotations.Nullable;

/**
 * One token's write rate at one node. Its appends get what its groups and its changes to topics leave. The groups wait only for their own writes, or a
 * backlog of the others would make its consumers miss their heartbeats. Thread-safe.
 */
public final class WriteLimiter {
    /** More than a group can hold, so that one rebalance never waits, however low the rate. */
    static final long GROUPS_BURST_BYTES = 4 << 20;

    /** Enough to create some 20,000 topics. */
    static final long TOPICS_BURST_BYTES = 4 << 20;

    private final RateLimiter all;
    private final RateLimiter groups;
    private final RateLimiter commits;
    private final RateLimiter topics;

    public WriteLimiter(String token) {
        all = new RateLimiter(token, false);
        groups = new RateLimiter(token, false, GROUPS_BURST_BYTES);
        commits = new RateLimiter(token, false, GROUPS_BURST_BYTES);
        topics = new RateLimiter(token, false, TOPICS_BURST_BYTES);
    }

    public void setQuota(long quota, long nowNanos) {
        all.setQuota(quota, nowNanos);
        groups.setQuota(quota, nowNanos);
        commits.setQuota(quota, nowNanos);
        topics.setQuota(quota, nowNanos);
    }

    /** Appends can make a share small, so the others keep the whole quota at each node. */
    public void setShare(long share, long nowNanos) {
        all.setShare(share, nowNanos);
    }

    /** Returns the nanoseconds to wait. */
    public long chargeAppends(long bytes, long nowNanos) {
        return all.charge(bytes, nowNanos);
    }

    /** Returns the nanoseconds to wait. */
    public long chargeGroups(long bytes, long nowNanos) {
        return chargeBesideAppends(groups, bytes, nowNanos);
    }

    /** Apart from the groups' other writes, so that no join waits for them. Returns the nanoseconds to wait. */
    public long chargeCommits(long bytes, long nowNanos) {
        return chargeBesideAppends(commits, bytes, nowNanos);
    }

    /** For creating, editing, trimming and deleting them. Returns the nanoseconds to wait. */
    public long chargeTopics(long bytes, long nowNanos) {
        return chargeBesideAppends(topics, bytes, nowNanos);
    }

    private long chargeBesideAppends(RateLimiter own, long bytes, long nowNanos) {
        if (bytes > 0) {
            // They may exceed this node's share, so the lease holder takes them from every node's appends.
            all.countWithoutCharging(bytes, nowNanos);
        }
        return own.charge(bytes, nowNanos);
    }

    /** As in {@link RateLimiter#report}. */
    public Quotas.@Nullable RateUsage report(long nowNanos) {
        return all.report(nowNanos);
    }
}
