package io.cleave.gateway.forward;

import com.google.common.collect.Lists;
import io.cleave.client.internal.transport.Activity;
import io.cleave.client.internal.transport.Backoff;
import io.cleave.client.internal.transport.Guest;
import io.cleave.client.internal.transport.Transport;
import io.cleave.core.Bugs;
import io.cleave.core.Clock;
import io.cleave.core.ring.Ring;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.Ordering;
import io.cleave.server.process.PauseDetector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * Carries one client connection's {@link Call}s to the owners of their items, and follows the ring. It has connections
 * of its own, so a node may hold a request for as long as it likes without delaying another client.
 */
public final class Forwarder implements Activity {
    /** An owner that has lost its range answers sooner than this if it is alive. */
    private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final long CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** By nodes that had just answered a greeting. A restart or a failover costs a call one, so this is a request that none will answer. */
    private static final int MAX_HANG_UPS = 15;

    private final Transport transport;
    private final Clock clock;
    private final RandomGenerator random;
    private final Executor thread;
    private final List<Share<?>> shares = new ArrayList<>();

    /** Its owner gets the items that any node can serve. It changes when that owner fails to answer. */
    private long anyHash;

    private long sent;
    private boolean closed;

    /** Within one poll: a change is waiting for word of its client, and what came after it mustn't overtake it. */
    private boolean isHeldUp;

    /** @param thread the transport's, which polls after each task */
    public Forwarder(Transport transport, Clock clock, RandomGenerator random, Executor thread) {
        this.thread = thread;
        this.transport = transport;
        this.clock = clock;
        this.random = random;
        anyHash = random.nextLong();
    }

    /** The connections of one client then go to the same node for what any can serve, and that node puts them in order. */
    public void actFor(Guest guest) {
        transport.actFor(guest);
        anyHash = guest.clientKey();
    }

    /** For the calls that any node can serve. */
    public void preferAnotherNode() {
        anyHash = random.nextLong();
    }

    public Ring ring() {
        return transport.ring();
    }

    /** @param request is hung up on if the call throws */
    public <T> void forward(KafkaRequest request, Call<T> call) {
        start(request::guarded, call, isChange(request) ? request : null, null);
    }

    /** @param guard runs the call's methods */
    public <T> void forward(Executor guard, Call<T> call) {
        start(guard, call, null, null);
    }

    /** Runs {@code send} on this thread, once it is the turn of a request whose answer may be huge. */
    public void inTurn(KafkaRequest request, Runnable send) {
        after(request, request.memory().awaitTurn(), send);
    }

    /** Runs {@code send} on this thread, at once if it needn't wait. */
    public void after(KafkaRequest request, CompletableFuture<?> turn, Runnable send) {
        if (turn.isDone()) {
            send.run();
        } else {
            request.after(turn, thread, send);
        }
    }

    /** About a group. The changes to topics come through {@link #forwardUnlessLate}. */
    private static boolean isChange(KafkaRequest request) {
        return request.api().ordering() == Ordering.CLAIM_AND_RING;
    }

    /**
     * For a request that is harmful if late. A node can't know how long it waited here, so it fails unsent once it has
     * waited through a pause of this process or of that node.
     *
     * @param wasPaused whether this process has been paused since the request came
     */
    public <T> void forwardUnlessLate(KafkaRequest request, Call<T> call, BooleanSupplier wasPaused) {
        start(request::guarded, call, request, wasPaused);
    }

    private <T> void start(
            Executor guard, Call<T> call, @Nullable KafkaRequest change, @Nullable BooleanSupplier wasPaused) {
        Progress<T> progress = new Progress<>(
                guard, call, clock.nanos() + call.policy().timeout().toNanos(), change, wasPaused);
        Share<T> whole = new Share<>(progress, call.items(), 0, 0);
        if (closed) {
            whole.fail();
        } else {
            whole.routeAgain(call.items(), 0, 0, Long.MIN_VALUE);
        }
    }

    @Override
    public long poll() {
        if (shares.isEmpty()) {
            return NEVER;
        }
        long now = clock.nanos();
        long next = now + CHECK_NANOS;
        isHeldUp = false;
        for (Share<?> share : List.copyOf(shares)) {
            share.progress.guard.execute(() -> share.poll(now));
        }
        for (Share<?> share : shares) {
            next = share.isSent || share.notBeforeNanos <= now ? next : Math.min(next, share.notBeforeNanos);
        }
        return next;
    }

