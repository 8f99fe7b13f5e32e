package io.cleave.server.log.chain;

import static io.cleave.server.store.LocalEnsemble.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Incarnation;
import io.cleave.server.log.time.Scheduler;
import io.cleave.server.store.Lease;
import io.cleave.server.store.LocalEnsemble;
import io.cleave.server.store.StoreSession;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Against a real store. */
class WatchedChainsTest {
    private static final int LOGS = 3 * WatchedChains.READS_AT_ONCE;

    private final AtomicInteger reads = new AtomicInteger();
    private final AtomicInteger underWay = new AtomicInteger();
    private final AtomicInteger mostAtOnce = new AtomicInteger();
    private LocalEnsemble store;
    private StoreSession watching;
    private ChainStore writer;
    private WatchedChains chains;

    @BeforeEach
    void writeChains(@TempDir Path folder) {
        store = LocalEnsemble.found(folder, 1);
        StoreSession writing = store.connect();
        new Lease(writing, "holder").take().orElseThrow();
        writer = new ChainStore(writing);
        IntStream.range(0, LOGS).forEach(node -> addLedger(node, 0));
        watching = store.connect();
        chains = new WatchedChains(new ChainStore(counted(ZooKeeperZnodes.onceTrusted(watching)), Scheduler.SYSTEM));
        assertThat(chains.all().join()).hasSize(LOGS);
        assertThat(reads.getAndSet(0)).isEqualTo(LOGS);
    }

    @AfterEach
    void stop() {
        store.close();
    }

    @Test
    void onlyChangedAndNewChainsAreReadAgainAndFewAtOnce() {
        chains.all().join();
        assertThat(reads).hasValue(0);

        addLedger(7, 1);
        addLedger(LOGS, 0);

        assertThat(chains.all().join()).isEqualTo(writer.readAll().join());
        assertThat(reads).hasValue(2);
        assertThat(mostAtOnce).hasValueLessThanOrEqualTo(WatchedChains.READS_AT_ONCE);
    }

    @Test
    void aChangeIsSeenThatCameWhileTheConnectionWasDown() throws Exception {
        watching.current().getTestable().closeSocket();
        addLedger(7, 1);

        assertThat(onceAnswered()).isEqualTo(writer.readAll().join());
    }

    @Test
    void aChangeIsSeenThatCameBetweenTwoSessions() throws InterruptedException {
        watching.current().close();
        addLedger(7, 1);

        assertThat(onceAnswered()).isEqualTo(writer.readAll().join());
    }

    private List<Chain> onceAnswered() {
        return await().ignoreExceptions().until(() -> chains.all().join(), all -> true);
    }

    private void addLedger(int node, int serial) {
        Ledger ledger = Ledger.on(Ledger.id(1, node, serial), List.of(0, 1, 2));
        writer.update(new Incarnation(node, 1).logId(), chain -> chain.join(ledger))
                .join();
    }

    private Znodes counted(Znodes real) {
        return (Znodes) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Znodes.class}, (self, method, arguments) -> {
                    if (!method.getName().equals("watch")) {
                        return method.invoke(real, arguments);
                    }
                    reads.incrementAndGet();
                    mostAtOnce.accumulateAndGet(underWay.incrementAndGet(), Math::max);
                    return ((CompletableFuture<?>) method.invoke(real, arguments))
                            .whenComplete((found, failure) -> underWay.decrementAndGet());
                });
    }
}
