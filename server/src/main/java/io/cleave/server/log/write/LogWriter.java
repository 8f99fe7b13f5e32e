package io.cleave.server.log.write;

import io.cleave.core.Invariant;
import io.cleave.core.log.Logs;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.wire.Bookies;
import io.cleave.server.log.wire.Budget;
import io.cleave.server.log.wire.EntryIds;
import io.netty.util.concurrent.ScheduledFuture;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one log, rolling from ledger to ledger without a pause:
 *
 * <ol>
 *   <li>Join the next ledger to the chain, while still writing the old one on the bookies that answer.
 *   <li>Switch: the first entry that isn't durable, and all after it, go to the new ledger.
 *   <li>Record where the switch was. Until then, closers and readers look in both ledgers.
 * </ol>
 *
 * <p>No append waits for the store while two bookies of the ledger work. All but {@link #append} and {@link #abandon}
 * runs on the write connections' thread.
 */
public final class LogWriter implements Logs.Writer {
    private static final Logger LOG = LoggerFactory.getLogger(LogWriter.class);
    private static final long TICK_MILLIS = 100;

    private final long logId;
    private final Logs.Listener listener;
    private final RollPolicy policy;
    private final Supplier<Table> tables;
    private final ChainStore chains;
    private final Bookies bookies;
    private final Budget budget;
    private final Tail tail;
    private @Nullable ScheduledFuture<?> ticker;
    private @Nullable LedgerWriter current;
    private boolean rolling;
    private boolean stopped;
    private volatile long replayFrom;

    public LogWriter(
            long logId,
            Logs.Listener listener,
            RollPolicy policy,
            Supplier<Table> tables,
            ChainStore chains,
            Bookies bookies,
            Budget budget) {
        this.logId = logId;
        this.listener = listener;
        this.policy = policy;
        this.tables = tables;
        this.chains = chains;
        this.bookies = bookies;
        this.budget = budget;
        this.tail = new Tail(budget.tailBytes());
    }

    public void start() {
        bookies.loop()
                .execute(() -> ticker =
                        bookies.loop().scheduleWithFixedDelay(this::tick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS));
    }

    public long logId() {
        return logId;
    }

    public Tail tail() {
        return tail;
    }

    @Override
    public void append(ByteBuffer entry) {
        int bytes = entry.remaining();
        Invariant.check(bytes <= EntryIds.MAX_ENTRY_BYTES, "a log entry is too large");
        tail.add(bookies.allocator().directBuffer(bytes, bytes).writeBytes(entry.duplicate()));
        bookies.loop().execute(this::send);
    }

    public long replayFrom() {
        return replayFrom;
    }

    @Override
    public void checkpointed(long entry) {
        replayFrom = entry;
    }

    @Override
    public void abandon() {
        if (!bookies.loop().isShuttingDown()) {
            bookies.loop().execute(this::stop);
        }
    }

    private void send() {
        if (current != null) {
            current.send();
        }
    }

    private void tick() {
        send();
        if (rolling) {
            return;
        }
        long now = System.nanoTime();
        Optional<RollPolicy.Roll> roll = current == null
                ? policy.first(tables.get())
                : policy.next(tables.get(), current.quorum(), current.bytes(), now - current.startedAt(), now);
        roll.ifPresent(this::join);
    }

    private void join(RollPolicy.Roll roll) {
        rolling = true;
        LOG.info(
                "log {} moves to ledger {} on nodes {}: {}",
                Incarnation.ofLog(logId),
                roll.next().id(),
                roll.next().nodes(),
                roll.reason());
        record(chain -> chain.join(roll.next()), () -> switchTo(roll.next()));
    }

    private void switchTo(Ledger next) {
        Ledger ended = current == null ? null : current.stop();
        WriteQuorum quorum = new WriteQuorum(next.startingAt(ended == null ? 0 : ended.end()), budget.windowBytes());
        current = new LedgerWriter(quorum, tail, bookies, new Logs.Listener() {
            @Override
            public void durable(long entries) {
                listener.durable(entries);
            }

            @Override
            public void fenced() {
                stopAsFenced();
            }
        });
        current.send();
        if (ended == null) {
            rolling = false;
        } else {
            record(chain -> chain.switchFrom(ended), () -> rolling = false);
        }
    }

    /** Insists on one change until the store has it, since an attempt that seemed to fail may have landed. */
    private void record(UnaryOperator<Chain> change, Runnable then) {
        chains.update(logId, change)
                .whenCompleteAsync(
                        (chain, failure) -> {
                            if (stopped) {
                                return;
                            }
                            if (failure != null) {
                                LOG.debug("can't update the chain of log {} yet", Incarnation.ofLog(logId), failure);
                                bookies.loop().schedule(() -> record(change, then), TICK_MILLIS, TimeUnit.MILLISECONDS);
                            } else if (chain.state() == Chain.State.WRITING) {
                                then.run();
                            } else {
                                stopAsFenced();
                            }
                        },
                        bookies.loop());
    }

    private void stopAsFenced() {
        stop();
        listener.fenced();
    }

    private void stop() {
        stopped = true;
        if (ticker != null) {
            ticker.cancel(false);
        }
        if (current != null) {
            current.stop();
        }
        tail.free();
    }
}
