package io.cleave.server.log.builtin;

import com.google.common.collect.Sets;
import io.cleave.core.log.BackupMark;
import io.cleave.core.log.DiskUsage;
import io.cleave.core.log.ExpiryWish;
import io.cleave.core.log.KnownStarts;
import io.cleave.core.log.Logs;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.log.RecordRequest;
import io.cleave.core.log.RecordSink;
import io.cleave.core.log.Remains;
import io.cleave.core.log.SoundEntries;
import io.cleave.core.node.recovery.RemainsSearch;
import io.cleave.core.protocol.ExpiryTrouble;
import io.cleave.core.protocol.Network;
import io.cleave.core.protocol.Records;
import io.cleave.core.ring.Address;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.log.CoordinatorLogs;
import io.cleave.server.log.LedgerExtent;
import io.cleave.server.log.builtin.bookie.BookieHost;
import io.cleave.server.log.builtin.bookie.LocalBookie;
import io.cleave.server.log.builtin.close.CloseWarmup;
import io.cleave.server.log.builtin.close.LogCloser;
import io.cleave.server.log.builtin.objects.Bucket;
import io.cleave.server.log.builtin.pace.Deadline;
import io.cleave.server.log.builtin.pace.Pacer;
import io.cleave.server.log.builtin.read.DurableProbe;
import io.cleave.server.log.builtin.read.EntryReader;
import io.cleave.server.log.builtin.read.ReadWarmup;
import io.cleave.server.log.builtin.repair.Absences;
import io.cleave.server.log.builtin.repair.CopyFiller;
import io.cleave.server.log.builtin.repair.CopyMover;
import io.cleave.server.log.builtin.repair.DamageReporter;
import io.cleave.server.log.builtin.repair.Repairer;
import io.cleave.server.log.builtin.repair.Scrubber;
import io.cleave.server.log.builtin.space.DiskMonitor;
import io.cleave.server.log.builtin.space.DiskShedder;
import io.cleave.server.log.builtin.space.DiskSweeper;
import io.cleave.server.log.builtin.upload.UploadWorker;
import io.cleave.server.log.builtin.wire.AddLinks;
import io.cleave.server.log.builtin.wire.AddSender;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.builtin.wire.LogResources;
import io.cleave.server.log.builtin.wire.ReservedMemory;
import io.cleave.server.log.builtin.write.LogWriter;
import io.cleave.server.log.chain.ChainFollower;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.DiskReplacement;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.LogStarts;
import io.cleave.server.log.chain.ReclaimedFronts;
import io.cleave.server.log.chain.WatchedChains;
import io.cleave.server.log.retention.CopyReport;
import io.cleave.server.log.retention.Expirer;
import io.cleave.server.log.retention.ExpiryForecast;
import io.cleave.server.log.retention.RetentionWorker;
import io.cleave.server.log.time.Scheduler;
import io.cleave.server.loss.Losses;
import io.cleave.server.metrics.Metric;
import io.cleave.server.metrics.Samples;
import io.cleave.server.peer.Peers;
import io.cleave.server.store.StoreSession;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.EventLoop;
import java.io.Writer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The built-in engine's logs: chains of ledgers on the nodes' own bookies. */
public final class BookieLogs implements Logs, CoordinatorLogs {
    private final Config config;
    private final Supplier<Table> tables;
    private final Scheduler scheduler;
    private final LogResources budget;
    private final ChainStore chains;
    private final AddSender writing;
    private final Bookies reading;
    private final ObjectStorage objects;
    private final EntryReader reader;
    private final LogReads reads;
    private final LogCloser closer;
    private final OwnWriters writers;
    private final LogStarts starts;
    private final ReclaimedFronts reclaimed;
    private final WatchedChains everyChain;
    private final CopyCensus census;
    private final RemainsSearch search;
    private volatile @Nullable Repairer repairer;
    private volatile @Nullable DiskShedder shedder;
    private volatile @Nullable RetentionWorker retentionWorker;
    private volatile Scheduler.Task registering = () -> {};
    private volatile @Nullable DiskMonitor diskMonitor;
    private volatile @Nullable Scrubber scrubber;
    private volatile Scheduler.Task damageReporter = () -> {};
    private volatile @Nullable ChainFollower follower;

    private Set<Long> preparedLogs = Set.of();

    /** @param appender the thread that appends. It also carries the entries to the bookies, which saves waking another */
    public BookieLogs(Config config, StoreSession store, Supplier<Table> tables, EventLoop appender) {
        this(config, store, tables, appender, LogResources.of(config).newAllocator());
    }