    @Override
    public void ringChanged() {
        List.copyOf(shares).forEach(Share::ringChanged);
    }

    @Override
    public void close() {
        closed = true;
        for (Share<?> share : List.copyOf(shares)) {
            share.unanswered += share.isSent ? 1 : 0;
            share.fail();
        }
    }

    private static final class Progress<T> {
        final Executor guard;
        final Call<T> call;
        long deadlineNanos;

        /** Null unless the call is harmful if late. */
        final @Nullable BooleanSupplier wasPaused;

        /** The client's request, if the call changes something. */
        final @Nullable KafkaRequest change;

        int openShares;

        Progress(
                Executor guard,
                Call<T> call,
                long deadlineNanos,
                @Nullable KafkaRequest change,
                @Nullable BooleanSupplier wasPaused) {
            this.change = change;
            this.guard = guard;
            this.call = call;
            this.deadlineNanos = deadlineNanos;
            this.wasPaused = wasPaused;
        }
    }

    /** One attempt at the items of a call that have the same owner. What it leaves unserved goes into new shares. */
    private final class Share<T> implements Transport.Reply {
        final Progress<T> progress;
        private final Call<T> call;
        private final List<T> items;
        private final int refusals;
        private final long ringVersion = transport.ring().version();
        private final long createdAtNanos = clock.nanos();
        int unanswered;
        private int hangUps;
        private int node;
        long notBeforeNanos;
        boolean isSent;
        private long awaitsGreetingSinceNanos = NEVER;
        private long sentAtNanos;

        /** Its place among the requests that were sent. */
        private long number;

        private long movedAtNanos = NEVER;
        private boolean isOver;
        private @Nullable CompletableFuture<Boolean> wanted;

        Share(Progress<T> progress, List<T> items, int refusals, int unanswered) {
            this.progress = progress;
            this.items = items;
            this.refusals = refusals;
            this.unanswered = unanswered;
            call = progress.call;
            progress.openShares++;
        }

        void poll(long now) {
            if (isSent) {
                watch(now);
            } else if (now >= progress.deadlineNanos || hasWaitedThroughAPause(now)) {
                fail();
            } else if (now < notBeforeNanos) {
                transport.doubtRing();
            } else if (isGreeted(now)) {
                sendIfStillWanted(now);
            } else if (isForAnyNode() && node >= 0 && now - createdAtNanos >= CHECK_NANOS << Math.min(refusals, 4)) {
                anyHash = random.nextLong();
                routeAgain(items, refusals + 1, unanswered, now);
            }
        }

        /**
         * A node takes a change to be as young as its connection and its ring. That is true only if the client was still waiting
         * after the node had answered on that connection.
         */
        private void sendIfStillWanted(long now) {
            if (progress.change != null && wanted == null) {
                wanted = progress.change.lateness().isStillWanted();
                var unused = wanted.thenRunAsync(() -> {}, thread).exceptionally(Bugs::report);
            }
            isHeldUp |= wanted != null && !wanted.isDone();
            if (wanted != null && !wanted.getNow(true)) {
                fail();
            } else if (!isHeldUp) {
                send(call.request(items), now);
            }
        }

        private void send(ApiMessage request, long now) {
            if (transport.lacks(node, request.apiKey()) && call.settleWithoutOwner(items)) {
                end();
                return;
            }
            isSent = true;
            number = sent++;
            sentAtNanos = now;
            transport.send(node, request, holdNanos(), this);
        }

        /** A node that has just been paused trusts only the requests that follow its first answer. */
        private boolean isGreeted(long now) {
            boolean isOpen = transport.isReady(node);
            if (isOpen && transport.greet(node)) {
                awaitsGreetingSinceNanos = NEVER;
                return true;
            }
            wanted = null;
            // With TLS, a frozen owner holds up the login. A call for any node moves on instead, and its time adds up
            // over several logins that may all be healthy.
            if (isOpen || !isForAnyNode()) {
                awaitsGreetingSinceNanos = Math.min(awaitsGreetingSinceNanos, now);
            }
            return false;
        }

        private boolean hasWaitedThroughAPause(long now) {
            boolean nodeWasPaused = awaitsGreetingSinceNanos <= now - PauseDetector.MIN_PAUSE_NANOS;
            return progress.wasPaused != null && (nodeWasPaused || progress.wasPaused.getAsBoolean());
        }

