package io.cleave.core.sim;

import io.cleave.core.log.ExpiryWish;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.Logs;
import io.cleave.core.table.Incarnation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/**
 * Makes {@link FakeLogs} depend on the store, as the real logs' chains do. A log takes its first entry once the store
 * has its first ledger, moves to a new ledger now and then, and is closed only through the store.
 */
final class ChainedLogs implements LogLayer {
    private static final long CHAIN_TIMEOUT = 200 * World.MS;
    private static final long MAX_LEDGER_AGE = 4 * World.SECOND;

    final FakeLogs entries;

    private final Cluster cluster;
    private long ledgers;

    ChainedLogs(Cluster cluster) {
        this.cluster = cluster;
        entries = new FakeLogs(cluster.world, cluster.wire, cluster.store::table);
    }

    @Override
    public LogReader instant() {
        return entries.instant();
    }

    @Override
    public boolean isClosed(Incarnation writer) {
        return entries.isClosed(writer);
    }

    @Override
    public void onAppend(Consumer<Host> observer) {
        entries.onAppend(observer);
    }

    @Override
    public Logs at(FollowingHost host) {
        Logs logs = entries.at(host);
        return new Logs() {
            @Override
            public Writer open(long logId, Listener listener) {
                return new ChainedWriter(host, logs.open(logId, listener));
            }

            @Override
            public CompletableFuture<Long> close(long logId) {
                return changeChain(host, store -> {}).thenCompose(closing -> logs.close(logId));
            }

            @Override
            public CompletableFuture<Long> knownDurable(long logId) {
                return logs.knownDurable(logId);
            }

            @Override
            public CompletableFuture<Long> firstKept(long logId) {
                return logs.firstKept(logId);
            }

            @Override
            public CompletableFuture<LongUnaryOperator> agedEntries(long logId) {
                return logs.agedEntries(logId);
            }

            @Override
            public CompletableFuture<Long> firstKeptAfresh(long logId) {
                return logs.firstKeptAfresh(logId);
            }

            @Override
            public ExpiryWish expiryWish() {
                return logs.expiryWish();
            }

            @Override
            public CompletableFuture<byte[]> readEntry(long logId, long entry) {
                return logs.readEntry(logId, entry);
            }

            @Override
            public CompletableFuture<byte[]> readRecord(long logId, long entry, int position) {
                return logs.readRecord(logId, entry, position);
            }
        };
    }

    private CompletableFuture<Boolean> changeChain(FollowingHost host, Consumer<FakeStore> change) {
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        if (host.store.isAtLeast(StoreClient.Trust.CONFIRMED)) {
            host.store.call(
                    store -> {
                        cluster.stores.checkChainWrite(host, store);
                        change.accept(store);
                        return true;
                    },
                    done::complete);
        }
        host.after(CHAIN_TIMEOUT, () -> done.completeExceptionally(new IOException("no confirmed store answers")));
        return done;
    }

    private final class ChainedWriter implements Logs.Writer {
        private final FollowingHost host;
        private final Logs.Writer writer;
        private final List<ByteBuffer> waiting = new ArrayList<>();
        private boolean hasLedger;
        private boolean abandoned;

        ChainedWriter(FollowingHost host, Logs.Writer writer) {
            this.host = host;
            this.writer = writer;
            beginLedger();
        }

        @Override
        public void append(ByteBuffer entry) {
            if (hasLedger) {
                writer.append(entry);
            } else {
                waiting.add(ByteBuffer.allocate(entry.remaining())
                        .put(entry.duplicate())
                        .flip());
            }
        }

        @Override
        public void checkpointed(long replayFrom) {
            writer.checkpointed(replayFrom);
        }

        @Override
        public void abandon() {
            abandoned = true;
            waiting.clear();
            writer.abandon();
        }

        private void beginLedger() {
            if (abandoned) {
                return;
            }
            if (!host.store.isAtLeast(StoreClient.Trust.CONFIRMED)) {
                host.after(20 * World.MS, this::beginLedger);
                return;
            }
            long ledgerId = ++ledgers;
            var unused = changeChain(host, store -> store.addLedger(ledgerId)).whenComplete((done, failure) -> {
                if (failure == null) {
                    VerifyingStoreClient.of(host).disk.addLedger(ledgerId);
                    hasLedger = true;
                    waiting.forEach(writer::append);
                    waiting.clear();
                }
                host.after(failure == null ? cluster.world.random.nextLong(MAX_LEDGER_AGE) : 0, this::beginLedger);
            });
        }
    }
}
