package io.cleave.server.kafka.group;

import io.cleave.core.node.state.Broker;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.RepeatedCommits;
import io.cleave.server.kafka.wire.RequestMetrics;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Slows one connection's commits to its token's write rate, without costing a member its place. Answers leave in order, so a heartbeat's waits
 * for every commit ahead of it. Commits are therefore held only briefly, and are refused if that hasn't been enough. For the connection's query thread.
 */
public final class CommitPace {
    /** Half of the shortest session. */
    static final Duration LONGEST_HOLD = Duration.ofSeconds(3);

    static final Duration LONGEST_DEBT = Duration.ofMinutes(1);

    /** Since the last heartbeat. */
    private OptionalLong heldSinceNanos = OptionalLong.empty();

    /** A gateway is given this, and words it for its own client. */
    public static final Errors OVER_THE_RATE = Errors.THROTTLING_QUOTA_EXCEEDED;

    /** One that the client repeats, unless it might repeat the commit behind a younger one. */
    public static Errors refusalFor(KafkaRequest commit) {
        return commit.client().reordersCommits() || commit.lateness().senderRing() != Broker.NO_RING
                ? OVER_THE_RATE
                : OffsetsApi.TRY_AGAIN;
    }

    void heartbeat() {
        heldSinceNanos = OptionalLong.empty();
    }

    /** The future completes when the commit may be made. If there is none, the commit has been refused. */
    Optional<CompletableFuture<Void>> admit(KafkaRequest commit) {
        long debtNanos = commit.access().principal().chargeCommitWrite(0);
        if (debtNanos <= 0) {
            return Optional.of(CompletableFuture.completedFuture(null));
        }
        RequestMetrics.THROTTLED.increment();
        OffsetCommitRequestData asked = commit.parse(new OffsetCommitRequestData());
        OptionalLong hold = holdFor(!asked.memberId().isEmpty(), debtNanos, System.nanoTime());
        if (hold.isEmpty()) {
            commit.answer(RepeatedCommits.answerTo(asked, refusalFor(commit)));
            return Optional.empty();
        }
        return Optional.of(
                new CompletableFuture<Void>().completeOnTimeout(null, hold.getAsLong(), TimeUnit.NANOSECONDS));
    }

    /** For how many nanoseconds to hold a commit, or empty if it is to be refused. */
    OptionalLong holdFor(boolean isMember, long debtNanos, long nowNanos) {
        if (debtNanos > LONGEST_DEBT.toNanos()) {
            return OptionalLong.empty();
        }
        if (debtNanos > 0 && isMember && heldSinceNanos.isEmpty()) {
            heldSinceNanos = OptionalLong.of(nowNanos);
        }
        long leftNanos = LONGEST_HOLD.toNanos() - (nowNanos - heldSinceNanos.orElse(nowNanos));
        return OptionalLong.of(Math.max(0, Math.min(debtNanos, leftNanos)));
    }
}
