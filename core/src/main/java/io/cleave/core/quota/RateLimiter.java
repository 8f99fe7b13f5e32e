package io.cleave.core.quota;

import io.cleave.core.access.Quota;
import io.cleave.core.protocol.Quotas;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One token's writes or reads at one node, as a token bucket that may go into debt. As in Kafka, a request is always
 * served, and its connection then waits until the debt is paid. Thread-safe.
 */
public final class RateLimiter {
    private static final double NANOS_PER_SECOND = 1e9;
    private static final double BURST_SECONDS = 1;

    /** For this long after its last request a token keeps its share, so that pausing doesn't win it a larger one. */
    private static final long ACTIVE_NANOS = Duration.ofMinutes(5).toNanos();

    private final String token;
    private final boolean reads;
    private final long extraBurstBytes;
    private long quota = Quota.UNLIMITED;
    private long bytesPerSecond;
    private double balance;
    private long refilledAtNanos;
    private long usedAtNanos;
    private boolean active;
    private long unreportedBytes;
    private boolean throttled;

    public RateLimiter(String token, boolean reads) {
        this(token, reads, 0);
    }

    RateLimiter(String token, boolean reads, long extraBurstBytes) {
        this.extraBurstBytes = extraBurstBytes;
        this.token = token;
        this.reads = reads;
    }

    /** Until the lease holder names a share, this node may use the whole quota. A change forgives any debt. */
    public synchronized void setQuota(long newQuota, long nowNanos) {
        if (newQuota != quota) {
            quota = newQuota;
            bytesPerSecond = newQuota;
            balance = burstBytes();
            refilledAtNanos = nowNanos;
        }
    }

    public synchronized void setShare(long share, long nowNanos) {
        if (quota != Quota.UNLIMITED) {
            refill(nowNanos);
            bytesPerSecond = Math.max(1, Math.min(quota, share));
        }
    }

    /** For all nodes together, in bytes a second. A node's share follows its use, so that is no measure of what it may ask for. */
    public synchronized long wholeQuota() {
        return quota == Quota.UNLIMITED ? Long.MAX_VALUE : quota;
    }

    /** Returns the nanoseconds until these bytes and all earlier ones are paid for. */
    public synchronized long charge(long bytes, long nowNanos) {
        if (quota == Quota.UNLIMITED) {
            return 0;
        }
        refill(nowNanos);
        balance -= bytes;
        unreportedBytes += bytes;
        usedAtNanos = nowNanos;
        active = true;
        throttled |= balance < 0;
        return balance < 0 ? (long) (-balance / bytesPerSecond * NANOS_PER_SECOND) : 0;
    }

    /** These bytes go into the next report, but nobody waits for them here. */
    synchronized void countWithoutCharging(long bytes, long nowNanos) {
        if (quota != Quota.UNLIMITED) {
            unreportedBytes += bytes;
            usedAtNanos = nowNanos;
            active = true;
        }
    }

    /** What has happened since the last call, or null if the token has long been idle here. */
    public synchronized Quotas.@Nullable RateUsage report(long nowNanos) {
        if (quota == Quota.UNLIMITED || !active) {
            return null;
        }
        refill(nowNanos);
        Quotas.RateUsage usage = new Quotas.RateUsage(token, reads, unreportedBytes, throttled);
        unreportedBytes = 0;
        throttled = balance < 0;
        if (!throttled && nowNanos - usedAtNanos > ACTIVE_NANOS) {
            active = false;
            bytesPerSecond = quota;
            return null;
        }
        return usage;
    }

    private double burstBytes() {
        return bytesPerSecond * BURST_SECONDS + extraBurstBytes;
    }

    private void refill(long nowNanos) {
        long elapsed = Math.max(0, nowNanos - refilledAtNanos);
        refilledAtNanos += elapsed;
        balance = Math.min(burstBytes(), balance + elapsed / NANOS_PER_SECOND * bytesPerSecond);
    }
}
