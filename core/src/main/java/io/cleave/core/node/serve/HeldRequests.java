package io.cleave.core.node.serve;

import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.OwnerState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Requests that are held until their range is adopted, until the table is as new as their ring, or while the log is
 * {@linkplain io.cleave.core.log.OwnLog#isBehind behind}. While it is only crowded, they take turns in {@link PartitionLines}.
 * Every request of a client or a peer comes through here.
 *
 * <p>An heir may hold seconds of a hot partition's appends. Served at one stretch they could keep it from its heartbeats
 * until it was evicted in turn, so they are served a share at a time, and newer requests queue behind them.
 */
public final class HeldRequests {
    /** Far longer than a hand-over takes, and short enough not to hold up the rest of a connection for a failover. */
    static final long HOLD_NANOS = Duration.ofMillis(250).toNanos();

    private final OwnerState state;
    private final int topicsPerStep;

    /** Tried since anything last changed, and waiting for a range. They all came before the untried ones. */
    private final Deque<HeldRequest> tried = new ArrayDeque<>();

    private final Deque<HeldRequest> untried = new ArrayDeque<>();
    private final PartitionLines lines;
    private final Predicate<LocalPartition> isTurn = this::isTurn;
    private long entered;
    private boolean awaitsLog;

    // Of the attempt that is under way.
    private @Nullable HeldRequest attempted;
    private boolean mayWrite;

    public HeldRequests(OwnerState state, int topicsPerStep) {
        this.state = state;
        this.topicsPerStep = topicsPerStep;
        lines = new PartitionLines(state);
    }

    void enter(ClientRequest<?, ?> request, long nowNanos) {
        HeldRequest held = new HeldRequest(request, entered++, nowNanos);
        if (untried.isEmpty()) {
            attemptAnew(held, nowNanos);
        } else {
            untried.add(held);
        }
    }

    private void attemptAnew(HeldRequest held, long nowNanos) {
        switch (attempt(held, true, !held.request.hasAppends() || !state.log.isCrowded(nowNanos))) {
            case SETTLED, AWAITS_TURN -> {}
            case AWAITS_RANGE -> tried.add(held);
            case AWAITS_LOG -> {
                awaitsLog = true;
                untried.addFirst(held);
            }
        }
    }

    private ClientRequest.Progress attempt(HeldRequest held, boolean mayWait, boolean logHasRoom) {
        // An answer may lead to a further request at once.
        HeldRequest outer = attempted;
        boolean outerMayWrite = mayWrite;
        attempted = held;
        mayWrite = logHasRoom;
        ClientRequest.Progress progress = held.request.attempt(state, mayWait, isTurn);
        attempted = outer;
        mayWrite = outerMayWrite;
        return progress;
    }

    private boolean isTurn(LocalPartition local) {
        return lines.mayServe(Objects.requireNonNull(attempted), local, mayWrite);
    }

    /** For how long the oldest request has been in a queue that the log has caused by being behind, or 0. */
    long nanosBehindLog(long nowNanos) {
        return awaitsLog && !untried.isEmpty() ? nowNanos - untried.element().enteredAtNanos : 0;
    }

    Crowding crowding(long nowNanos) {
        long written = state.log.backlogBytes();
        return written == 0 && lines.isEmpty()
                ? Crowding.NONE
                : new Crowding(written, lines.waitingBytes(), lines.longestWaitNanos(nowNanos));
    }

    /** Must follow every change in what can be served, before any other request enters. */
    void reconsider() {
        if (!lines.isEmpty() && !(tried.isEmpty() && lines.areCurrent())) {
            gatherAll();
        }
        while (!tried.isEmpty()) {
            untried.addFirst(tried.removeLast());
        }
    }

    /** Every request becomes an untried one, in the order in which they came. */
    private void gatherAll() {
        Set<HeldRequest> all = new TreeSet<>(Comparator.comparingLong(held -> held.number));
        lines.dissolveInto(all);
        all.addAll(tried);
        all.addAll(untried);
        tried.clear();
        untried.clear();
        untried.addAll(all);
    }

    /** Serves a share, refuses what has waited long enough, and returns when to be called again. */
    long step(long nowNanos) {
        for (int topics = 0; topics < topicsPerStep && isSomebodysTurn(nowNanos); ) {
            HeldRequest next = Objects.requireNonNull(lines.next());
            topics += next.request.size();
            long before = state.log.bytesAdded();
            if (attempt(next, true, true) != ClientRequest.Progress.AWAITS_LOG) {
                lines.served(next, state.log.bytesAdded() - before);
            }
        }
        for (int topics = 0; topics < topicsPerStep && mayServeMore(); ) {
            HeldRequest next = untried.remove();
            topics += next.request.size();
            attemptAnew(next, nowNanos);
        }
        awaitsLog = !untried.isEmpty() && (awaitsLog || state.log.isBehind());
        while (!tried.isEmpty() && tried.element().enteredAtNanos + HOLD_NANOS <= nowNanos) {
            attempt(tried.remove(), false, true);
        }
        // An entry that is about to be cut may make room.
        if (mayServeMore() || isSomebodysTurn(nowNanos) || (!lines.isEmpty() && state.log.dueAtNanos() <= nowNanos)) {
            return nowNanos;
        }
        return tried.isEmpty() ? Long.MAX_VALUE : tried.element().enteredAtNanos + HOLD_NANOS;
    }

    private boolean isSomebodysTurn(long nowNanos) {
        return !lines.isEmpty() && !state.log.isBehind() && !state.log.isCrowded(nowNanos);
    }

    /** The node is called again whenever an entry has become durable. */
    private boolean mayServeMore() {
        return !untried.isEmpty() && !state.log.isBehind();
    }

    void abandon() {
        gatherAll();
        while (!untried.isEmpty()) {
            untried.remove().request.abandonUnlessSettled();
        }
    }
}