    private BookieLogs(
            Config config, StoreSession store, Supplier<Table> tables, EventLoop appender, ByteBufAllocator allocator) {
        this(
                config,
                tables,
                Scheduler.SYSTEM,
                new ChainStore(store),
                new AddLinks(appender, config.keys(), tables, LogResources.of(config), allocator),
                Bookies.forReading(config.keys(), tables, LogResources.of(config), allocator),
                ObjectStorage.configuredBucket(config));
    }

    /** Takes everything that reaches the outside world, so that the simulator can stand in for it. */
    public BookieLogs(
            Config config,
            Supplier<Table> tables,
            Scheduler scheduler,
            ChainStore chains,
            AddSender writing,
            Bookies reading,
            Bucket bucket) {
        this.config = config;
        this.tables = tables;
        this.scheduler = scheduler;
        this.chains = chains;
        this.writing = writing;
        this.reading = reading;
        budget = LogResources.of(config);
        starts = new LogStarts(chains, scheduler);
        reclaimed = new ReclaimedFronts(chains, tables, this);
        objects = new ObjectStorage(bucket, chains, tables, scheduler);
        reader = new EntryReader(chains, reading, objects.reader, budget.readsInFlight());
        writers = new OwnWriters(config, tables, this::diskUsage, chains, writing, scheduler);
        reads = new LogReads(chains, reader, objects.reader, writers::own, budget);
        closer = new LogCloser(chains, tables, reading);
        everyChain = new WatchedChains(chains);
        census = new CopyCensus(everyChain, tables, scheduler::compute);
        search = new RemainsSearch(this, this::durableEnds, tables, scheduler::compute);
    }

    @Override
    public Writer open(long logId, Listener listener) {
        return writers.open(logId, listener);
    }

    @Override
    public DiskUsage diskUsage() {
        DiskMonitor monitor = diskMonitor;
        return monitor == null ? DiskUsage.UNKNOWN : monitor.usage();
    }

    @Override
    public CompletableFuture<Long> close(long logId) {
        return closer.close(logId).thenApply(end -> {
            if (!PackTiers.isPack(logId)) {
                starts.inherit(logId);
            }
            return end;
        });
    }

    @Override
    public CompletableFuture<?> rehearseClose() {
        return CloseWarmup.play(tables.get());
    }

    @Override
    public CompletableFuture<BackupMark> newestBackup() {
        return chains.newestBackup();
    }

    @Override
    public CompletableFuture<Long> knownDurable(long logId) {
        return chains.read(logId).thenComposeAsync(chain -> DurableProbe.of(chain, reading), reading.loop());
    }

    @Override
    public CompletableFuture<Long> knownDurableBeyond(long logId, long entries) {
        return CompletableFuture.completedFuture(chains.remembered(logId))
                .thenComposeAsync(chain -> DurableProbe.of(chain, reading), reading.loop())
                .thenCompose(end ->
                        entries > 0 && end > entries ? CompletableFuture.completedFuture(end) : knownDurable(logId));
    }

    @Override
    public CompletableFuture<Map<Integer, String>> objectionsToDisks(
            Table table, List<NodeInfo> applicants, Set<Integer> awaited) {
        return allLedgers().thenApply(ledgers -> new DiskReplacement(table, ledgers, applicants, awaited).objections());
    }

    @Override
    public CompletableFuture<byte[]> readEntry(long logId, long entry) {
        return reads.entry(logId, entry);
    }

    @Override
    public List<CompletableFuture<byte[]>> readEntries(long logId, long first, int count) {
        return reads.entries(logId, first, count).orElseGet(() -> Logs.super.readEntries(logId, first, count));
    }

    @Override
    public CompletableFuture<byte[]> readRecord(long logId, long entry, int position) {
        return reads.record(new RecordPosition(logId, entry, position));
    }

    @Override
    public CompletableFuture<byte[]> readArchived(RecordPosition position, int expectedBytes) {
        return reads.archived(position, expectedBytes);
    }

    @Override
    public CompletableFuture<byte[]> readIndexNode(RecordPosition position) {
        return reads.indexNode(position);
    }

    @Override
    public CompletableFuture<Void> readRecords(RecordRequest request, RecordSink sink) {
        return reads.records(request, sink);
    }

    @Override
    public CompletableFuture<Long> firstKept(long logId) {
        return starts.firstKept(logId);
    }

