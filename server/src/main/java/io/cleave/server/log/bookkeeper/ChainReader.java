package io.cleave.server.log.bookkeeper;

import com.google.common.base.Throwables;
import io.cleave.core.Bugs;
import io.cleave.core.log.Expired;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.log.ReclaimedEntryException;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.bookkeeper.EntryCache.Key;
import io.cleave.server.log.builtin.wire.LogResources;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Loop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.bookkeeper.client.api.ReadHandle;
import org.apache.bookkeeper.net.BookieId;

/**
 * Reads entries from BookKeeper, on a thread of its own. Those who want the same entry share one read. After a failure it
 * reads the chain again, since the log may have moved to another ledger or the entry may have expired.
 */
final class ChainReader {
    private static final int MAX_QUEUED = 100_000;
    private static final long RETRY_MILLIS = 50;
    private static final long DEADLINE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Whole entries go first: it is heirs who read them, and appends wait for heirs. */
    enum Priority {
        WHOLE_ENTRY,
        RECORD
    }

    private record Waiter<T>(
            Function<ByteBuf, T> extract, CompletableFuture<T> result, Priority priority, long deadlineNanos) {
        void serve(ByteBuf frame) {
            try {
                result.complete(extract.apply(frame));
            } catch (RuntimeException e) {
                result.completeExceptionally(e);
            }
        }
    }

    private final ChainStore chains;
    private final Supplier<Table> tables;
    private final ReadHandles handles;
    private final InstanceCheck instance;
    private final Loop loop;
    private final ByteBufAllocator allocator;
    private final int maxInFlight;
    private final EntryCache cache;
    private final CopyReads copies;
    private final Map<Key, List<Waiter<?>>> waiters = new HashMap<>();
    private final Deque<Key> queuedEntries = new ArrayDeque<>();
    private final Deque<Key> queuedRecords = new ArrayDeque<>();
    private final Map<Long, CompletableFuture<Chain>> refreshing = new HashMap<>();
    private int inFlight;

    ChainReader(
            ChainStore chains,
            Supplier<Table> tables,
            ReadHandles handles,
            InstanceCheck instance,
            Loop loop,
            LogResources budget,
            ByteBufAllocator allocator) {
        this.instance = instance;
        this.tables = tables;
        this.chains = chains;
        this.handles = handles;
        this.loop = loop;
        this.allocator = allocator;
        // Each read brings a whole entry, where the built-in engine's bring mostly single records.
        maxInFlight = budget.readsInFlight() / 4;
        copies = new CopyReads(loop);
        cache = new EntryCache(2L * budget.tailBytes());
    }

    /** On any thread. {@code extract} is given the {@link EntryFrame}, and must not keep it. */
    <T> CompletableFuture<T> read(long logId, long entry, Priority priority, Function<ByteBuf, T> extract) {
        Waiter<T> waiter = new Waiter<>(extract, new CompletableFuture<>(), priority, loop.nanos() + DEADLINE_NANOS);
        loop.execute(() -> enqueue(new Key(logId, entry), priority, waiter));
        return waiter.result();
    }

    /** What the writer knew when it sent the last entry that BookKeeper has confirmed. */
    CompletableFuture<Long> knownDurable(long logId, Ledger open) {
        return handles.of(open)
                .thenCompose(ReadHandle::readLastAddConfirmedAsync)
                .thenCompose(last -> last < 0
                        ? CompletableFuture.completedFuture(open.first())
                        : read(logId, open.first() + last, Priority.WHOLE_ENTRY, EntryFrame::durable));
    }

    void close() {
        loop.execute(cache::clear);
    }

    private void enqueue(Key key, Priority priority, Waiter<?> waiter) {
        ByteBuf cached = cache.get(key);
        List<Waiter<?>> others = waiters.get(key);
        if (hasExpired(key)) {
            waiter.result().completeExceptionally(new Expired(key.logId(), key.entry()));
        } else if (cached != null) {
            waiter.serve(cached);
        } else if (others != null) {
            others.add(waiter);
        } else if (waiters.size() >= MAX_QUEUED) {
            waiter.result().completeExceptionally(new IOException("too many reads of the log are waiting"));
        } else {
            waiters.put(key, new ArrayList<>(List.of(waiter)));
            (priority == Priority.RECORD ? queuedRecords : queuedEntries).add(key);
            startQueued();
        }
    }

    private void startQueued() {
        while (inFlight < maxInFlight && !(queuedEntries.isEmpty() && queuedRecords.isEmpty())) {
            inFlight++;
            attempt((queuedEntries.isEmpty() ? queuedRecords : queuedEntries).remove(), 0);
        }
    }

