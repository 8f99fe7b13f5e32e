package io.cleave.core.node.carry;

import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Carried;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** Gathers errands by their members' owners, and repeats each until an owner has dealt with it. */
final class Courier {
    private static final long TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();
    private static final long FIRST_PAUSE_NANOS = Duration.ofMillis(1).toNanos();
    private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(50).toNanos();

    /** Further errands wait for an answer, so a busier owner gets fuller messages. */
    private static final int MAX_UNANSWERED = 4;

    private static final int FULL_MESSAGE_BYTES = 256 << 10;
    private static final int ERRAND_BYTES = 256;

    /** An errand, and whoever waits for it. */
    interface Trip {
        Carried.Errand errand();

        default boolean isWanted() {
            return true;
        }

        /** Returns false to have the errand repeated after a pause. */
        boolean accepts(Carried.Reply reply);
    }

    private static final class Link {
        final Incarnation owner;
        final Queue<Trip> waiting = new ArrayDeque<>();
        int unanswered;

        Link(Incarnation owner) {
            this.owner = owner;
        }
    }

    private record Sent(Link link, List<Trip> trips, long untilNanos) {}

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final Map<Incarnation, Link> links = new LinkedHashMap<>();

    /** By id, oldest first. */
    private final Map<Long, Sent> sent = new LinkedHashMap<>();

    private List<Trip> paused = new ArrayList<>();
    private long pauseNanos = FIRST_PAUSE_NANOS;
    private long resumeAtNanos;
    private long ringVersion;
    private long lastId;

    Courier(OwnerState state, NodeEnvironment environment) {
        this.state = state;
        this.environment = environment;
        // An answer to an earlier incarnation mustn't pass for one to this.
        lastId = state.self.joinedAt() << 40;
        resumeAtNanos = environment.clock().nanos();
    }

    void add(Trip trip) {
        Incarnation owner = state.table().partitionOf(trip.errand().hash()).owner();
        links.computeIfAbsent(owner, Link::new).waiting.add(trip);
    }

    void tableChanged() {
        Table table = state.table();
        if (table.ringVersion() == ringVersion) {
            return;
        }
        ringVersion = table.ringVersion();
        sent.values().removeIf(message -> !table.isLive(message.link.owner) && giveUp(message));
        for (Link link : links.values()) {
            paused.addAll(link.waiting);
            link.waiting.clear();
        }
        pauseNanos = FIRST_PAUSE_NANOS;
        resume();
    }

    void receive(Carried.Replies answer) {
        Sent message = sent.get(answer.id());
        if (message == null || message.trips.size() != answer.replies().size()) {
            return;
        }
        sent.remove(answer.id());
        message.link.unanswered--;
        for (int i = 0; i < message.trips.size(); i++) {
            Trip trip = message.trips.get(i);
            Carried.Reply reply = answer.replies().get(i);
            if (reply.outcome() == Outcome.NOT_OWNER || !trip.accepts(reply)) {
                pause(trip);
            }
        }
    }

    /** Returns when to be called again. */
    long step(long nowNanos) {
        if (links.isEmpty() && paused.isEmpty()) {
            return Long.MAX_VALUE;
        }
        sent.values().removeIf(message -> message.untilNanos <= nowNanos && giveUp(message));
        if (resumeAtNanos <= nowNanos) {
            resume();
        }
        links.values().forEach(link -> send(link, nowNanos));
        links.values().removeIf(link -> link.unanswered == 0);
        long timeoutAtNanos =
                sent.isEmpty() ? Long.MAX_VALUE : sent.values().iterator().next().untilNanos;
        return Math.min(timeoutAtNanos, paused.isEmpty() ? Long.MAX_VALUE : resumeAtNanos);
    }

    private void send(Link link, long nowNanos) {
        Member member = state.table().member(link.owner.node());
        if (member == null || !state.table().isLive(link.owner)) {
            link.waiting.forEach(this::pause);
            link.waiting.clear();
            return;
        }
        while (link.unanswered < MAX_UNANSWERED && !link.waiting.isEmpty()) {
            List<Trip> trips = new ArrayList<>();
            List<Carried.Errand> errands = new ArrayList<>();
            for (int bytes = 0; bytes < FULL_MESSAGE_BYTES && !link.waiting.isEmpty(); ) {
                Trip trip = link.waiting.remove();
                if (trip.isWanted()) {
                    Carried.Errand errand = trip.errand();
                    trips.add(trip);
                    errands.add(errand);
                    bytes += ERRAND_BYTES + (errand.pieces().isEmpty() ? 0 : errand.bytes());
                }
            }
            if (!trips.isEmpty()) {
                link.unanswered++;
                sent.put(++lastId, new Sent(link, trips, nowNanos + TIMEOUT_NANOS));
                environment.network().send(member.info().peer(), new Carried.Errands(lastId, errands));
            }
        }
    }

    private boolean giveUp(Sent message) {
        message.link.unanswered--;
        message.trips.forEach(this::pause);
        return true;
    }

    /** Pauses that follow each other grow. */
    private void pause(Trip trip) {
        if (paused.isEmpty()) {
            long now = environment.clock().nanos();
            pauseNanos = now - resumeAtNanos > LONGEST_PAUSE_NANOS
                    ? FIRST_PAUSE_NANOS
                    : Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
            resumeAtNanos = now + pauseNanos;
        }
        paused.add(trip);
    }

    private void resume() {
        if (!paused.isEmpty()) {
            List<Trip> due = paused;
            paused = new ArrayList<>();
            due.stream().filter(Trip::isWanted).forEach(this::add);
        }
    }
}