    @Override
    public CompletableFuture<Long> firstLeft(long logId) {
        return reclaimed.firstLeft(logId);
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
    public CompletableFuture<Remains> remainsOf(long hash, long life) {
        return search.remainsOf(hash, life);
    }

    @Override
    public CompletableFuture<SoundEntries> soundEntries(long logId) {
        return new LogDamage(chains, tables, this).soundEntries(logId);
    }

    @Override
    public boolean mayBeCutShort(long logId) {
        return new LogDamage(chains, tables, this).mayBeCutShort(logId);
    }

    @Override
    public KnownStarts knownStarts() {
        return starts.known();
    }

    @Override
    public void learn(KnownStarts known) {
        starts.learn(known);
    }

    /** From now on records are read in bulk and chains borrowed, and this node serves others so.  */
    public void startBulkReads(BookieHost bookie, Peers peers) {
        reads.startBulk(config.number(Setting.NODE_ID), bookie.records(), peers, tables, reading.loop());
        peers.on(Records.class, shareChains(peers));
    }

    /** Returns where other nodes' messages about logs go. */
    public BiConsumer<Address, Records> shareChains(Network network) {
        chains.borrowed().connect(network, tables);
        return (from, message) -> {
            if (message instanceof Records.ChainWanted wanted) {
                ChainFollower following = follower;
                chains.borrowed()
                        .lend(from, wanted.logId(), following == null ? 0 : following.currentAt(wanted.logId()));
            } else if (message instanceof Records.ChainFound found) {
                chains.borrowed().receive(found);
            }
        };
    }

    /** For a node. A small one shares its machine with many others, and takes memory only as it needs it. */
    public ReservedMemory reserveMemory() {
        return new ReservedMemory(writing.allocator(), config.flag(Setting.SMALL) ? 0 : budget.tailPoolBytes());
    }

    /** Gets this process, and the bookies of its log, ready for a failover. That log must have taken a write. */
    public void warmUpReads(long logId) {
        var unused = new ReadWarmup(chains, reading, reader).play(logId);
    }

    /** Wakes the idle parts that look at the table only now and then. */
    public void tableChanged() {
        Optional.ofNullable(writers.own()).ifPresent(LogWriter::tableChanged);
        Optional.ofNullable(follower).ifPresent(ChainFollower::tableChanged);
    }

    /** Readers who follow their topics to this node may be a few records behind, and those are in the source's log. */
    public synchronized void prepareForReaders(Table table) {
        int self = config.number(Setting.NODE_ID);
        Set<Long> sources = new HashSet<>();
        for (Split split : table.openSplits()) {
            if (split.moving().stream().anyMatch(child -> child.destination().node() == self)) {
                sources.add(split.source().logId());
            }
        }
        Sets.difference(sources, preparedLogs).forEach(reads::prepare);
        preparedLogs = sources;
    }

    /** Keeps this node ready to read any log while the store is away, until {@link #close()}. */
    public ChainFollower startFollowingChains() {
        ChainFollower started = ChainFollower.start(config.number(Setting.NODE_ID), tables, chains, scheduler);
        follower = started;
        return started;
    }

    /** Starts this node's share of expiring old ledgers, and the clearing of its own bookie, until {@link #close()}. */
    public void startRetention(LocalBookie bookie, Losses losses) {
        int node = config.number(Setting.NODE_ID);
        Expirer expirer = new Expirer(node, chains, scheduler, this::replayFrom, scheduler);
        DiskMonitor monitor = new DiskMonitor(bookie, tables, this::endGrain, scheduler);
        monitor.start();
        diskMonitor = monitor;
        RetentionWorker started = new RetentionWorker(
                tables, monitor::usage, expirer, new DiskSweeper(node, chains, bookie, losses, scheduler), scheduler);
        started.start();
        retentionWorker = started;
        registering = chains.register().keepUp(node, tables);
    }

    @Override
    public ExpiryWish expiryWish() {
        RetentionWorker worker = retentionWorker;
        return (worker == null ? ExpiryWish.NONE : worker.wish()).with(objects.state());
    }

    public ExpiryTrouble expiryTrouble() {
        RetentionWorker worker = retentionWorker;
        return worker == null ? ExpiryTrouble.NONE : worker.trouble();
    }

    /** Starts this node's share of restoring missing copies, which goes on until {@link #close()}. */
    public void startRepair() {
        CopyFiller filler = pacedFiller();
        Deadline deadline = new Deadline(config.duration(Setting.REPAIR_TIME));
        Absences absences = new Absences(config.duration(Setting.REPAIR_DELAY));
        Repairer started =
                new Repairer(config.number(Setting.NODE_ID), tables, chains, filler, absences, deadline, scheduler);
        started.closePacksWith(closer::close).start();
        repairer = started;
    }

    /** Starts this node's share of moving packs to the object store, if it has been given one, until {@link #close()}. */
    public void startUploads(LocalBookie host, UploadWorker.Choice choice) {
        int node = config.number(Setting.NODE_ID);
        reader.readPacksNear(node);
        objects.startIfAny(() -> new UploadWorker(
                node, tables, chains, objects.bucket, choice, reader, host.bookie(), newPacer(), scheduler));
    }

    /** From now on {@link #shed} has an effect. */
    public void startShedding(LocalBookie bookie, Losses losses) {
        int node = config.number(Setting.NODE_ID);
        CopyMover mover = new CopyMover(
                node, tables, chains, pacedFiller(), new Deadline(config.duration(Setting.REPAIR_TIME)), scheduler);
        DiskShedder started = new DiskShedder(node, tables, chains, bookie, losses, mover, scheduler);
        started.start();
        shedder = started;
    }

    @Override
    public boolean shed(int taker, long lackingBytes, long roomBytes) {
        DiskShedder running = shedder;
        // Missing copies go first, unless they may be waiting for the very room that this makes.
        boolean mayGo = repairBacklog() == 0 || diskUsage().level() != DiskUsage.Level.OK;
        return running != null && mayGo && running.shed(taker, lackingBytes, roomBytes);
    }

    private CopyFiller pacedFiller() {
        return new CopyFiller(reading, reader, newPacer(), scheduler);
    }

    private Pacer newPacer() {
        return new Pacer(repairBytesPerSecond(), writers.latencies.durable(), scheduler.nanos());
    }

    private long repairBacklog() {
        Repairer repairing = repairer;
        return repairing == null ? 0 : repairing.backlogEntries();
    }

    /** Starts looking for damage on this node's own disk, which goes on until {@link #close()}. */
    public void startScrub(LocalBookie bookie) {
        Scrubber started = new Scrubber(
                config.number(Setting.NODE_ID), tables, chains, bookie, repairBytesPerSecond() / 2, scheduler);
        started.start();
        scrubber = started;
        damageReporter = DamageReporter.start(config.number(Setting.NODE_ID), chains, bookie, scheduler);
    }

    void collect(Samples samples) {
        Repairer repairing = repairer;
        Scrubber scrubbing = scrubber;
        samples.add(Metric.COPY_ROUND_TRIP_SECONDS, writers.latencies.copies());
        samples.add(Metric.REPAIR_BACKLOG_ENTRIES, repairBacklog());
        samples.add(Metric.REPAIRED_BYTES_TOTAL, repairing == null ? 0 : repairing.bytesDone());
        samples.add(Metric.SCRUBBED_BYTES_TOTAL, scrubbing == null ? 0 : scrubbing.bytesDone());
    }

    public CompletableFuture<CopyReport> copies() {
        return copies(Map.of());
    }

    @Override
    public CompletableFuture<CopyReport> copies(Map<Integer, List<Integer>> laggingByWriter) {
        return census.next(laggingByWriter);
    }

    @Override
    public CompletableFuture<ExpiryForecast> forecastExpiry(Duration age) {
        return allLedgers().thenApply(all -> ExpiryForecast.of(all, tables.get().logRetention(), age));
    }

    @Override
    public CompletableFuture<List<LedgerExtent>> extents() {
        return new LedgerExtents(chains, tables, this).all();
    }

    @Override
    public void close() {
        Optional.ofNullable(follower).ifPresent(ChainFollower::stop);
        objects.close();
        Optional.ofNullable(diskMonitor).ifPresent(DiskMonitor::close);
        Optional.ofNullable(retentionWorker).ifPresent(RetentionWorker::close);
        registering.stop();
        Optional.ofNullable(shedder).ifPresent(DiskShedder::close);
        damageReporter.stop();
        Optional.ofNullable(scrubber).ifPresent(Scrubber::close);
        Optional.ofNullable(repairer).ifPresent(Repairer::close);
        writers.forEach(LogWriter::abandon);
        reads.close();
        writing.close();
        reading.close();
    }

    /** Nobody but its writer knows how much of a live log an heir could do without. */
    public long replayFrom(long logId) {
        return writers.replayFrom(logId);
    }

    @Override
    public CompletableFuture<Map<Long, Long>> durableEnds() {
        return DurableProbe.ofAll(chains, reading);
    }

    private CompletableFuture<List<Ledger>> allLedgers() {
        return everyChain
                .all()
                .thenApply(all ->
                        all.stream().flatMap(chain -> chain.ledgers().stream()).toList());
    }

    private void endGrain(long maxCheckpointBytes) {
        writers.forEach(writer -> writer.endGrain(maxCheckpointBytes));
    }

    private long repairBytesPerSecond() {
        return (long) Math.max(1, config.number(Setting.REPAIR_RATE)) << 20;
    }
}
