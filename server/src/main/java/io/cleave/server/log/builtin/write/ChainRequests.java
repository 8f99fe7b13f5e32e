package io.cleave.server.log.builtin.write;

import io.cleave.core.log.Logs;
import io.cleave.core.table.Retention;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Loop;
import java.util.concurrent.TimeUnit;

/**
 * Does what other nodes ask of a log's writer by way of its chain. A bookie that has lost entries needs the open ledger
 * ended, so that repair can begin. A disk that is over the size limit needs that too, and a checkpoint.
 */
final class ChainRequests {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A disk goes on growing while it waits for the writer. */
    private static final long INTERVAL_UNDER_SIZE_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A disk holds three logs on average, and checkpoints that filled it would only cause more checkpoints. */
    private static final int CHECKPOINTS_PER_SIZE_LIMIT = 8;

    private final long logId;
    private final ChainStore chains;
    private final RollPolicy policy;
    private final Logs.Listener listener;
    private final Loop loop;
    private long readAtNanos;
    private long hurriedAtNanos;

    ChainRequests(long logId, ChainStore chains, RollPolicy policy, Logs.Listener listener, Loop loop) {
        this.logId = logId;
        this.chains = chains;
        this.policy = policy;
        this.listener = listener;
        this.loop = loop;
        readAtNanos = loop.nanos();
        hurriedAtNanos = readAtNanos;
    }

    /** Call it often, on the writer's thread. It doesn't block. */
    void follow(Ledger current, long replayFrom, Retention retention) {
        long now = loop.nanos();
        if (now - readAtNanos >= (retention.limitsSize() ? INTERVAL_UNDER_SIZE_LIMIT_NANOS : INTERVAL_NANOS)) {
            readAtNanos = now;
            var unused = chains.update(logId, chain -> isWaitedFor(chain) ? chain.checkpointed(replayFrom) : chain);
        }

        Chain chain = chains.remembered(logId);
        if (chain.ledger(current.id())
                .filter(open -> !open.damagedOn().isEmpty())
                .isPresent()) {
            policy.endDamagedLedger(current.id());
        }
        if (current.first() < chain.releaseWanted()) {
            policy.endLedger();
        }
        if (replayFrom < chain.releaseWanted() && now - hurriedAtNanos >= INTERVAL_UNDER_SIZE_LIMIT_NANOS) {
            hurriedAtNanos = now;
            listener.checkpointWanted(retention.maxBytes() / CHECKPOINTS_PER_SIZE_LIMIT);
        }
    }

    private static boolean isWaitedFor(Chain chain) {
        return chain.replayFrom() < chain.releaseWanted();
    }
}
