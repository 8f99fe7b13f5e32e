package io.cleave.server.coordinator;

import io.cleave.core.Bugs;
import io.cleave.core.Clock;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.retention.CopyReport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps counting the logs' copies, so that nodes can tell Kafka's tools how many replicas are in sync. For the lease holder's thread. */
final class CopyWatch {
    static final int UNKNOWN = 0;
    static final Duration REST = Duration.ofSeconds(2);

    /** A failover may wait for good, and records are then short of copies too. */
    static final Duration LONGEST_DELAY = Duration.ofSeconds(30);

    private final Clock clock;
    private final Supplier<CompletableFuture<CopyReport>> census;
    private final Executor thread;
    private boolean isCounting;
    private long dueAtNanos;
    private int lastCount = UNKNOWN;
    private int wholeCopies = UNKNOWN;

    CopyWatch(Clock clock, Supplier<CompletableFuture<CopyReport>> census, Executor thread) {
        this.clock = clock;
        this.census = census;
        this.thread = thread;
        dueAtNanos = clock.nanos() + REST.toNanos();
    }

    /** Of the worst record, and at least 1, since Kafka counts a leader as in sync. */
    int wholeCopies() {
        return wholeCopies;
    }

    /** The first count reads every chain, so it lets failovers go first. Later ones read only the chains that have changed. */
    void tick(boolean isFailoverPending) {
        long delayNanos = isFailoverPending && lastCount == UNKNOWN ? LONGEST_DELAY.toNanos() : 0;
        if (!isCounting && clock.nanos() - dueAtNanos >= delayNanos) {
            isCounting = true;
            var unused =
                    census.get().whenComplete(Bugs.guarded((report, failure) -> thread.execute(() -> counted(report))));
        }
    }

    /** A shortage must show twice in a row, since a copy that merely lags for a moment is in sync by Kafka's measure too. */
    private void counted(@Nullable CopyReport report) {
        isCounting = false;
        dueAtNanos = clock.nanos() + REST.toNanos();
        if (report == null) {
            return;
        }
        int count = Math.max(1, report.fewestCopies());
        if (count == Ledger.COPIES || lastCount != UNKNOWN) {
            wholeCopies = Math.max(count, lastCount);
        }
        lastCount = count;
    }
}
