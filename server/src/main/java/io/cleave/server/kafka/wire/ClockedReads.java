package io.cleave.server.kafka.wire;

import io.cleave.common.PollSchedule;
import io.cleave.common.PollingIoHandler;
import io.cleave.server.kafka.memory.WriteClock;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * When the thread of the quiet writers reads its sockets, and how many of them it takes. An append that comes while the log gathers must
 * wait for the next write anyway. So it waits in its socket and wakes nobody, and all are read together just before that write.
 */
public final class ClockedReads implements PollingIoHandler.Schedule {
    /** A write that is nearer than this isn't worth sleeping for. */
    static final long MIN_SLEEP_NANOS = Duration.ofNanos(700_000).toNanos();

    /** With fewer connections, appends seldom arrive together. */
    static final int MIN_CONNECTIONS = 16;

    static final long MIN_LEAD_NANOS = 100_000;
    static final long MAX_LEAD_NANOS = 1_000_000;

    /** A late read costs a wake-up, and an early one costs waiting. These steps leave one read in five late. */
    private static final long LEAD_STEP_WHEN_LATE_NANOS = 40_000;

    private static final long LEAD_STEP_WHEN_EARLY_NANOS = 10_000;

    static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

    /** Shares of a core, in percent. Above the first it takes no more connections, and above the others it sheds a quarter or all. */
    private static final int FULL = 15;

    private static final int CROWDED = 35;
    private static final int SWAMPED = 70;

    /** So that it learns what its newest connections cost before it has too many. */
    static final long NANOS_PER_ARRIVAL = Duration.ofMillis(2).toNanos();

    static final long CLOSED_WHEN_FULL_NANOS = Duration.ofSeconds(1).toNanos();

    private final WriteClock clock;
    private final IntSupplier portsConnections;
    private final LongSupplier nanos;
    private final LongSupplier cpuNanos;
    private final PollSchedule whileLogIsBusy;
    private volatile long nextArrivalNanos;

    // These belong to the thread.
    private long dueNanos = WriteClock.NEVER;
    private long leadNanos = MIN_LEAD_NANOS;
    private long windowStartNanos;
    private long windowStartCpuNanos;
    private int surplus;

    public ClockedReads(WriteClock clock, IntSupplier portsConnections) {
        this(clock, portsConnections, System::nanoTime, ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
    }

    ClockedReads(WriteClock clock, IntSupplier portsConnections, LongSupplier nanos, LongSupplier cpuNanos) {
        this.clock = clock;
        this.portsConnections = portsConnections;
        this.nanos = nanos;
        this.cpuNanos = cpuNanos;
        windowStartNanos = nanos.getAsLong();
        nextArrivalNanos = windowStartNanos;
        whileLogIsBusy = new PollSchedule(windowStartNanos);
    }

    /** From any thread, for a quiet writer whose append has just woken another. True if its connection should move here. */
    boolean admits(long nowNanos) {
        if (clock.nextWriteNanos() - nowNanos < MIN_SLEEP_NANOS
                || nowNanos < nextArrivalNanos
                || portsConnections.getAsInt() < MIN_CONNECTIONS) {
            return false;
        }
        nextArrivalNanos = nowNanos + NANOS_PER_ARRIVAL;
        return true;
    }

    /** For a connection that has just brought a request, so the busiest leave first. True if it should move away. */
    boolean sheds() {
        return surplus > 0 && surplus-- > 0;
    }

    @Override
    public long nanosUntilPoll(long now) {
        long wanted = clock.nextWriteNanos() - leadNanos;
        // Writes for other reasons put the next one off again and again, so a read is only ever brought forward.
        if (dueNanos == WriteClock.NEVER ? wanted - now >= MIN_SLEEP_NANOS : wanted < dueNanos) {
            dueNanos = wanted;
            clock.willReadAt(wanted);
        }
        clock.beginRead();
        return dueNanos == WriteClock.NEVER ? whileLogIsBusy.nanosUntilPoll(now) : dueNanos - now;
    }

    @Override
    public void served(int readySockets, IntSupplier openSockets, long beganAtNanos) {
        long now = nanos.getAsLong();
        whileLogIsBusy.served(readySockets, openSockets, beganAtNanos);
        if (beganAtNanos >= dueNanos) {
            long step = now - dueNanos > leadNanos ? LEAD_STEP_WHEN_LATE_NANOS : -LEAD_STEP_WHEN_EARLY_NANOS;
            leadNanos = Math.max(MIN_LEAD_NANOS, Math.min(MAX_LEAD_NANOS, leadNanos + step));
            dueNanos = WriteClock.NEVER;
            clock.willReadAt(WriteClock.NEVER);
        }
        clock.endRead();
        if (now - windowStartNanos >= WINDOW_NANOS) {
            endWindow(openSockets, now);
        }
    }

    private void endWindow(IntSupplier openSockets, long now) {
        long cpu = cpuNanos.getAsLong();
        long percent = 100 * (cpu - windowStartCpuNanos) / (now - windowStartNanos);
        windowStartCpuNanos = cpu;
        windowStartNanos = now;
        if (percent > FULL) {
            nextArrivalNanos = now + CLOSED_WHEN_FULL_NANOS;
        }
        surplus = percent <= CROWDED ? 0 : 1 + openSockets.getAsInt() / (percent > SWAMPED ? 1 : 4);
    }
}