        private void watch(long now) {
            if (isBehindARebalance(now)) {
                sentAtNanos = now;
                progress.deadlineNanos = Math.max(
                        progress.deadlineNanos, now + call.policy().timeout().toNanos());
            }
            long waited = now - sentAtNanos;
            boolean mayRepeat = unanswered < call.policy().repeats();
            boolean isOverdue =
                    waited > holdNanos() && (now >= progress.deadlineNanos || (mayRepeat && isForAnyNode()));
            if (isOverdue || (movedAtNanos != NEVER && (mayRepeat || now - movedAtNanos > SILENCE_NANOS))) {
                if (progress.wasPaused != null) {
                    // It names neither its topic's life nor a ticket, so it mustn't stay in the socket.
                    transport.reset(node);
                }
                wentUnanswered();
            } else if (waited > SILENCE_NANOS) {
                // A node that holds a request can't be told from a frozen one, except by the ring.
                transport.doubtRing();
            }
        }

        /** A node answers in order, so a request's time begins only when the join or the sync ahead of it is over. */
        private boolean isBehindARebalance(long now) {
            return now - sentAtNanos > SILENCE_NANOS
                    && shares.stream()
                            .anyMatch(other -> other.isSent
                                    && other.node == node
                                    && other.number < number
                                    && other.call.policy().isLongWait());
        }

        /** It grows, in case the request is merely a large one. */
        private long holdNanos() {
            return call.policy().hold().toNanos() << Math.min(unanswered, 4);
        }

        private boolean isForAnyNode() {
            return call.hashOf(items.get(0)).isEmpty();
        }

        private int ownerOf(T item) {
            return transport.ring().routeOf(call.hashOf(item).orElse(anyHash)).node();
        }

        void ringChanged() {
            if (!isSent) {
                routeAgain(items, refusals, unanswered, Long.MIN_VALUE);
            } else if (movedAtNanos == NEVER && hasMoved()) {
                movedAtNanos = clock.nanos();
            }
        }

        private boolean hasMoved() {
            return isForAnyNode()
                    ? transport.ring().routes().stream().noneMatch(route -> route.node() == node)
                    : items.stream().anyMatch(item -> ownerOf(item) != node);
        }

        @Override
        public void answered(ApiMessage response) {
            if (!isOver) {
                progress.guard.execute(() -> {
                    List<T> refused = List.of();
                    try {
                        refused = call.answered(items, response);
                    } finally {
                        boolean hasNewRing = transport.ring().version() > ringVersion;
                        long wait = hasNewRing ? 0 : Backoff.nanos(refusals);
                        routeAgain(refused, refusals + 1, unanswered, clock.nanos() + wait);
                    }
                });
            }
        }

        @Override
        public void lost() {
            if (!isOver) {
                hangUps++;
                wentUnanswered();
            }
        }

        private void wentUnanswered() {
            progress.guard.execute(call::wentUnanswered);
            if (isForAnyNode()) {
                anyHash = random.nextLong();
            }
            if (++unanswered > call.policy().repeats() || hangUps >= MAX_HANG_UPS) {
                fail();
            } else {
                routeAgain(items, refusals, unanswered, clock.nanos() + Backoff.nanos(unanswered - 1));
            }
        }

        void routeAgain(List<T> left, int refusalsSoFar, int unansweredSoFar, long notBefore) {
            Map<Integer, List<T>> byOwner = left.stream().collect(Collectors.groupingBy(this::ownerOf));
            byOwner.forEach((owner, owned) -> {
                for (List<T> part : Lists.partition(owned, call.itemsPerRequest())) {
                    Share<T> share = new Share<>(progress, part, refusalsSoFar, unansweredSoFar);
                    share.node = owner;
                    share.hangUps = hangUps;
                    share.notBeforeNanos = notBefore;
                    share.awaitsGreetingSinceNanos = awaitsGreetingSinceNanos;
                    shares.add(share);
                }
            });
            end();
        }

        void fail() {
            progress.guard.execute(() -> call.failed(items, unanswered > 0));
            end();
        }

        private void end() {
            isOver = true;
            shares.remove(this);
            if (--progress.openShares == 0) {
                progress.guard.execute(call::finish);
            }
        }
    }
}
