package io.cleave.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Bugs;
import io.cleave.core.Invariant;
import io.cleave.core.bytes.MalformedException;
import io.cleave.server.kafka.wire.FairThreads;
import io.cleave.server.net.Sockets;
import io.cleave.server.util.Timers;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The guards are global, so they are tried in a process of their own. */
class SwallowedBugsTest {
    private static final Semaphore HALTS = new Semaphore(0);

    @Test
    void aBrokenInvariantEndsTheProcessWhereverItIsThrownAndAFaultDoesNot() throws IOException {
        Process child = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        getClass().getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();

        assertThat(child.inputReader(StandardCharsets.UTF_8).lines().filter(line -> line.startsWith("halts for")))
                .containsExactly(
                        "halts for a chain",
                        "halts for a callback",
                        "halts for a timer",
                        "halts for a task",
                        "halts for a listener",
                        "halts for a query");
    }

    public static void main(String[] args) throws InterruptedException {
        new FailStop(code -> HALTS.release()).guardProcess();
        Runnable bug = () -> Invariant.check(false, "planted");
        CompletableFuture<Integer> failed = CompletableFuture.failedFuture(new IOException("planted"));
        EventLoop thread = Sockets.threads("test", 1).next();
        Executor queries = new FairThreads(1, "query").laneOf("");

        play("a chain", () -> CompletableFuture.runAsync(bug).exceptionally(Bugs::report));
        play("a callback", () -> failed.whenComplete(Bugs.guarded((value, failure) -> bug.run())));
        play("a timer", () -> Timers.on(thread).schedule(bug, 1, TimeUnit.MILLISECONDS));
        play("a task", () -> thread.execute(bug));
        play("a listener", () -> thread.newSucceededFuture(0).addListener(done -> bug.run()));
        failed.thenRun(bug).exceptionally(Bugs::report);
        queries.execute(() -> {
            throw new MalformedException("planted");
        });
        play("a query", () -> queries.execute(bug));
        if (HALTS.tryAcquire()) {
            System.out.println("halts for a fault");
        }
        System.exit(0);
    }

    private static void play(String place, Runnable planting) throws InterruptedException {
        planting.run();
        if (HALTS.tryAcquire(30, TimeUnit.SECONDS)) {
            System.out.println("halts for " + place);
        }
    }
}
