package io.cleave.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.Address;
import io.cleave.server.peer.ClusterIdentity;
import io.cleave.server.peer.Peers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatchdogTest {
    private final List<Integer> exits = new CopyOnWriteArrayList<>();
    private final FailStop failStop = new FailStop(exits::add);
    private final Watchdog watchdog = new Watchdog(failStop);
    private final CompletableFuture<Void> end = new CompletableFuture<>();

    @AfterEach
    void endThreads() {
        end.complete(null);
    }

    @Test
    void aFailureEndsTheProcessWhateverHandlerALibraryInstalled() throws InterruptedException {
        Thread.UncaughtExceptionHandler before = Thread.getDefaultUncaughtExceptionHandler();
        Thread.setDefaultUncaughtExceptionHandler((thread, cause) -> {});
        try {
            CompletableFuture<Thread> child = new CompletableFuture<>();
            start(
                    "parent",
                    () -> child.complete(new Thread(() -> {
                        throw new IllegalStateException("planted");
                    })));
            child.join().start();
            child.join().join();
        } finally {
            Thread.setDefaultUncaughtExceptionHandler(before);
        }
        assertThat(exits).containsExactly(FailStop.FAILED);
    }

    @Test
    void aStoreSessionThatAnEssentialThreadOpenedMayEnd() throws InterruptedException {
        CompletableFuture<Void> expiry = new CompletableFuture<>();
        Thread sender = start("kafka-query-1-1-SendThread(127.0.0.1:9620)", expiry::join);
        Thread events = start("kafka-query-1-1-EventThread", expiry::join);
        watchdog.check();

        expiry.complete(null);
        sender.join();
        events.join();
        watchdog.check();

        assertThat(exits).isEmpty();
    }

    @Test
    void onlyAnEssentialThreadsSilentEndEndsTheProcess() throws InterruptedException {
        CompletableFuture<Void> early = new CompletableFuture<>();
        Thread worker = start("admin-1-1", early::join);
        Thread listener = start("kafka-io-1-1", end::join);
        watchdog.check();

        early.complete(null);
        worker.join();
        watchdog.check();
        assertThat(exits).isEmpty();

        end.complete(null);
        listener.join();
        watchdog.check();
        assertThat(exits).containsExactly(FailStop.FAILED);
    }

    @Test
    void threadsMayEndDuringAShutdown() throws InterruptedException {
        Thread node = start("node", end::join);
        watchdog.check();
        failStop.beginShutdown();
        end.complete(null);
        node.join();
        watchdog.check();
        assertThat(exits).isEmpty();
    }

    @Test
    void aStuckNodeIsFirstNotLiveAndThenEnded() {
        List<Runnable> mailbox = new ArrayList<>();
        start("node", end::join);
        watchdog.watchNode(mailbox::add);

        check(Watchdog.CHECKS_UNTIL_NOT_LIVE);
        assertThat(watchdog.problem()).isPresent();
        mailbox.remove(0).run();
        assertThat(watchdog.problem()).isEmpty();

        check(Watchdog.CHECKS_UNTIL_EXIT);
        assertThat(exits).isEmpty();
        check(1);
        assertThat(exits).containsExactly(FailStop.FAILED);
    }

    @Test
    void aStuckCoordinatorIsFirstNotLiveAndThenEnded() {
        start("coordinator", end::join);
        watchdog.watchCoordinator(new AtomicInteger()::incrementAndGet);

        check(Watchdog.CHECKS_UNTIL_NOT_LIVE);
        assertThat(watchdog.problem()).get().asString().contains("coordinator's thread");
        assertThat(exits).isEmpty();
        check(Watchdog.CHECKS_UNTIL_EXIT - Watchdog.CHECKS_UNTIL_NOT_LIVE);
        assertThat(exits).containsExactly(FailStop.FAILED);
    }

    @Test
    void aRepeatedTaskOfThePeersThatFailsEndsTheProcess(@TempDir Path folder) throws InterruptedException {
        CountDownLatch ended = new CountDownLatch(1);
        Thread process = new Thread(new FailStop(code -> ended.countDown()), () -> {
            try (ClusterIdentity identity = ClusterIdentity.open(folder);
                    Peers peers = new Peers(new Address("127.0.0.1", 0), identity, Optional.empty())) {
                peers.repeat(Duration.ofHours(1), () -> {
                    throw new IllegalStateException("planted");
                });
                end.join();
            } catch (Exception e) {
                e.printStackTrace();
            }
        });
        process.start();

        assertThat(ended.await(20, TimeUnit.SECONDS)).isTrue();
        end.complete(null);
        process.join();
    }

    private void check(int times) {
        for (int i = 0; i < times; i++) {
            watchdog.check();
        }
    }

    private Thread start(String name, Runnable work) {
        Thread thread = new Thread(failStop, work, name);
        thread.start();
        return thread;
    }
}
