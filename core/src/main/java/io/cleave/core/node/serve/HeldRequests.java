package io.cleave.core.node.serve;

import io.cleave.core.node.state.OwnerState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Requests that are held until their range is adopted, until the table is as new as their ring, or while the log is
 * {@linkplain io.cleave.core.log.OwnLog#isBehind behind}. Every request of a client or a peer comes through here.
 *
 * <p>An heir may hold seconds of a hot partition's appends. Served at one stretch they could keep it from its heartbeats
 * until it was evicted in turn, so they are served a share at a time, and newer requests queue behind them.
 */
public final class HeldRequests {
    /** Far longer than a hand-over takes, and short enough not to hold up the rest of a connection for a failover. */
    static final long HOLD_NANOS = Duration.ofMillis(250).toNanos();

    private record Held(ClientRequest<?, ?> request, long untilNanos) {}

    private final OwnerState state;
    private final int topicsPerStep;

    /** Tried since anything last changed. They all came before the untried ones. */
    private final Deque<Held> tried = new ArrayDeque<>();

    private final Deque<Held> untried = new ArrayDeque<>();

    private boolean awaitsLog;

    public HeldRequests(OwnerState state, int topicsPerStep) {
        this.state = state;
        this.topicsPerStep = topicsPerStep;
    }

    void enter(ClientRequest<?, ?> request, long nowNanos) {
        if (untried.isEmpty()) {
            attempt(request, nowNanos + HOLD_NANOS);
        } else {
            untried.add(new Held(request, nowNanos + HOLD_NANOS));
        }
    }

    private void attempt(ClientRequest<?, ?> request, long untilNanos) {
        switch (request.attempt(state, true)) {
            case SETTLED -> {}
            case AWAITS_RANGE -> tried.add(new Held(request, untilNanos));
            case AWAITS_LOG -> {
                awaitsLog = true;
                untried.addFirst(new Held(request, untilNanos));
            }
        }
    }

    /** For how long the oldest request has been in a queue that the log has caused, or 0. */
    long nanosBehindLog(long nowNanos) {
        return awaitsLog && !untried.isEmpty()
                ? nowNanos + HOLD_NANOS - untried.element().untilNanos()
                : 0;
    }

    /** Must follow every change in what can be served, before any other request enters. */
    void reconsider() {
        while (!tried.isEmpty()) {
            untried.addFirst(tried.removeLast());
        }
    }

    /** Serves a share, refuses what has waited long enough, and returns when to be called again. */
    long step(long nowNanos) {
        for (int topics = 0; topics < topicsPerStep && mayServeMore(); ) {
            Held next = untried.remove();
            topics += next.request().size();
            attempt(next.request(), next.untilNanos());
        }
        awaitsLog = !untried.isEmpty() && (awaitsLog || state.log.isBehind());
        while (!tried.isEmpty() && tried.element().untilNanos() <= nowNanos) {
            tried.remove().request().attempt(state, false);
        }
        if (mayServeMore()) {
            return nowNanos;
        }
        return tried.isEmpty() ? Long.MAX_VALUE : tried.element().untilNanos();
    }

    /** The node is called again whenever an entry has become durable. */
    private boolean mayServeMore() {
        return !untried.isEmpty() && !state.log.isBehind();
    }

    void abandon() {
        reconsider();
        while (!untried.isEmpty()) {
            untried.remove().request().abandon();
        }
    }
}
