package io.cleave.server.log.builtin.write;

import com.google.common.collect.Lists;
import io.cleave.core.Bugs;
import io.cleave.core.Invariant;
import io.cleave.core.log.DiskUsage;
import io.cleave.core.log.Logs;
import io.cleave.core.metrics.RoundTrip;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.wire.AddSender;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.LogResources;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.StoreMoment;
import io.cleave.server.util.Alarm;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one log, rolling from ledger to ledger without a pause:
 *
 * <ol>
 *   <li>Join the next ledger to the chain and date it, while still writing the old one on the bookies that answer.
 *   <li>Switch: the first entry that isn't durable, and all after it, go to the new ledger.
 *   <li>Record where the switch was. Until then, closers and readers look in both ledgers.
 * </ol>
 *
 * <p>No append waits for the store while two bookies of the ledger work. The public methods hand their work
 * to the write connections' thread.
 */
public final class LogWriter implements Logs.Writer {
    private static final Logger LOG = LoggerFactory.getLogger(LogWriter.class);
    private static final long TICK_MILLIS = 100;
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS);

    private static final long IDLE_TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final long logId;
    private final Logs.Listener listener;
    private final RollPolicy policy;
    private final Supplier<Table> tables;
    private final Supplier<DiskUsage> ownDisk;
    private final ChainStore chains;
    private final AddSender bookies;
    private final LogResources budget;
    private final Tail tail;
    private final ChainRequests requests;
    private final WriteLatencies latencies;
    private final LatencySampler sampler;
    private final Alarm nextTick;
    private @Nullable LedgerWriter current;
    private @Nullable Table tickedWith;
    private @Nullable Chain tickedChain;
    private long tickedAt;
    private long tickDueAt;
    private boolean dozing;
    private boolean rolling;
    private boolean stopped;
    private boolean full;
    private long probeAt = Long.MIN_VALUE;
    private long checksAsked;
    private long checksDone;
    private long checkpointAskedPast;
    private boolean checking;
    private volatile List<Integer> laggingNodes = List.of();
    private volatile List<RoundTrip> copyRoundTrips = List.of();
    private volatile long replayFrom;

    public LogWriter(
            long logId,
            Logs.Listener listener,
            RollPolicy policy,
            Supplier<Table> tables,
            Supplier<DiskUsage> ownDisk,
            ChainStore chains,
            AddSender bookies,
            LogResources budget,
            WriteLatencies latencies) {
        this.latencies = latencies;
        sampler = new LatencySampler(latencies.durable());
        this.logId = logId;
        this.listener = listener;
        this.policy = policy;
        this.tables = tables;
        this.ownDisk = ownDisk;
        this.chains = chains;
        this.bookies = bookies;
        this.budget = budget;
        this.tail = new Tail(budget.tailBytes());
        nextTick = new Alarm(bookies.loop(), this::tick);
        requests = new ChainRequests(logId, chains, policy, listener, bookies.loop());
    }

    public void start() {
        bookies.loop().execute(() -> tickIn(0));
    }

    /** An idle writer otherwise looks at the table only once a second. */
    public void tableChanged() {
        if (!bookies.loop().isShuttingDown()) {
            bookies.loop().execute(() -> wakeIn(0));
        }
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
    public boolean canCheckOpen() {
        return true;
    }

    @Override
    public void checkOpen() {
        bookies.loop().execute(() -> {
            wakeIn(TICK_NANOS);
            checksAsked++;
            check();
        });
    }

    @Override
    public List<Integer> laggingNodes() {
        return laggingNodes;
    }

    @Override
    public int mostBytesUnderWay() {
        return budget.windowBytes();
    }

    @Override
    public List<RoundTrip> copyRoundTrips() {
        return copyRoundTrips;
    }

    @Override
    public void avoid(List<Integer> slowNodes) {
        policy.slowCopies().avoid(slowNodes);
    }

    /** Ends the ledger and asks for a checkpoint, after which the size limit may remove all that was written so far. */
    public void endGrain(long maxCheckpointBytes) {
        bookies.loop().execute(policy::endLedger);
        listener.checkpointWanted(maxCheckpointBytes);
    }

    /** Whether its entries go to a ledger that began after that moment. If not, it begins another. Only for the writer's thread. */
    public boolean movePast(StoreMoment moment) {
        long ledgerId =
                current == null ? Ledger.UNKNOWN : current.quorum().ledger().id();
        boolean isPast = chains.remembered(logId)
                .ledger(ledgerId)
                .filter(its -> its.beganAt().isAfter(moment))
                .isPresent();
        if (!isPast) {
            policy.endOutrunLedger(ledgerId);
            wakeIn(0);
        }
        return isPast;
    }

    @Override
    public void abandon() {
        if (!bookies.loop().isShuttingDown()) {
            bookies.loop().execute(this::stop);
        }
    }

    private void send() {
        wakeIn(TICK_NANOS);
        if (current != null) {
            sampler.sent(tail.end(), bookies.loop().nanos());
            current.send();
        }
    }

    /** One round of probes answers every check that was asked for before it began. */
    private void check() {
        if (current == null || stopped || checking || checksDone == checksAsked) {
            return;
        }
        checking = true;
        long asked = checksAsked;
        current.checkOpen(() -> {
            if (asked > checksDone) {
                checksDone = asked;
                listener.checked(asked);
                checking = false;
                check();
            }
        });
    }

    private void watchDisks(LedgerWriter ledger, long now) {
        FullDisks disks = policy.fullDisks();
        List<Integer> ensemble = ledger.quorum().ledger().nodes();
        disks.forgetOld(now);
        // Disks fill together, and a log that writes nothing meets no refusal.
        boolean isRoomScarce = disks.anyFull(ensemble) || ownDisk.get().level() != DiskUsage.Level.OK;
        if (isRoomScarce && now >= probeAt) {
            probeAt = now + FullDisks.PROBE_INTERVAL_NANOS;
            disks.nextToProbe(tables.get(), ensemble).forEach(ledger::probeForRoom);
        }
        ledger.followDiskSpace();
        ledger.measureLag(now).ifPresent(nodes -> laggingNodes = nodes);
        ledger.retryFailedChecks();
        checking = false;
        check();
    }

    private void setFull(boolean nowFull) {
        if (full != nowFull) {
            full = nowFull;
            listener.full(full);
            if (full) {
                LOG.warn(
                        "log {} refuses appends, because too few disks have room. Reads go on",
                        PackTiers.nameOf(logId));
            } else {
                LOG.info("log {} takes appends again, because enough disks have room", PackTiers.nameOf(logId));
            }
        }
    }

    private void tick() {
        if (stopped) {
            return;
        }
        long now = bookies.loop().nanos();
        policy.looking(now, now - tickDueAt);
        dozing = isAsItWas(now);
        tickIn(dozing ? tickedAt + IDLE_TICK_NANOS - now : TICK_NANOS);
        if (dozing) {
            return;
        }
        if (current != null) {
            copyRoundTrips = current.measureCopies(now);
            policy.measured(copyRoundTrips, now);
            watchDisks(current, now);
        }
        send();
        if (rolling) {
            return;
        }
        if (policy.isOutOfIds(tables.get())) {
            LOG.info("log {} ends, since it has no ids left for ledgers", PackTiers.nameOf(logId));
            rolling = true;
            record(() -> chains.update(logId, Chain::closing), stillWriting -> {});
            return;
        }
        if (current != null) {
            requests.follow(current.quorum().ledger(), replayFrom, tables.get().retention());
        }
        checkpointPastMissingDisks();
        policy.setLedgersInChain(chains.remembered(logId).ledgers().size());
        Optional<RollPolicy.Roll> roll = current == null
                ? policy.first(tables.get())
                : policy.next(tables.get(), current.quorum(), current.bytes(), now - current.startedAt(), now);
        roll.ifPresent(this::join);
    }

    /** If the disks that are away never return, an heir must still be able to make sense of the entries that are on others. */
    private void checkpointPastMissingDisks() {
        Table table = tables.get();
        List<Ledger> ledgers = chains.remembered(logId).ledgers();
        for (Ledger ledger : Lists.reverse(ledgers)) {
            if (ledger.isOpen()) {
                continue;
            }
            if (ledger.end() <= Math.max(replayFrom, checkpointAskedPast)) {
                return;
            }
            if (!ledger.hasWholeCopyInReach(table)) {
                checkpointAskedPast = ledger.end();
                listener.checkpointWanted(Long.MAX_VALUE);
            }
        }
    }

    /** In place of any tick that is due. */
    private void tickIn(long nanos) {
        tickDueAt = bookies.loop().nanos() + nanos;
        nextTick.set(tickDueAt);
    }

    private void wakeIn(long nanos) {
        if (dozing) {
            dozing = false;
            tickIn(nanos);
        }
    }

    /** Whether nothing has happened since the last whole tick, which was under a second ago. */
    @SuppressWarnings("ReferenceEquality") // Comparing their contents is the work that this saves.
    private boolean isAsItWas(long now) {
        Table table = tables.get();
        Chain chain = chains.remembered(logId);
        boolean same = table == tickedWith
                && chain == tickedChain
                && now - tickedAt < IDLE_TICK_NANOS
                && !table.retention().limitsSize()
                && checksDone == checksAsked
                && current != null
                && current.isIdle();
        if (!same) {
            tickedWith = table;
            tickedChain = chain;
            tickedAt = now;
        }
        return same;
    }

    private void join(RollPolicy.Roll roll) {
        rolling = true;
        if (current != null) {
            current.prepareToEnd();
        }
        LOG.info(
                "log {} moves to ledger {} on nodes {}: {}",
                PackTiers.nameOf(logId),
                roll.next().id(),
                roll.next().nodes(),
                roll.reason());
        record(
                () -> chains.update(logId, chain -> chain.join(roll.next())),
                joined -> record(this::recordBeginning, dated -> switchTo(roll.next())));
    }

    private void switchTo(Ledger next) {
        Ledger ended = current == null ? null : current.stop();
        WriteQuorum quorum = new WriteQuorum(next.startingAt(ended == null ? 0 : ended.end()), budget.windowBytes());
        CopyTimes times =
                new CopyTimes(quorum, latencies.copies(), bookies.loop().nanos());
        current = new LedgerWriter(
                quorum,
                times,
                tables.get(),
                tail,
                bookies,
                policy.fullDisks(),
                policy::storedLate,
                new Logs.Listener() {
                    @Override
                    public void durable(long entries) {
                        sampler.durable(entries, bookies.loop().nanos());
                        listener.durable(entries);
                    }

                    @Override
                    public void fenced() {
                        stopAsFenced();
                    }

                    @Override
                    public void full(boolean nowFull) {
                        setFull(nowFull);
                    }
                });
        laggingNodes = List.of();
        policy.slowCopies().ledgerBegan();
        current.followDiskSpace();
        current.send();
        if (ended == null) {
            rolling = false;
        } else {
            record(() -> recordSwitch(ended), recorded -> rolling = false);
        }
    }

    /** The size limit goes by this date, so it is in the store before the ledger has an entry. */
    private CompletableFuture<Chain> recordBeginning() {
        return chains.lastWriteOf(logId)
                .thenCompose(moment -> chains.update(logId, chain -> chain.beginningAt(moment)));
    }

    /** No earlier write can date the end, since the writer stays in the old ledger for as long as an answer takes. */
    private CompletableFuture<Chain> recordSwitch(Ledger ended) {
        return chains.now()
                .thenCompose(moment -> chains.update(
                        logId,
                        chain -> chain.switchFrom(ended.withEnding(moment)).checkpointed(replayFrom)));
    }

    /** Insists on one change until the store has it, since an attempt that seemed to fail may have landed. */
    private void record(Supplier<CompletableFuture<Chain>> change, Consumer<Chain> then) {
        change.get()
                .whenCompleteAsync(
                        Bugs.guarded((chain, failure) -> {
                            if (stopped) {
                                return;
                            }
                            if (failure != null) {
                                LOG.debug("can't update the chain of log {} yet", PackTiers.nameOf(logId), failure);
                                bookies.loop().schedule(() -> record(change, then), TICK_MILLIS, TimeUnit.MILLISECONDS);
                            } else if (chain.state() == Chain.State.WRITING) {
                                then.accept(chain);
                            } else {
                                if (!chain.hasRoomForLedger()) {
                                    LOG.warn(
                                            "log {} ends, and its chain has no room for another ledger",
                                            PackTiers.nameOf(logId));
                                }
                                stopAsFenced();
                            }
                        }),
                        bookies.loop());
    }

    private void stopAsFenced() {
        stop();
        listener.fenced();
    }

    private void stop() {
        stopped = true;
        if (current != null) {
            current.stop();
        }
        tail.free();
    }
}
