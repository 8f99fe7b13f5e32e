package io.cleave.server.log;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Sets;
import io.cleave.client.net.SystemClock;
import io.cleave.core.log.Logs;
import io.cleave.core.protocol.Network;
import io.cleave.core.protocol.Records;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.log.bookie.BookieHost;
import io.cleave.server.log.bookie.RecordServer;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.close.LogCloser;
import io.cleave.server.log.read.BulkReader;
import io.cleave.server.log.read.DurableProbe;
import io.cleave.server.log.read.EntryReader;
import io.cleave.server.log.read.ReadRehearsal;
import io.cleave.server.log.upkeep.Absences;
import io.cleave.server.log.upkeep.CopyFiller;
import io.cleave.server.log.upkeep.CopyReport;
import io.cleave.server.log.upkeep.DiskSweeper;
import io.cleave.server.log.upkeep.Expirer;
import io.cleave.server.log.upkeep.Reaper;
import io.cleave.server.log.upkeep.Repairer;
import io.cleave.server.log.upkeep.Retention;
import io.cleave.server.log.upkeep.Scrubber;
import io.cleave.server.log.wire.Bookies;
import io.cleave.server.log.wire.Budget;
import io.cleave.server.log.wire.EntryIds;
import io.cleave.server.log.write.LogWriter;
import io.cleave.server.log.write.RollPolicy;
import io.cleave.server.store.StoreSession;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The replicated logs, as chains of BookKeeper ledgers on the nodes' bookies. */
public final class BookieLogs implements Logs, AutoCloseable {
    private static final long START_PATIENCE_MILLIS = 500;

