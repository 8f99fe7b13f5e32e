package io.cleave.server.log.bookkeeper;

import io.cleave.core.log.BackupMark;
import io.cleave.core.log.DiskUsage;
import io.cleave.core.log.ExpiryWish;
import io.cleave.core.log.KnownStarts;
import io.cleave.core.log.Logs;
import io.cleave.core.log.SoundEntries;
import io.cleave.core.protocol.ExpiryTrouble;
import io.cleave.core.table.Table;
import io.cleave.server.config.Config;
import io.cleave.server.log.CoordinatorLogs;
import io.cleave.server.log.builtin.LogDamage;
import io.cleave.server.log.builtin.close.LogCloser;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.builtin.wire.LogResources;
import io.cleave.server.log.builtin.wire.ReservedMemory;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainFollower;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.LogStarts;
import io.cleave.server.log.chain.ReclaimedFronts;
import io.cleave.server.log.chain.WatchedChains;
import io.cleave.server.log.retention.CopyReport;
import io.cleave.server.log.retention.Expirer;
import io.cleave.server.log.retention.ExpiryForecast;
import io.cleave.server.log.retention.RetentionWorker;
import io.cleave.server.log.time.Loop;
import io.cleave.server.log.time.Scheduler;
import io.cleave.server.store.StoreSession;
import io.cleave.server.util.ConfigException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The BookKeeper engine's logs: chains of ledgers on a cluster that somebody else runs. */
public final class BookKeeperLogs implements Logs, CoordinatorLogs {
    private final Supplier<Table> tables;
    private final LogResources budget;
    private final ByteBufAllocator allocator;
    private final ChainStore chains;
    private final LedgerClient writing;
    private final LedgerClient reading;
    private final EventLoop writerThread = new DefaultEventLoop(new DefaultThreadFactory("log-writer", true));
    private final EventLoop readerThread = new DefaultEventLoop(new DefaultThreadFactory("log-reader", true));
    private final ReadHandles handles;
    private final ChainReader reader;
    private final ReclaimedFronts reclaimed;
    private final LogCloser closer;
    private final CopyCounter copyCounter;
    private final WatchedChains everyChain;
    private final LogStarts starts;
    private final InstanceCheck instance;
    private volatile Consumer<ConfigException> onWrongCluster = wrong -> {};
    private volatile LongFunction<CompletableFuture<Void>> onNewLedger = id -> CompletableFuture.completedFuture(null);
    private volatile @Nullable ChainWriter newestWriter;
    private volatile @Nullable RetentionWorker retentionWorker;
    private volatile @Nullable ChainFollower follower;

    /** The clients stay the caller's. With two, confirmations don't queue behind the answers to reads. */
    public BookKeeperLogs(
            Config config, StoreSession store, Supplier<Table> tables, LedgerClient writing, LedgerClient reading) {
        this.tables = tables;
        this.writing = writing;
        this.reading = reading;
        budget = LogResources.of(config);
        allocator = budget.newAllocator();
        chains = new ChainStore(store);
        handles = new ReadHandles(reading);
        instance = new InstanceCheck(chains, writing, wrong -> onWrongCluster.accept(wrong));
        reclaimed = new ReclaimedFronts(chains, tables, this);
        reader = new ChainReader(
                chains, tables, handles, instance, Loop.on(readerThread), budget, budget.newAllocator());
        closer = new LogCloser(chains, tables, this::recover);
        starts = new LogStarts(chains, Scheduler.SYSTEM);
        copyCounter = new CopyCounter(reading, chains::isRestored);
        everyChain = new WatchedChains(chains);
    }

    /** The listener hears if the clients' BookKeeper is not the one with the cluster's ledgers. Nothing is written there. */
    public void onWrongCluster(Consumer<ConfigException> listener) {
        onWrongCluster = listener;
    }

    /** The listener hears of each ledger that a later writer joins to its log, which uses it once the answer is complete. */
    public void onNewLedger(LongFunction<CompletableFuture<Void>> listener) {
        onNewLedger = listener;
    }

    @Override
    public Writer open(long logId, Listener listener) {
        ChainWriter writer = new ChainWriter(
                logId,
                listener,
                tables,
                chains,
                writing,
                instance,
                Loop.on(writerThread),
                budget,
                allocator,
                onNewLedger);
        writer.start();
        newestWriter = writer;
        return writer;
    }

    @Override
    public CompletableFuture<Long> close(long logId) {
        return closer.close(logId).thenApply(end -> {
            starts.inherit(logId);
            return end;
        });
    }

    @Override
    public CompletableFuture<BackupMark> newestBackup() {
        return chains.newestBackup();
    }

    @Override
    public CompletableFuture<Long> knownDurable(long logId) {
        return chains.read(logId).thenCompose(chain -> {
            List<Ledger> open = chain.openLedgers();
            return open.isEmpty()
                    ? CompletableFuture.completedFuture(chain.state() == Chain.State.CLOSED ? chain.end() : 0)
                    : reader.knownDurable(logId, open.get(0));
        });
    }

    @Override
    public CompletableFuture<byte[]> readEntry(long logId, long entry) {
        byte[] recent = fromTail(logId, entry);
        return recent != null
                ? CompletableFuture.completedFuture(recent)
                : reader.read(
                        logId,
                        entry,
                        ChainReader.Priority.WHOLE_ENTRY,
                        frame -> ByteBufUtil.getBytes(EntryFrame.payload(frame)));
    }

