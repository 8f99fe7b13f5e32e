package io.cleave.server.log.builtin.read;

import io.cleave.core.Bugs;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.log.RecordRequest;
import io.cleave.core.log.RecordSink;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.read.CopyChooser.Source;
import io.cleave.server.log.builtin.read.OrderQueue.Trip;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.RecordOrder;
import io.cleave.server.log.builtin.wire.RecordOrder.Delivery;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Loop;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads records by the thousand, each request as a {@link BulkRead}. It knows the ways to a record. Thread-safe. */
public final class BulkReader {
    /**
     * The ways to a record, nearest first.
     *
     * @param tail gives a new reference to an entry that this process wrote and still has in memory, or null
     */
    public record Ways(
            Function<RecordPosition, @Nullable ByteBuf> tail,
            BiConsumer<RecordOrder, Delivery> ownDisk,
            RecordLinks links,
            EntryReader singly) {}

    private final ChainStore chains;
    private final Supplier<Table> tables;
    private final Ways ways;
    private final Loop loop;
    private final CopyChooser copies;
    private final GatheredReads gathered = new GatheredReads(this);

    public BulkReader(int self, ChainStore chains, Supplier<Table> tables, Ways ways, Loop loop) {
        this.chains = chains;
        this.tables = tables;
        this.ways = ways;
        this.loop = loop;
        copies = new CopyChooser(self, tables);
    }

    public CompletableFuture<Void> read(RecordRequest request, RecordSink sink) {
        return new BulkRead(this, request, sink).start();
    }

    /** Records that are wanted at about the same time share a request. The size only steers how the disk is read. */
    public CompletableFuture<byte[]> read(RecordPosition position, int expectedBytes) {
        return gathered.read(position, expectedBytes);
    }

    /** For a replay. */
    public List<CompletableFuture<byte[]>> readEntries(long logId, long first, int count) {
        return new EntryRun(this, logId, first, count).start();
    }

    /** Reads the log's chain and connects to its newest bookies, so that a first real read needn't. */
    public void prepare(long logId) {
        chains.read(logId)
                .thenAccept(chain -> chain.openLedgers().stream()
                        .flatMap(ledger -> ledger.nodes().stream())
                        .map(tables.get()::member)
                        .filter(Objects::nonNull)
                        .forEach(member -> ways.links().prepare(member.info().peer())))
                .exceptionally(Bugs::report);
    }

    Loop loop() {
        return loop;
    }

    @Nullable
    ByteBuf retainFromTail(RecordPosition position) {
        return ways.tail().apply(position);
    }

    boolean isInTail(RecordPosition position) {
        ByteBuf entry = retainFromTail(position);
        if (entry != null) {
            entry.release();
        }
        return entry != null;
    }

    /** Null if the chain in memory knows of none, or no entry has such a position. */
    @Nullable
    Ledger ledgerOf(RecordPosition position) {
        return ledgerOf(position, null);
    }

    /** @param likely one of the same log's, which spares a search of a long chain */
    @Nullable
    Ledger ledgerOf(RecordPosition position, @Nullable Ledger likely) {
        if (!EntryIds.isPosition(position.at())) {
            return null;
        }
        if (likely != null && likely.first() <= position.entry() && position.entry() < likely.end()) {
            return likely;
        }
        List<Ledger> ledgers = chains.borrowed().newest(position.logId()).holding(position.entry());
        // An open ledger is only a guess.
        return ledgers.stream()
                .filter(ledger -> !ledger.isOpen())
                .findFirst()
                .orElse(ledgers.isEmpty() ? null : ledgers.get(0));
    }

    @Nullable
    Source choose(Ledger ledger, RecordPosition position, Set<Source> excluded) {
        return copies.choose(ledger, position.entry(), excluded, loop.nanos());
    }

    /** As {@link #ledgerOf}, and null too if the chain says that the entry has expired, or that the ledger has lost any. */
    @Nullable
    Ledger wholeLedgerOf(RecordPosition position) {
        Ledger ledger = ledgerOf(position);
        boolean isKept =
                position.entry() >= chains.borrowed().newest(position.logId()).firstKept();
        return ledger != null && isKept && ledger.holes().isEmpty() ? ledger : null;
    }

    /** As {@link #choose}, but a copy that repair has yet to look at will do too. A failed node's last ledger has only such. */
    @Nullable
    Source chooseAny(Ledger ledger, RecordPosition position, Set<Source> excluded) {
        Source checked = copies.chooseForReplay(ledger, position.entry(), excluded, loop.nanos());
        return checked != null ? checked : copies.chooseForReplay(ledger, -1, excluded, loop.nanos());
    }

    /** The most that one order should ask of it. */
    long orderBytes(Source source) {
        return source.isLocal ? Long.MAX_VALUE : ways.links().orderBytes(source.peer);
    }

    /** Returns null for the node's own disk. */
    @Nullable
    Trip send(Source source, RecordOrder order, Delivery delivery) {
        if (source.isLocal) {
            ways.ownDisk().accept(order, delivery);
            return null;
        }
        return ways.links().order(source.peer, order, delivery);
    }

    CompletableFuture<byte[]> readSingly(long logId, long entry) {
        return ways.singly().read(logId, entry);
    }

    CompletableFuture<byte[]> readSingly(RecordPosition position) {
        return ways.singly().read(position);
    }
}