    private void attempt(Key key, long pauseMillis) {
        var unused = fetch(key)
                .whenCompleteAsync(
                        Bugs.guarded((frame, failure) -> {
                            if (failure == null) {
                                finish(key).forEach(waiter -> waiter.serve(frame));
                                cache.put(key, frame);
                            } else {
                                loop.schedule(() -> retry(key, failure), pauseMillis, TimeUnit.MILLISECONDS);
                            }
                        }),
                        loop);
    }

    /** Only the chain can say that an entry has expired. That bookies lack it proves nothing. */
    private void retry(Key key, Throwable failure) {
        CompletableFuture<Chain> refresh = refreshing.computeIfAbsent(key.logId(), chains::read);
        var unused = refresh.whenCompleteAsync(
                Bugs.guarded((chain, storeFailure) -> {
                    refreshing.remove(key.logId(), refresh);
                    List<Waiter<?>> waiting = Objects.requireNonNull(waiters.get(key));
                    waiting.stream()
                            .filter(waiter -> hasExpired(key)
                                    || wasReclaimed(key, failure)
                                    || loop.nanos() - waiter.deadlineNanos() > 0)
                            .forEach(waiter -> waiter.result().completeExceptionally(reason(key, failure)));
                    waiting.removeIf(waiter -> waiter.result().isDone());
                    if (waiting.isEmpty()) {
                        finish(key);
                    } else {
                        attempt(key, RETRY_MILLIS);
                    }
                }),
                loop);
    }

    private List<Waiter<?>> finish(Key key) {
        List<Waiter<?>> waiting = Objects.requireNonNull(waiters.remove(key));
        inFlight--;
        startQueued();
        return waiting;
    }

    /** An open ledger may turn out to end before the entry. If it has the entry all the same, those are the right bytes. */
    private CompletableFuture<ByteBuf> fetch(Key key) {
        Optional<Ledger> holder = holderOf(key);
        if (holder.isEmpty()) {
            return CompletableFuture.failedFuture(new IOException("the store is away or knows of no such entry"));
        }
        return handles.of(holder.get()).thenComposeAsync(handle -> fetch(key, holder.get(), handle), loop);
    }

    private CompletableFuture<ByteBuf> fetch(Key key, Ledger ledger, ReadHandle handle) {
        long id = key.entry() - ledger.first();
        List<BookieId> holders = new ArrayList<>(handle.getLedgerMetadata().getEnsembleAt(id));
        Collections.rotate(holders, (int) -(id % holders.size()));
        boolean urgent = Objects.requireNonNull(waiters.get(key)).stream()
                .anyMatch(waiter -> waiter.priority() == Priority.WHOLE_ENTRY);
        StockBookies bookies = handles.bookiesOf(ledger);
        return copies.read(holders, urgent, bookie -> bookies.readPayload(bookie, id, frame -> copyOf(frame, key)));
    }

    /** BookKeeper's buffer is a slice of a larger one from the network, which the cache must not hold on to. */
    private ByteBuf copyOf(ByteBuf frame, Key key) {
        if (!EntryFrame.holds(frame, key.entry())) {
            throw new IllegalStateException("the ledger has another entry in its place");
        }
        int bytes = frame.readableBytes();
        return allocator.directBuffer(bytes, bytes).writeBytes(frame, frame.readerIndex(), bytes);
    }

    private boolean hasExpired(Key key) {
        return key.entry() < chains.remembered(key.logId()).firstKept();
    }

    /** BookKeeper's metadata wasn't restored, and lists a ledger wherever its copies are. But it must be the right BookKeeper. */
    private boolean wasReclaimed(Key key, Throwable failure) {
        return LedgerClient.isNoSuchLedger(failure)
                && instance.hasPassed()
                && holderOf(key)
                        .filter(ledger -> !ledger.isOpen() && chains.isRestored(ledger.id()))
                        .isPresent();
    }

    private Optional<Ledger> holderOf(Key key) {
        return chains.remembered(key.logId()).holding(key.entry()).stream()
                .filter(ledger -> ledger.first() != Ledger.UNKNOWN)
                .findFirst();
    }

    private Exception reason(Key key, Throwable failure) {
        if (wasReclaimed(key, failure)) {
            // No node held it, so the operator's word for any of them counts.
            return tables.get().members().stream().allMatch(member -> chains.isOfEarlierEpoch(member.lossAcceptedAt()))
                    ? new ReclaimedEntryException(
                            key.logId(),
                            key.entry(),
                            tables.get().members().stream()
                                    .filter(Member::live)
                                    .map(Member::id)
                                    .limit(1)
                                    .toList())
                    : new LostEntryException(key.logId(), key.entry());
        }
        return hasExpired(key)
                ? new Expired(key.logId(), key.entry())
                : new IOException("can't read entry %d of log %s from BookKeeper: %s"
                        .formatted(key.entry(), Incarnation.ofLog(key.logId()), Throwables.getRootCause(failure)));
    }
}
