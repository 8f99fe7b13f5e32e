package io.cleave.client.read;

import io.cleave.client.CleaveException;
import io.cleave.client.wire.Activity;
import io.cleave.client.wire.Backoff;
import io.cleave.client.wire.Resting;
import io.cleave.client.wire.Transport;
import io.cleave.core.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ApiMessage;

/** Takes errands of one kind to their topics' owners, many in a request, through refusals and changes of owner. */
public final class Errands<E extends Errand> implements Activity {
    private static final int MAX_REQUEST_TOPICS = 500;
    private static final int MAX_REQUESTS_PER_NODE = 2;
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Transport transport;
    private final Clock clock;
    private final ErrandKind<E> kind;
    private final long timeoutNanos;
    private final Map<Integer, Desk> desks = new TreeMap<>();
    private final Resting<E> resting = new Resting<>();
    private int unfinished;
    private long nextExpiryNanos = Long.MIN_VALUE;

    public Errands(Transport transport, Clock clock, ErrandKind<E> kind, Duration timeout) {
        this.transport = transport;
        this.clock = clock;
        this.kind = kind;
        this.timeoutNanos = timeout.toNanos();
    }

    public void add(E errand) {
        errand.deadlineNanos = clock.nanos() + timeoutNanos;
        unfinished++;
        route(errand);
    }

    int unfinished() {
        return unfinished;
    }

    private int ownerOf(E errand) {
        return transport.ring().routeOf(kind.destinationOf(errand)).node();
    }

    private void route(E errand) {
        desks.computeIfAbsent(ownerOf(errand), Desk::new).queue.add(errand);
    }

    @Override
    public long poll() {
        if (unfinished == 0) {
            return NEVER;
        }
        long now = clock.nanos();
        if (!resting.isEmpty()) {
            transport.doubtRing();
            resting.wake(now, this::route);
        }
        if (now >= nextExpiryNanos) {
            nextExpiryNanos = now + timeoutNanos / 16;
            withdraw((node, errand) -> errand.deadlineNanos <= now).forEach(errand -> fail(errand, "timed out"));
        }
        for (Desk desk : desks.values()) {
            while (!desk.queue.isEmpty()
                    && desk.trips.size() < MAX_REQUESTS_PER_NODE
                    && kind.maySend(transport, desk.node)) {
                desk.send(now);
            }
        }
        return Math.min(nextExpiryNanos, resting.nextNanos());
    }

    @Override
    public void ringChanged() {
        withdraw((node, errand) -> ownerOf(errand) != node).forEach(this::route);
        resting.wake(NEVER, this::route);
    }

    @Override
    public void close() {
        resting.wake(NEVER, this::route);
        withdraw((node, errand) -> true).forEach(errand -> fail(errand, "the client was closed"));
    }

    private void fail(E errand, String reason) {
        unfinished--;
        errand.fail(new CleaveException("topic '" + errand.topic + "': " + reason));
    }

    /** Takes errands back, whether queued or sent. An answer that still comes for one is ignored. */
    private List<E> withdraw(BiPredicate<Integer, E> chosen) {
        List<E> taken = new ArrayList<>();
        for (Desk desk : desks.values()) {
            List<Collection<E>> places = new ArrayList<>(List.of(desk.queue));
            desk.trips.forEach(trip -> places.add(trip.errands));
            for (Collection<E> place : places) {
                place.stream().filter(errand -> chosen.test(desk.node, errand)).forEach(taken::add);
                place.removeIf(errand -> chosen.test(desk.node, errand));
            }
        }
        return taken;
    }

    /** The errands for one node. */
    private final class Desk {
        final int node;
        final ArrayDeque<E> queue = new ArrayDeque<>();
        final List<Trip> trips = new ArrayList<>();

        Desk(int node) {
            this.node = node;
        }

        void send(long now) {
            Trip trip = new Trip(this, transport.ring().version(), now);
            Set<String> topics = new HashSet<>();
            for (int left = Math.min(queue.size(), MAX_REQUEST_TOPICS); left > 0; left--) {
                E errand = queue.remove();
                (topics.add(errand.topic) ? trip.errands : queue).add(errand);
            }
            trips.add(trip);
            transport.send(node, kind.request(trip.errands), PATIENCE_NANOS, trip);
        }
    }

    /** One request. */
    private final class Trip implements Transport.Reply {
        final List<E> errands = new ArrayList<>();
        private final Desk desk;
        private final long ringVersion;
        private final long sentAtNanos;

        Trip(Desk desk, long ringVersion, long sentAtNanos) {
            this.desk = desk;
            this.ringVersion = ringVersion;
            this.sentAtNanos = sentAtNanos;
        }

        @Override
        public void answered(ApiMessage response) {
            end(kind.outcomes(response, desk.node, sentAtNanos));
        }

        @Override
        public void lost() {
            end(errand -> Errand.Next.RETRY);
        }

        private void end(Function<E, Errand.Next> outcomes) {
            desk.trips.remove(this);
            long now = clock.nanos();
            for (E errand : errands) {
                switch (outcomes.apply(errand)) {
                    case DONE -> unfinished--;
                    case MORE -> {
                        errand.setbacks = 0;
                        errand.deadlineNanos = now + timeoutNanos;
                        route(errand);
                    }
                    case RETRY -> retry(errand, now);
                }
            }
        }

        private void retry(E errand, long now) {
            if (errand.deadlineNanos <= now) {
                fail(errand, "timed out");
            } else if (transport.ring().version() > ringVersion) {
                route(errand);
            } else {
                resting.add(errand, now + Backoff.nanos(errand.setbacks++));
            }
        }
    }
}
