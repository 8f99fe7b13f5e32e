package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ConnectionThreadTest {
    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(2, NioIoHandler.newFactory());
    private final PortThread first = new PortThread(group.next());
    private final PortThread second = new PortThread(group.next());
    private final Channel channel = new NioSocketChannel();
    private final AtomicInteger mistakes = new AtomicInteger();
    private final AtomicInteger moves = new AtomicInteger();

    /** Unguarded on purpose, as a connection's state is. */
    private int tasksRun;

    @AfterEach
    void stop() {
        var unused = group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    @Test
    void tasksKeepTheirOrderAndTimersFollowWhileItMovesToAndFro() throws Exception {
        ConnectionThread thread = start(() -> {});
        Semaphore room = new Semaphore(8);
        int posted = 0;
        for (; moves.get() < 500; posted++) {
            int number = posted;
            room.acquire(2);
            thread.execute(() -> {
                expect(tasksRun++ == number && channel.eventLoop().inEventLoop());
                thread.moveTo(thread.current().equals(first) ? second : first, () -> true, moves::incrementAndGet);
                room.release();
            });
            thread.schedule(Duration.ofNanos(1), () -> {
                expect(thread.isHere() && channel.eventLoop().inEventLoop());
                room.release();
            });
        }

        assertThat(CompletableFuture.supplyAsync(() -> tasksRun, thread).get()).isEqualTo(posted);
        assertThat(mistakes).hasValue(0);
    }

    @Test
    void aMoveThatIsCalledOffLosesNoTask() throws Exception {
        ConnectionThread thread = start(() -> {});
        CompletableFuture<Boolean> ranOnFirst = new CompletableFuture<>();

        first.loop.execute(() -> {
            expect(thread.moveTo(second, () -> false, moves::incrementAndGet));
            thread.execute(() -> ranOnFirst.complete(first.loop.inEventLoop() && moves.get() == 1));
        });

        assertThat(ranOnFirst.get()).isTrue();
        assertThat(mistakes).hasValue(0);
    }

    @Test
    void itIsStillCheckedAfterAMove() throws Exception {
        CompletableFuture<Void> checked = new CompletableFuture<>();
        ConnectionThread thread = start(() -> {
            if (moves.get() > 0) {
                expect(second.loop.inEventLoop());
                checked.complete(null);
            }
        });

        first.loop.execute(() -> thread.moveTo(second, () -> true, moves::incrementAndGet));

        checked.get();
        assertThat(mistakes).hasValue(0);
    }

    @Test
    void aThousandChecksShareAFewTimersAlsoOnceMostHaveEnded() {
        EmbeddedChannel clock = new EmbeddedChannel();
        clock.freezeTime();
        PortThread thread = new PortThread(clock.eventLoop());
        List<PortThread.Check> checks = new ArrayList<>();
        for (int i = 0; i < 1000; i++) {
            checks.add(thread.everySecond(() -> tasksRun++));
            pass(clock, 1);
        }
        pass(clock, 1000);
        tasksRun = 0;
        assertThat(pass(clock, 1000)).isEqualTo(1 + 1000 / PortThread.CHECKS_PER_TIMER);
        assertThat(tasksRun).isEqualTo(1000);

        for (int i = 0; i < checks.size(); i++) {
            if (i % 100 != 0) {
                checks.get(i).cancel();
            }
        }
        pass(clock, 3000);
        tasksRun = 0;

        assertThat(pass(clock, 1000)).isLessThanOrEqualTo(2);
        assertThat(tasksRun).isEqualTo(10);
    }

    /** Returns in how many of the milliseconds a check ran. */
    private int pass(EmbeddedChannel clock, int millis) {
        int wakeUps = 0;
        for (int i = 0; i < millis; i++) {
            int before = tasksRun;
            clock.advanceTimeBy(1, TimeUnit.MILLISECONDS);
            clock.runScheduledPendingTasks();
            wakeUps += tasksRun > before ? 1 : 0;
        }
        return wakeUps;
    }

    private ConnectionThread start(Runnable everySecond) throws Exception {
        first.loop.register(channel).get();
        return first.loop
                .submit(() -> new ConnectionThread(channel, first, everySecond))
                .get();
    }

    private void expect(boolean condition) {
        mistakes.addAndGet(condition ? 0 : 1);
    }
}