    private final Config config;
    private final Supplier<Table> tables;
    private final Budget budget;
    private final ChainStore chains;
    private final Bookies writing;
    private final Bookies reading;
    private final EntryReader reader;
    private final LogCloser closer;
    private final Cache<Long, CompletableFuture<?>> recentChainReads =
            CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(1)).build();
    private volatile @Nullable LogWriter newestWriter;
    private volatile @Nullable Repairer repairer;
    private volatile @Nullable Reaper reaper;
    private volatile @Nullable Scrubber scrubber;
    private volatile @Nullable BulkReader bulkReader;
    private volatile @Nullable RecordServer recordServer;
    private Set<Long> preparedLogs = Set.of();

    public BookieLogs(Config config, StoreSession store, Supplier<Table> tables) {
        this.config = config;
        this.tables = tables;
        budget = Budget.of(config);
        chains = new ChainStore(store);
        ByteBufAllocator allocator = budget.newAllocator();
        writing = Bookies.forWriting(config.keys(), tables, budget, allocator);
        reading = Bookies.forReading(config.keys(), tables, budget, allocator);
        reader = new EntryReader(chains, reading, budget.readsInFlight());
        closer = new LogCloser(chains, reading);
    }

    @Override
    public Writer open(long logId, Listener listener) {
        RollPolicy policy = new RollPolicy(
                Incarnation.ofLog(logId),
                config.number(Setting.FOUNDING_NODES),
                Retention.of(config).ledgerSpan(),
                new Random());
        LogWriter writer = new LogWriter(logId, listener, policy, tables, chains, writing, budget);
        writer.start();
        newestWriter = writer;
        return writer;
    }

    @Override
    public CompletableFuture<Long> close(long logId) {
        return closer.close(logId);
    }

    @Override
    public CompletableFuture<Long> knownDurable(long logId) {
        return chains.read(logId).thenComposeAsync(chain -> DurableProbe.of(chain, reading), reading.loop());
    }

    @Override
    public CompletableFuture<byte[]> readEntry(long logId, long entry) {
        return read(logId, entry);
    }

    @Override
    public CompletableFuture<byte[]> readRecord(long logId, long entry, int position) {
        if (position < 0 || position > EntryIds.MAX_ENTRY_BYTES) {
            return CompletableFuture.failedFuture(new IllegalArgumentException("no entry has a position " + position));
        }
        return read(logId, EntryIds.record(entry, position));
    }

    /** Without the store it goes by what it last knew, which at worst sends a reader to records that have just gone. */
    @Override
    public CompletableFuture<Long> firstKept(long logId) {
        return recentChainReads
                .asMap()
                .computeIfAbsent(logId, id -> chains.read(id).orTimeout(START_PATIENCE_MILLIS, TimeUnit.MILLISECONDS))
                .handle((chain, failure) -> chains.remembered(logId).firstKept());
    }

    /** From now on records are read in bulk, and this node's bookie serves others so. Returns where their messages go. */
    public BiConsumer<Address, Records> startBulkReads(BookieHost bookie, Network network) {
        RecordServer server = new RecordServer(bookie.records(), network, budget);
        BulkReader client = new BulkReader(chains, tables, network, reader, reading.loop());
        recordServer = server;
        bulkReader = client;
        return (from, message) -> {
            if (message instanceof Records.Wanted wanted) {
                server.receive(from, wanted);
            } else {
                client.receive((Records.Found) message);
            }
        };
    }

    /** Gets this process, and the bookies of its log, ready for a failover. That log must have taken a write. */
    public void rehearseReads(long logId) {
        var unused = new ReadRehearsal(chains, reading, reader).play(logId);
    }

    /** Readers who follow their topics to this node may be a few records behind, and those are in the giver's log. */
    public synchronized void prepareForReaders(Table table) {
        BulkReader bulk = bulkReader;
        if (bulk == null) {
            return;
        }
        int self = config.number(Setting.NODE_ID);
        Set<Long> givers = new HashSet<>();
        for (Split split : table.openSplits()) {
            if (split.moving().stream().anyMatch(child -> child.destination().node() == self)) {
                givers.add(split.source().logId());
            }
        }
        Sets.difference(givers, preparedLogs).forEach(bulk::prepare);
        preparedLogs = givers;
    }

    /** Starts this node's share of expiring old ledgers, and the clearing of its own bookie, until {@link #close()}. */
    public void startRetention(BookieHost bookie) {
        Retention retention = Retention.of(config);
        Expirer expirer =
                new Expirer(config.number(Setting.NODE_ID), retention, chains, SystemClock.INSTANCE, this::replayFrom);
        Reaper started = new Reaper(retention, tables, expirer, new DiskSweeper(retention, chains, bookie));
        started.start();
        reaper = started;
    }

    /** Starts this node's share of restoring missing copies, which goes on until {@link #close()}. */
    public void startRepair() {
        CopyFiller filler = new CopyFiller(reading, reader, repairBytesPerSecond());
        Absences absences = new Absences(config.duration(Setting.REPAIR_DELAY));
        Repairer started = new Repairer(config.number(Setting.NODE_ID), tables, chains, filler, absences);
        started.start();
        repairer = started;
    }

    /** Starts looking for damage on this node's own disk, which goes on until {@link #close()}. */
    public void startScrub(BookieHost bookie) {
        Scrubber started =
                new Scrubber(config.number(Setting.NODE_ID), tables, chains, bookie, repairBytesPerSecond() / 2);
        started.start();
        scrubber = started;
    }

    /** Reads every chain from the store, so it is for an operator's question rather than for a tight loop. */
    public CompletableFuture<CopyReport> copies() {
        return chains.readAll()
                .thenApply(all -> CopyReport.of(
                        all.stream().flatMap(chain -> chain.ledgers().stream()).toList(), tables.get()));
    }

    @Override
    public void close() {
        Reaper reaping = reaper;
        if (reaping != null) {
            reaping.close();
        }
        Scrubber scrubbing = scrubber;
        if (scrubbing != null) {
            scrubbing.close();
        }
        Repairer running = repairer;
        if (running != null) {
            running.close();
        }
        LogWriter writer = newestWriter;
        if (writer != null) {
            writer.abandon();
        }
        RecordServer serving = recordServer;
        if (serving != null) {
            serving.close();
        }
        writing.close();
        reading.close();
    }

    /** Nobody but its writer knows how much of a live log an heir could do without. */
    public long replayFrom(long logId) {
        LogWriter writer = newestWriter;
        return writer != null && writer.logId() == logId ? writer.replayFrom() : 0;
    }

    private long repairBytesPerSecond() {
        return (long) Math.max(1, config.number(Setting.REPAIR_RATE)) << 20;
    }

    private CompletableFuture<byte[]> read(long logId, long id) {
        LogWriter writer = newestWriter;
        byte[] recent = writer != null
                        && writer.logId() == logId
                        && EntryIds.entryOf(id) >= chains.remembered(logId).firstKept()
                ? writer.tail().read(id)
                : null;
        if (recent != null) {
            return CompletableFuture.completedFuture(recent);
        }
        BulkReader bulk = bulkReader;
        return bulk != null && EntryIds.isRecord(id) ? bulk.read(logId, id) : reader.read(logId, id);
    }
}
