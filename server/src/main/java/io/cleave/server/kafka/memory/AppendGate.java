package io.cleave.server.kafka.memory;

import io.cleave.server.security.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Shut while appends queue for too long in front of the node. Connections then leave further appends in their sockets,
 * so the backlog stays with the clients, who can take it to a new owner. Other requests pass. Thread-safe.
 */
public final class AppendGate {
    /** At most one for each connection. */
    private List<Runnable> waiters = new ArrayList<>();

    private volatile boolean shut;
    private volatile @Nullable BulkAppends bulk;
    private volatile @Nullable WriteClock clock;
    private long shutAtNanos;
    private long earlierShutNanos;

    /** Returns true if it is open. Otherwise it calls {@code opened} later, on any thread. */
    public boolean pass(Runnable opened) {
        if (!shut) {
            return true;
        }
        synchronized (this) {
            return !shut || !waiters.add(opened);
        }
    }

    /** A gateway has no log, and lets all appends in alike. */
    public void pace(BulkAppends appends) {
        bulk = appends;
    }

    /** Before the port is made. A gateway has none either. */
    public void setClock(WriteClock logsClock) {
        clock = logsClock;
    }

    public Optional<WriteClock> clock() {
        return Optional.ofNullable(clock);
    }

    /** Returns true if a request of that size may begin. Otherwise it may once {@code granted} is called, on any thread. */
    public boolean takeTurn(Principal principal, int bytes, Runnable granted) {
        BulkAppends paced = bulk;
        return paced == null || !paced.isLarge(bytes) || paced.admit(principal.name(), bytes, granted);
    }

    public void shut() {
        if (!shut) {
            beginShutting();
        }
    }

    /** For how long it has been shut, in all. */
    public synchronized long shutNanos() {
        return earlierShutNanos + (shut ? System.nanoTime() - shutAtNanos : 0);
    }

    public void open() {
        if (shut) {
            takeWaiters().forEach(Runnable::run);
        }
    }

    private synchronized void beginShutting() {
        shutAtNanos = System.nanoTime();
        shut = true;
    }

    private synchronized List<Runnable> takeWaiters() {
        earlierShutNanos = shutNanos();
        List<Runnable> taken = waiters;
        waiters = new ArrayList<>();
        shut = false;
        return taken;
    }
}
