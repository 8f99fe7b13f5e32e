package io.cleave.server.log.chain;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.log.KnownStarts;
import io.cleave.core.table.Incarnation;
import io.cleave.server.log.time.Scheduler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class LogStartsTest {
    /** The latest wait for the store. It ends only when the test says so. */
    private CompletableFuture<?> wait = new CompletableFuture<>();

    private long nanos;

    @Test
    void aStoreThatHasJustTimedOutIsNotWaitedForAgain() {
        Scheduler scheduler = (Scheduler) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Scheduler.class}, (self, method, arguments) -> {
                    if (method.getName().equals("nanos")) {
                        return nanos;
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

        assertThat(second).isCompleted();

        wait.complete(null);
        assertThat(starts.firstKept(3)).as("once the store has answered").isNotDone();

        wait.completeExceptionally(new TimeoutException());
        nanos += TimeUnit.SECONDS.toNanos(2);
        assertThat(starts.firstKept(4)).as("after a while without news").isNotDone();
    }

    @Test
    void aNodeThatCannotReachTheStoreGivesNoEarlierStartThanAnotherHasGiven() {
        LogStarts source = startsWhoseStoreGives(() -> trimmedTo(10));
        assertThat(source.firstKept(1)).isCompletedWithValue(10L);
        LogStarts destination = startsWhoseStoreGives(LogStartsTest::silence);
        LogStarts third = startsWhoseStoreGives(LogStartsTest::silence);

        destination.learn(source.known());
        third.learn(destination.known());

        assertThat(destination.firstKept(1)).isCompletedWithValue(10L);
        assertThat(third.firstKept(1)).isCompletedWithValue(10L);
        assertThat(third.firstKept(2)).isCompletedWithValue(0L);
    }

    @Test
    void aLogThatTheSourceKnewToBeGoneTakesItsNodesEarlierOnesWithIt() {
        LogStarts destination = startsWhoseStoreGives(LogStartsTest::silence);

        destination.learn(new KnownStarts(List.of(), List.of(new Incarnation(1, 5).logId()), false));

        assertThat(destination.firstKept(new Incarnation(1, 5).logId())).isCompletedWithValue(Long.MAX_VALUE);
        assertThat(destination.firstKept(new Incarnation(1, 4).logId())).isCompletedWithValue(Long.MAX_VALUE);
        assertThat(destination.firstKept(new Incarnation(1, 6).logId())).isCompletedWithValue(0L);
        assertThat(destination.firstKept(new Incarnation(2, 4).logId())).isCompletedWithValue(0L);
    }

    @Test
    void anHeirGoesByNoReadFromBeforeTheFailoverAndNorDoesItsSuccessor() {
        AtomicReference<CompletableFuture<?>> store = new AtomicReference<>(trimmedTo(5));
        LogStarts heir = startsWhoseStoreGives(store::get);
        assertThat(heir.firstKept(1)).isCompletedWithValue(5L);
        store.set(silence());

        heir.inherit(2);

        assertThat(heir.firstKept(1)).isCompletedExceptionally();
        LogStarts successor = startsWhoseStoreGives(LogStartsTest::silence);
        successor.learn(heir.known());
        assertThat(successor.firstKept(1)).isCompletedExceptionally();

        store.set(trimmedTo(10));
        nanos += TimeUnit.SECONDS.toNanos(2);
        assertThat(heir.firstKept(1)).isCompletedWithValue(10L);
    }

    private static CompletableFuture<?> trimmedTo(long entry) {
        Ledger first = Ledger.on(1, List.of(0, 1, 2));
        Chain trimmed = Chain.UNWRITTEN
                .join(first)
                .join(Ledger.on(2, List.of(0, 1, 2)))
                .switchFrom(first.startingAt(0).endingAt(10, place -> 10))
                .dropBelow(entry, false, Long.MAX_VALUE);
        return CompletableFuture.completedFuture(
                Optional.of(new Znodes.Data(ChainFormats.CHAIN.encode(trimmed), (int) entry, entry)));
    }

    private static CompletableFuture<?> silence() {
        return CompletableFuture.failedFuture(new TimeoutException());
    }

    private LogStarts startsWhoseStoreGives(Supplier<CompletableFuture<?>> answer) {
        Scheduler patient = (Scheduler) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Scheduler.class},
                (self, method, arguments) -> method.getName().equals("nanos") ? nanos : arguments[0]);
        Znodes store = (Znodes) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Znodes.class},
                (self, method, arguments) -> method.getName().equals("root") ? "/cleave" : answer.get());
        return new LogStarts(new ChainStore(store, patient), patient);
    }
}
