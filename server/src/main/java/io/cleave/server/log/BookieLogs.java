package io.cleave.server.log;

import io.cleave.core.log.Logs;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Table;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.store.StoreSession;
import io.netty.buffer.ByteBufAllocator;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The replicated logs, as chains of BookKeeper ledgers on the nodes' bookies. */
public final class BookieLogs implements Logs, AutoCloseable {
    private final Config config;
    private final Supplier<Table> tables;
    private final Budget budget;
    private final ChainStore chains;
    private final Bookies writing;
    private final Bookies reading;
    private final EntryReader reader;
    private final LogCloser closer;
    private final Map<Long, LogWriter> partitionWriters = new ConcurrentHashMap<>();
    private volatile @Nullable LogWriter newestWriter;
    private volatile @Nullable Repairer repairer;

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
                        Incarnation.ofLog(logId), config.number(Setting.FOUNDING_NODES), new Random())
                .inSlot(Incarnation.slotOf(logId));
        LogWriter writer = new LogWriter(logId, listener, policy, tables, chains, writing, budget);
        writer.start();
        if (Incarnation.slotOf(logId) == 0) {
            newestWriter = writer;
            partitionWriters.clear();
        } else {
            partitionWriters.put(logId, writer);
        }
        return writer;
    }

    @Override
    public CompletableFuture<Long> close(long logId) {
        return closer.close(logId);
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

    /** Starts this node's share of restoring missing copies, which goes on until {@link #close()}. */
    public void startRepair() {
        CopyFiller filler =
                new CopyFiller(reading, reader, (long) Math.max(1, config.number(Setting.REPAIR_RATE)) << 20);
        Absences absences = new Absences(config.duration(Setting.REPAIR_DELAY));
        Repairer started = new Repairer(config.number(Setting.NODE_ID), tables, chains, filler, absences);
        started.start();
        repairer = started;
    }

    /** Reads every chain from the store, so it is for an operator's question rather than for a tight loop. */
    public CompletableFuture<CopyReport> copies() {
        return chains.readAll()
                .thenApply(all -> CopyReport.of(
                        all.stream().flatMap(chain -> chain.ledgers().stream()).toList(), tables.get()));
    }

    @Override
    public void close() {
        Repairer running = repairer;
        if (running != null) {
            running.close();
        }
        LogWriter writer = newestWriter;
        if (writer != null) {
            writer.abandon();
        }
        writing.close();
        reading.close();
    }

    private CompletableFuture<byte[]> read(long logId, long id) {
        LogWriter writer = Incarnation.slotOf(logId) == 0 ? newestWriter : partitionWriters.get(logId);
        byte[] recent =
                writer != null && writer.logId() == logId ? writer.tail().read(id) : null;
        return recent != null ? CompletableFuture.completedFuture(recent) : reader.read(logId, id);
    }
}
