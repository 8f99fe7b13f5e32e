package io.cleave.core.node.handover;

import io.cleave.core.table.Child;
import io.cleave.core.table.Split;

/** How many of a child's topics its split's pace has let through. That puts the cutover off, and shows as the progress. */
final class Pace {
    private double allowed = Double.POSITIVE_INFINITY;
    private long allowedAtNanos;
    private boolean hasEnded;

    /** It goes on from the progress in the table, which an earlier destination may have made. */
    void advance(Split split, Child child, long nowNanos) {
        double topicsPerSecond = split.terms().topicsPerSecond() * split.shareOf(child);
        if (hasEnded || topicsPerSecond == 0) {
            allowed = Double.POSITIVE_INFINITY;
        } else {
            allowed = isSet() ? allowed + topicsPerSecond * (nowNanos - allowedAtNanos) / 1e9 : child.copied();
        }
        allowedAtNanos = nowNanos;
    }

    /** Once it has let all through, topics that are born later don't hold the cutover up. */
    void end() {
        hasEnded = true;
        allowed = Double.POSITIVE_INFINITY;
    }

    boolean isSet() {
        return Double.isFinite(allowed);
    }

    boolean holdsBack(long topics) {
        return topics > allowed;
    }

    long limit(long topics) {
        return (long) Math.min(topics, allowed);
    }
}
