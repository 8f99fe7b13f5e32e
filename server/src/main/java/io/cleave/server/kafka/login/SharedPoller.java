package io.cleave.server.kafka.login;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Has one of the port's threads poll all their sockets while many connections each carry little. Every request would otherwise wake
 * a thread whose code has left the CPU's caches. The threads part again at once when there is more to do, as after a cutover.
 */
final class SharedPoller {
    private static final long INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(Long.getLong("x.poll", 1000));
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int LEAST_EVENTS_PER_SECOND = Integer.getInteger("x.gather", 1200);
    private static final int MOST_EVENTS_PER_SECOND = 6000;

    /** A thread that has had no rest for so long needs the others. */
    private static final long LONGEST_STINT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private record Guest(IoLoop loop, Semaphore dismissed) {}

    private final BooleanSupplier hasManyConnections;
    private final List<Guest> guests = new CopyOnWriteArrayList<>();
    private final AtomicLong events = new AtomicLong();
    private final AtomicLong windowBeganNanos = new AtomicLong(System.nanoTime());
    private final AtomicBoolean asleep = new AtomicBoolean();
    private volatile @Nullable Thread host;
    private volatile boolean wanted;

    SharedPoller(BooleanSupplier hasManyConnections) {
        this.hasManyConnections = hasManyConnections;
    }

    boolean isWanted() {
        return wanted;
    }

    /** From any of the threads. */
    void served(int readySockets) {
        long perSecond = events.addAndGet(readySockets) * TimeUnit.SECONDS.toNanos(1) / WINDOW_NANOS;
        long began = windowBeganNanos.get();
        long now = System.nanoTime();
        if (now - began >= WINDOW_NANOS && windowBeganNanos.compareAndSet(began, now)) {
            long rate = events.getAndSet(0) * TimeUnit.SECONDS.toNanos(1) / (now - began);
            int least = wanted ? LEAST_EVENTS_PER_SECOND * 2 / 3 : LEAST_EVENTS_PER_SECOND;
            wanted = rate >= least && rate < MOST_EVENTS_PER_SECOND && hasManyConnections.getAsBoolean();
        } else if (wanted && perSecond >= MOST_EVENTS_PER_SECOND) {
            wanted = false;
        }
    }

    /** From any thread, once it has queued a task. */
    void wake() {
        if (asleep.get() && asleep.getAndSet(false)) {
            LockSupport.unpark(host);
        }
    }

    /** For the loop's own thread. It polls for all, or sleeps while another does, until the threads part. */
    void share(IoLoop loop) {
        Guest guest = new Guest(loop, new Semaphore(0));
        if (join(guest)) {
            try {
                poll();
            } finally {
                dismissAll();
            }
        }
        guest.dismissed().acquireUninterruptibly();
    }

    private synchronized boolean join(Guest guest) {
        boolean isFirst = host == null;
        if (isFirst) {
            host = Thread.currentThread();
        }
        guest.loop().polledBy = host;
        guests.add(guest);
        return isFirst;
    }

    private synchronized void dismissAll() {
        wanted = false;
        for (Guest guest : guests) {
            guest.loop().polledBy = null;
            guest.dismissed().release();
        }
        guests.clear();
        host = null;
    }

    private void poll() {
        long restedAt = System.nanoTime();
        for (boolean stopping = false; wanted && !stopping && System.nanoTime() - restedAt < LONGEST_STINT_NANOS; ) {
            long now = System.nanoTime();
            int ready = 0;
            for (Guest guest : guests) {
                guest.loop().runTasks();
            }
            for (Guest guest : guests) {
                ready += guest.loop().pollSockets();
                stopping |= guest.loop().isShuttingDown();
            }
            served(ready);
            if (restUntil(now + INTERVAL_NANOS)) {
                restedAt = System.nanoTime();
            }
        }
    }

    private boolean restUntil(long nanos) {
        // Set before looking for tasks, so that one posted in between finds somebody to wake.
        asleep.set(true);
        boolean mayRest = nanos - System.nanoTime() > 0;
        for (Guest guest : guests) {
            mayRest &= !guest.loop().hasWork();
        }
        if (mayRest) {
            LockSupport.parkNanos(nanos - System.nanoTime());
        }
        asleep.set(false);
        return mayRest;
    }
}
