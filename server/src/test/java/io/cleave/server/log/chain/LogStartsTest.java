package io.cleave.server.log.chain;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import io.cleave.server.log.time.Scheduler;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class LogStartsTest {
    /** The latest wait for the store. It ends only when the test says so. */
    private CompletableFuture<?> wait = new CompletableFuture<>();

    @Test
    void aStoreThatHasJustTimedOutIsNotWaitedForAgain() {
        Scheduler scheduler = (Scheduler) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Scheduler.class}, (self, method, arguments) -> {
                    if (method.getName().equals("nanos")) {
                        return 0L;
                    }
                    wait = new CompletableFuture<>();
                    return wait;
                });
        Znodes frozen = (Znodes) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Znodes.class},
                (self, method, arguments) -> method.getName().equals("root") ? "/cleave" : new CompletableFuture<>());
        LogStarts starts = new LogStarts(new ChainStore(frozen, scheduler), scheduler);
        CompletableFuture<Long> first = starts.firstKept(1);
        wait.completeExceptionally(new TimeoutException());
        assertThat(first).isCompleted();

        CompletableFuture<Long> second = starts.firstKept(2);

        KnownBug.stillShows("start-waits-for-store", () -> assertThat(second).isCompleted());
    }
}
