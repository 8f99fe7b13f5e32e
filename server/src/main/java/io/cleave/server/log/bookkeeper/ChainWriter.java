package io.cleave.server.log.bookkeeper;

import com.google.common.base.Throwables;
import io.cleave.core.Bugs;
import io.cleave.core.Invariant;
import io.cleave.core.log.Logs;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.LogResources;
import io.cleave.server.log.builtin.write.LedgerLimits;
import io.cleave.server.log.builtin.write.Tail;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Loop;
import io.cleave.server.process.FailStop;
import io.cleave.server.util.IntervalLimiter;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.bookkeeper.client.api.WriteHandle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one log to BookKeeper, and rolls to a new ledger when the present one is big, old or has failed:
 *
 * <ol>
 *   <li>Create the next ledger and join it to the chain, while still writing the old one.
 *   <li>Find the old one's end: wait for its last entries, or recover it if it has failed.
 *   <li>Write the next from there, and record the switch. After a failure the record comes first.
 * </ol>
 *
 * <p>So a ledger always begins where BookKeeper says that the one before it ends, and whoever closes the log can work that
 * out without the record. A planned roll holds appends up for one write, and never for the store.
 */
final class ChainWriter implements Logs.Writer {
    private static final Logger LOG = LoggerFactory.getLogger(ChainWriter.class);
    private static final long TICK_MILLIS = 100;

    /** After a ledger that failed without taking an entry, so that an outage doesn't make ledgers by the thousand. */
    private static final long EMPTY_LEDGER_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Created(Ledger ledger, WriteHandle handle, WriterNote note) {}

    private final Incarnation writer;
    private final Logs.Listener listener;
    private final Supplier<Table> tables;
    private final ChainStore chains;
    private final LedgerClient client;
    private final InstanceCheck instance;
    private final Loop loop;
    private final LongFunction<CompletableFuture<Void>> onNewLedger;
    private final LedgerAppender.Context context;
    private final IntervalLimiter complaints = new IntervalLimiter(Duration.ofSeconds(10));
    private @Nullable LedgerAppender current;
    private long durable;
    private long lastLedgerId;
    private boolean rolling;
    private boolean stopped;
    private volatile long replayFrom;

    ChainWriter(
            long logId,
            Logs.Listener listener,
            Supplier<Table> tables,
            ChainStore chains,
            LedgerClient client,
            InstanceCheck instance,
            Loop loop,
            LogResources budget,
            ByteBufAllocator allocator,
            LongFunction<CompletableFuture<Void>> onNewLedger) {
        this.onNewLedger = onNewLedger;
        this.writer = Incarnation.ofLog(logId);
        this.listener = listener;
        this.tables = tables;
        this.chains = chains;
        this.client = client;
        this.instance = instance;
        this.loop = loop;
        context = new LedgerAppender.Context(
                new Tail(budget.tailBytes()),
                loop,
                allocator,
                budget.windowBytes(),
                this::reportDurable,
                () -> loop.execute(this::rollIfDue));
    }

    void start() {
        loop.execute(this::tick);
    }

    long logId() {
        return writer.logId();
    }

    Tail tail() {
        return context.tail();
    }

    long replayFrom() {
        return replayFrom;
    }

    @Override
    public void append(ByteBuffer entry) {
        int bytes = entry.remaining();
        Invariant.check(bytes <= EntryIds.MAX_ENTRY_BYTES, "a log entry is too large");
        tail().add(context.allocator().directBuffer(bytes, bytes).writeBytes(entry.duplicate()));
        loop.execute(this::send);
    }

    @Override
    public void checkpointed(long entry) {
        replayFrom = entry;
    }

    @Override
    public void abandon() {
        if (!loop.isShuttingDown()) {
            loop.execute(this::stop);
        }
    }

    private void send() {
        if (current != null) {
            current.send();
        }
    }

    private void reportDurable(long entries) {
        if (!stopped && entries > durable) {
            durable = entries;
            listener.durable(entries);
            tail().trim(entries);
        }
    }

    private void tick() {
        if (!stopped) {
            loop.schedule(this::tick, TICK_MILLIS, TimeUnit.MILLISECONDS);
            if (current != null) {
                current.keepNoteCurrent();
            }
            rollIfDue();
        }
    }

    private void rollIfDue() {
        if (stopped || rolling || (current != null && !isDue(current))) {
            return;
        }
        if (current != null && current.failedEmpty() && complaints.isDue()) {
            LOG.warn(
                    "log {} can't be written: bookies are registered, but too few confirm a write. Check that this node"
                            + " can reach them, and that their TLS and authentication settings agree with its own",
                    writer);
        }
        rolling = true;
        var unused = retrying(this::createNext)
                .thenCompose(next -> record(chain -> chain.join(next.ledger()))
                        .thenCompose(joined -> onNewLedger.apply(next.ledger().id()))
                        .thenComposeAsync(marked -> endOfCurrent(), loop)
                        .thenCompose(end -> switchTo(next, end)))
                .whenComplete(Bugs.guarded((done, bug) -> {
                    rolling = false;
                    if (bug != null) {
                        FailStop.report(bug);
                    }
                }));
    }

    private boolean isDue(LedgerAppender appender) {
        if (appender.failure() != null) {
            return !appender.failedEmpty() || appender.ageNanos() > EMPTY_LEDGER_PAUSE_NANOS;
        }
        LedgerLimits limits = LedgerLimits.of(
                tables.get().logRetention(),
                chains.remembered(logId()).ledgers().size());
        return appender.bytesSent() >= limits.maxBytes()
                || (appender.bytesSent() > 0 && appender.ageNanos() >= limits.maxNanos());
    }