    @Override
    public CompletableFuture<byte[]> readRecord(long logId, long entry, int position) {
        if (position < 0 || position > EntryIds.MAX_ENTRY_BYTES) {
            return CompletableFuture.failedFuture(new IllegalArgumentException("no entry has a position " + position));
        }
        byte[] recent = fromTail(logId, EntryIds.record(entry, position));
        return recent != null
                ? CompletableFuture.completedFuture(recent)
                : reader.read(logId, entry, ChainReader.Priority.RECORD, frame -> recordAt(frame, position));
    }

    @Override
    public CompletableFuture<Long> firstLeft(long logId) {
        return reclaimed.firstLeft(logId);
    }

    @Override
    public CompletableFuture<Long> firstKept(long logId) {
        return starts.firstKept(logId);
    }

    @Override
    public CompletableFuture<LongUnaryOperator> agedEntries(long logId) {
        return starts.agedEntries(logId);
    }

    @Override
    public CompletableFuture<Long> firstKeptAfresh(long logId) {
        return starts.firstKeptAfresh(logId);
    }

    @Override
    public CompletableFuture<SoundEntries> soundEntries(long logId) {
        return new LogDamage(chains, tables, this).soundEntries(logId);
    }

    @Override
    public KnownStarts knownStarts() {
        return starts.known();
    }

    @Override
    public void learn(KnownStarts known) {
        starts.learn(known);
    }

    @Override
    public CompletableFuture<CopyReport> copies(Map<Integer, List<Integer>> laggingByWriter) {
        return allLedgers().thenCompose(all -> copyCounter.count(all, tables.get()));
    }

    @Override
    public CompletableFuture<ExpiryForecast> forecastExpiry(Duration age) {
        return allLedgers().thenApply(all -> ExpiryForecast.of(all, tables.get().logRetention(), age));
    }

    /** Touches the memory that the log's tail will take, so that a first burst doesn't wait for it. */
    public ReservedMemory reserveMemory(boolean small) {
        return new ReservedMemory(allocator, small ? 0 : budget.tailPoolBytes());
    }

    /** Starts this node's share of expiring old ledgers, which goes on until {@link #close()}. */
    public void startRetention(int self) {
        Scheduler scheduler = Scheduler.SYSTEM;
        RetentionWorker started = new RetentionWorker(
                tables,
                () -> DiskUsage.UNKNOWN,
                new Expirer(self, chains, scheduler, this::replayFrom, scheduler),
                new LedgerSweeper(self, chains, reading, scheduler),
                scheduler);
        started.start();
        retentionWorker = started;
    }

    @Override
    public ExpiryWish expiryWish() {
        RetentionWorker worker = retentionWorker;
        return worker == null ? ExpiryWish.NONE : worker.wish();
    }

    public ExpiryTrouble expiryTrouble() {
        RetentionWorker worker = retentionWorker;
        return worker == null ? ExpiryTrouble.NONE : worker.trouble();
    }

    /** Keeps this node ready to read the newest so many ledgers without either store, until {@link #close()}. */
    public ChainFollower startFollowingChains(int self, int ledgers) {
        Scheduler scheduler = Scheduler.SYSTEM;
        ChainFollower started = ChainFollower.startOnEveryChain(
                self, tables, chains, scheduler, all -> handles.keepNewest(all, ledgers, scheduler));
        follower = started;
        return started;
    }

    @Override
    public void close() {
        ChainFollower following = follower;
        if (following != null) {
            following.stop();
        }
        RetentionWorker reaping = retentionWorker;
        if (reaping != null) {
            reaping.close();
        }
        ChainWriter writer = newestWriter;
        if (writer != null) {
            writer.abandon();
        }
        reader.close();
        handles.close();
        var unused = writerThread.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        unused = readerThread.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    private CompletableFuture<Ledger> recover(long logId, Ledger open) {
        return reading.recover(open)
                .exceptionallyCompose(
                        failure -> new ReclaimedLedgers(chains, tables, instance).entriesDespite(failure, logId, open))
                .thenApply(entries -> open.endingAt(open.first() + entries, place -> 0));
    }

    /** Nobody but its writer knows how much of a live log an heir could do without. */
    private long replayFrom(long logId) {
        ChainWriter writer = newestWriter;
        return writer != null && writer.logId() == logId ? writer.replayFrom() : 0;
    }

    private byte @Nullable [] fromTail(long logId, long id) {
        ChainWriter writer = newestWriter;
        return writer != null
                        && writer.logId() == logId
                        && EntryIds.entryOf(id) >= chains.remembered(logId).firstKept()
                ? writer.tail().read(id)
                : null;
    }

    private static byte[] recordAt(ByteBuf frame, int position) {
        ByteBuf record = Envelope.recordAt(EntryFrame.payload(frame), position);
        if (record == null) {
            throw new IllegalArgumentException("the entry has no record at position " + position);
        }
        return ByteBufUtil.getBytes(record);
    }

    private CompletableFuture<List<Ledger>> allLedgers() {
        return everyChain
                .all()
                .thenApply(all ->
                        all.stream().flatMap(chain -> chain.ledgers().stream()).toList());
    }
}
