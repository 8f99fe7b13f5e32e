package io.cleave.server.log.builtin;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.log.RecordRequest;
import io.cleave.core.log.RecordSink;
import io.cleave.core.log.SingleReads;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.bookie.LocalRecords;
import io.cleave.server.log.builtin.bookie.RecordServer;
import io.cleave.server.log.builtin.objects.ObjectReader;
import io.cleave.server.log.builtin.read.BulkReader;
import io.cleave.server.log.builtin.read.EntryReader;
import io.cleave.server.log.builtin.read.RecordLinks;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.LogResources;
import io.cleave.server.log.builtin.write.LogWriter;
import io.cleave.server.log.builtin.write.Tail;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Loop;
import io.cleave.server.net.Sockets;
import io.cleave.server.peer.Peers;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A process's reads of any log: from its own writer's tail if they are there, in bulk on a node, and otherwise singly. */
final class LogReads implements AutoCloseable {
    /** Its key's object, its array's header and its place in the cache. */
    private static final int INDEX_NODE_OVERHEAD_BYTES = 160;

    private static final int GUESSED_RECORD_BYTES = 256;

    private final ChainStore chains;
    private final EntryReader singly;
    private final ObjectReader objects;
    private final Supplier<@Nullable LogWriter> writers;
    private final LogResources budget;
    private final Cache<RecordPosition, byte[]> indexNodes;
    private volatile @Nullable BulkReader bulk;
    private volatile @Nullable EventLoopGroup linkThreads;

    LogReads(
            ChainStore chains,
            EntryReader singly,
            ObjectReader objects,
            Supplier<@Nullable LogWriter> writers,
            LogResources budget) {
        this.chains = chains;
        this.singly = singly;
        this.objects = objects;
        this.writers = writers;
        this.budget = budget;
        indexNodes = CacheBuilder.newBuilder()
                .maximumWeight(budget.indexNodeBytes())
                .<RecordPosition, byte[]>weigher((position, node) -> INDEX_NODE_OVERHEAD_BYTES + node.length)
                .build();
    }

    /** From now on records are read in bulk, and this node serves others so. */
    void startBulk(int self, LocalRecords ownDisk, Peers peers, Supplier<Table> tables, Loop loop) {
        EventLoopGroup threads = Sockets.threads("log-links", budget.threads());
        linkThreads = threads;
        peers.onBulkLink(new RecordServer(ownDisk, threads, budget.unsentRecordBytes())::adopt);
        BulkReader.Ways ways =
                new BulkReader.Ways(this::retainFromTail, ownDisk::serve, new RecordLinks(peers, threads), singly);
        bulk = new BulkReader(self, chains, tables, ways, loop);
    }

    void prepare(long logId) {
        BulkReader reader = bulk;
        if (reader != null) {
            reader.prepare(logId);
        }
    }

    CompletableFuture<byte[]> entry(long logId, long entry) {
        byte[] recent = copyFromTail(logId, entry);
        return recent == null ? singly.read(logId, entry) : CompletableFuture.completedFuture(recent);
    }

    /** Empty unless it reads in bulk. */
    Optional<List<CompletableFuture<byte[]>>> entries(long logId, long first, int count) {
        return Optional.ofNullable(bulk).map(reader -> reader.readEntries(logId, first, count));
    }

    CompletableFuture<byte[]> record(RecordPosition position) {
        return record(position, GUESSED_RECORD_BYTES);
    }

    private CompletableFuture<byte[]> record(RecordPosition position, int expectedBytes) {
        byte[] recent = EntryIds.isPosition(position.at())
                ? copyFromTail(position.logId(), EntryIds.record(position.entry(), position.at()))
                : null;
        if (recent != null) {
            return CompletableFuture.completedFuture(recent);
        }
        BulkReader reader = bulk;
        return reader == null ? singly.read(position) : reader.read(position, expectedBytes);
    }

    CompletableFuture<byte[]> archived(RecordPosition position, int expectedBytes) {
        if (!PackTiers.isPack(position.logId()) || !EntryIds.isPosition(position.at())) {
            return record(position);
        }
        Optional<Ledger> uploaded = chains.borrowed().newest(position.logId()).uploaded(position.entry());
        return uploaded.map(ledger -> objects.read(
                        position.logId(), ledger, EntryIds.record(position.entry(), position.at()), expectedBytes))
                .orElseGet(() -> record(position, expectedBytes));
    }

    CompletableFuture<byte[]> indexNode(RecordPosition position) {
        byte[] known = indexNodes.getIfPresent(position);
        if (known != null
                && position.entry()
                        >= chains.borrowed().newest(position.logId()).firstKept()) {
            return CompletableFuture.completedFuture(known);
        }
        CompletableFuture<byte[]> read = record(position);
        // What comes at once is in the tail, and live readers' nodes would only push out the others.
        return read.isDone()
                ? read
                : read.thenApply(node -> {
                    indexNodes.put(position, node);
                    return node;
                });
    }

    CompletableFuture<Void> records(RecordRequest request, RecordSink sink) {
        BulkReader reader = bulk;
        return reader == null
                ? SingleReads.deliver(this::record, request.positions().subList(0, request.wanted()), sink)
                : reader.read(request, sink);
    }

    @Override
    public void close() {
        EventLoopGroup threads = linkThreads;
        if (threads != null) {
            threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
        }
    }

    private byte @Nullable [] copyFromTail(long logId, long id) {
        Tail tail = tailFor(logId, EntryIds.entryOf(id));
        return tail == null ? null : tail.read(id);
    }

    private @Nullable ByteBuf retainFromTail(RecordPosition position) {
        Tail tail = tailFor(position.logId(), position.entry());
        return tail == null ? null : tail.retain(position.entry());
    }

    private @Nullable Tail tailFor(long logId, long entry) {
        LogWriter writer = writers.get();
        return writer != null
                        && writer.logId() == logId
                        && entry >= chains.remembered(logId).firstKept()
                ? writer.tail()
                : null;
    }
}
