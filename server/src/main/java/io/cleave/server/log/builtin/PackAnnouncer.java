package io.cleave.server.log.builtin;

import io.cleave.core.log.Logs;
import io.cleave.server.log.builtin.write.LogWriter;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.StoreMoment;
import io.cleave.server.log.time.Loop;
import java.util.concurrent.TimeUnit;

/**
 * Tells an owner that its pack's entries are durable only once its own log is in a younger ledger than they are. A backup that knows
 * the ledger which leads to them then knows theirs too, so a restore needn't search every log for older copies. That only saves time, so
 * it doesn't wait for long. It runs on the writers' thread.
 */
final class PackAnnouncer implements Logs.Listener {
    private static final long LOOK_EVERY_MILLIS = 50;
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final long logId;
    private final Logs.Listener owner;
    private final LogWriter ownLog;
    private final ChainStore chains;
    private final Loop loop;
    private long durable;
    private StoreMoment passed = StoreMoment.UNKNOWN;
    private boolean isWaiting;

    PackAnnouncer(long logId, Logs.Listener owner, LogWriter ownLog, ChainStore chains, Loop loop) {
        this.logId = logId;
        this.owner = owner;
        this.ownLog = ownLog;
        this.chains = chains;
        this.loop = loop;
    }

    @Override
    public void durable(long entries) {
        durable = entries;
        if (!isWaiting) {
            announceBy(loop.nanos() + PATIENCE_NANOS);
        }
    }

    @Override
    public void fenced() {
        owner.fenced();
    }

    @Override
    public void full(boolean full) {
        owner.full(full);
    }

    private void announceBy(long deadlineNanos) {
        Chain chain = chains.remembered(logId);
        // A ledger that has no date yet has no entry either.
        StoreMoment began = chain.openLedgers().stream()
                .map(Ledger::beganAt)
                .reduce(passed, (one, other) -> other.isAfter(one) ? other : one);
        isWaiting = began.isAfter(passed) && !ownLog.movePast(began) && loop.nanos() - deadlineNanos < 0;
        if (isWaiting) {
            loop.schedule(() -> announceBy(deadlineNanos), LOOK_EVERY_MILLIS, TimeUnit.MILLISECONDS);
        } else {
            passed = began;
            owner.durable(durable);
        }
    }
}