    /** Looks at the chain first, since the usual reason for a failed ledger is that somebody is closing the log. */
    private CompletableFuture<Created> createNext() {
        // Only a commit brings new ids, and this node's joining with a new log is one.
        boolean outOfIds = lastLedgerId == Ledger.id(tables.get().version(), writer.node(), Ledger.SERIALS - 1);
        return instance.pass()
                .thenCompose(same -> chains.update(logId(), chain -> outOfIds ? chain.closing() : chain))
                .thenComposeAsync(
                        chain -> {
                            stopUnlessWriting(chain);
                            long id = nextLedgerId();
                            return client.create(logId(), id, tables.get().tableEpoch() > 0)
                                    .thenCompose(handle -> client.firstNote(handle, id)
                                            .thenApply(note -> new Created(
                                                    new Ledger(
                                                            id,
                                                            Ledger.UNKNOWN,
                                                            Ledger.UNKNOWN,
                                                            List.of(),
                                                            0,
                                                            handle.getId()),
                                                    handle,
                                                    note)));
                        },
                        loop);
    }

    /** Retention relies on an id's version being one at which the writer was live. See {@link Ledger#id}. */
    private long nextLedgerId() {
        Table table = tables.get();
        long id = Math.max(lastLedgerId + 1, Ledger.id(table.version(), writer.node(), 0));
        if (stopped || !table.isLive(writer) || Ledger.writer(id) != writer.node()) {
            throw new CompletionException(new IOException("the table doesn't let it begin a ledger"));
        }
        return id;
    }

    private CompletableFuture<Long> endOfCurrent() {
        LedgerAppender old = current;
        if (old == null) {
            return CompletableFuture.completedFuture(0L);
        }
        return old.drain()
                .thenCompose(drained -> old.failure() == null
                        ? CompletableFuture.completedFuture(old.durable())
                        : retrying(() -> client.recover(
                                        old.ledger(),
                                        old.durable() - old.ledger().first()))
                                .thenApply(entries -> old.ledger().first() + entries));
    }

    private CompletableFuture<Void> switchTo(Created next, long end) {
        if (stopped) {
            return CompletableFuture.completedFuture(null);
        }
        // Only a bookie that has forgotten what it stored can cause this. Going on would bury the loss in the log.
        Invariant.check(end >= durable, "BookKeeper's recovery of a ledger dropped entries that it had confirmed");
        LedgerAppender old = current;
        if (old == null) {
            begin(next, end, "the log is new");
            return CompletableFuture.completedFuture(null);
        }
        old.close();
        Throwable failure = old.failure();
        if (failure == null) {
            begin(next, end, "the ledger is big or old");
        }
        Ledger ended = old.ledger().endingAt(end, place -> end);
        return record(chain -> chain.switchFrom(ended).checkpointed(replayFrom)).thenRun(() -> {
            if (failure != null) {
                // Until now, a closer that missed this recovery's result could have found another end.
                begin(next, end, failure.toString());
            }
            // A recovery may find entries that were never confirmed. They count once the log is known to be still open.
            reportDurable(end);
        });
    }

    private void begin(Created next, long end, String reason) {
        lastLedgerId = next.ledger().id();
        current = new LedgerAppender(next.ledger().startingAt(end), next.handle(), next.note(), context);
        send();
        LOG.info(
                "log {} moves to BookKeeper's ledger {} on {}: {}",
                writer,
                next.handle().getId(),
                next.handle().getLedgerMetadata().getEnsembleAt(0),
                reason);
    }

    /** Completes only if the chain is still being written after the change. */
    private CompletableFuture<Void> record(UnaryOperator<Chain> change) {
        return retrying(() -> chains.update(logId(), change).thenAcceptAsync(this::stopUnlessWriting, loop));
    }

    /** Completes on the writer's thread when an attempt succeeds, and never once the writer has stopped. */
    private <T> CompletableFuture<T> retrying(Supplier<CompletableFuture<T>> attempt) {
        CompletableFuture<T> result = new CompletableFuture<>();
        retry(attempt, result);
        return result;
    }

    private <T> void retry(Supplier<CompletableFuture<T>> attempt, CompletableFuture<T> result) {
        var unused = attempt.get()
                .whenCompleteAsync(
                        Bugs.guarded((value, failure) -> {
                            if (stopped) {
                                return;
                            }
                            if (failure == null) {
                                result.complete(value);
                                return;
                            }
                            if (complaints.isDue()) {
                                LOG.warn("log {} waits for a new ledger: {}", writer, describe(failure));
                            }
                            loop.schedule(() -> retry(attempt, result), TICK_MILLIS, TimeUnit.MILLISECONDS);
                        }),
                        loop);
    }

    private static String describe(Throwable failure) {
        return Throwables.getCausalChain(failure).stream()
                .filter(IOException.class::isInstance)
                .map(cause -> String.valueOf(cause.getMessage()))
                .findFirst()
                .orElse("the store doesn't answer");
    }

    private void stopUnlessWriting(Chain chain) {
        if (chain.state() != Chain.State.WRITING && !stopped) {
            stop();
            listener.fenced();
        }
    }

    private void stop() {
        stopped = true;
        if (current != null) {
            current.close();
        }
        tail().free();
    }
}
