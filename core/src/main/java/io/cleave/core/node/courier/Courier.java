package io.cleave.core.node.courier;

import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Message;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Gathers errands by the owners of their items, and repeats each until an owner has dealt with it. */
public final class Courier<E, R> {
    /** Whatever has waited for longer shows in the status. */
    public static final long WORRYING_WAIT_NANOS = Duration.ofSeconds(10).toNanos();

    private static final int MAX_OVERDUE = 1024;
    private static final long FIRST_PAUSE_NANOS = Duration.ofMillis(1).toNanos();
    private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(50).toNanos();

    /** A pause is this share of the time for which errands have kept being put off. A move puts off many in quick succession. */
    private static final int PAUSES_PER_TROUBLE = 4;

    /** Further errands wait for an answer, so a busier owner gets fuller messages. */
    private static final int MAX_UNANSWERED = 4;

    private static final int FULL_MESSAGE_BYTES = 256 << 10;
    private static final int ERRAND_BYTES = 256;

    /**
     * One kind of errand.
     *
     * @param lane from 0 to 3. It tells apart the couriers whose replies come in one kind of message.
     * @param extraBytes what an errand has beyond a few names and numbers
     * @param isPutOff whether a reply only asks to have the errand repeated
     */
    public record Kind<E, R>(
            int lane,
            ToLongFunction<E> hash,
            ToIntFunction<E> extraBytes,
            BiFunction<Long, List<E>, Message> message,
            Predicate<R> isPutOff) {}

    /** An errand, and whoever waits for it. */
    public interface Trip<E, R> {
        E errand();

        default boolean isWanted() {
            return true;
        }

        /** It went unanswered or was put off, or its item may have moved. */
        default void isRepeated() {}

        /** If so, its answer doesn't show that its item has dealt with anything. */
        default boolean isProbe() {
            return false;
        }

        /** Returns false to have the errand repeated after a pause. */
        boolean accepts(R reply);
    }

    private final class Link {
        final Incarnation owner;
        final Queue<Trip<E, R>> waiting = new ArrayDeque<>();
        int unanswered;

        Link(Incarnation owner) {
            this.owner = owner;
        }
    }

    private record Timing(Incarnation owner, long sentAtNanos, long allowedNanos) {
        long untilNanos() {
            return sentAtNanos + allowedNanos;
        }
    }

    private final class Sent {
        final Link link;
        final List<Trip<E, R>> trips;
        final Timing timing;

        Sent(Link link, List<Trip<E, R>> trips, Timing timing) {
            this.link = link;
            this.trips = trips;
            this.timing = timing;
        }
    }

    private final Kind<E, R> kind;
    private final OwnerState state;
    private final NodeEnvironment environment;
    private final Map<Incarnation, Link> links = new LinkedHashMap<>();

    /** By id, oldest first. */
    private final Map<Long, Sent> sent = new LinkedHashMap<>();

    /** Of the latest messages that were given up, whose answers still say how slow their owners are. */
    private final Map<Long, Timing> overdue = new LinkedHashMap<>();

    private final Patience patience = new Patience();
    private List<Trip<E, R>> paused = new ArrayList<>();
    private long pausingSinceNanos;
    private long resumeAtNanos;
    private long ringVersion;
    private long lastId;

    /** The first errand to be repeated, until its item has dealt with any, or nothing is repeated any more. */
    private @Nullable E watched;

    private long watchedSinceNanos;

    public Courier(Kind<E, R> kind, OwnerState state, NodeEnvironment environment) {
        this.kind = kind;
        this.state = state;
        this.environment = environment;
        // An answer to an earlier incarnation mustn't pass for one to this.
        lastId = (state.self.joinedAt() << 40) + ((long) kind.lane << 38);
        resumeAtNanos = environment.clock().nanos();
        pausingSinceNanos = resumeAtNanos;
    }

    public void add(Trip<E, R> trip) {
        links.computeIfAbsent(ownerFor(trip), Link::new).waiting.add(trip);
    }

    private Incarnation ownerFor(Trip<E, R> trip) {
        return state.table().partitionOf(kind.hash.applyAsLong(trip.errand())).owner();
    }

    public void tableChanged() {
        Table table = state.table();
        if (table.ringVersion() == ringVersion) {
            return;
        }
        ringVersion = table.ringVersion();
        sent.values().removeIf(message -> !table.isLive(message.link.owner) && giveUp(message));
        for (Link link : links.values()) {
            link.waiting.removeIf(trip -> !ownerFor(trip).equals(link.owner) && paused.add(trip));
        }
        pausingSinceNanos = environment.clock().nanos();
        resume();
    }

    public void receive(long id, List<R> replies) {
        Sent message = sent.get(id);
        Timing timing = message == null ? overdue.remove(id) : message.timing;
        if (timing != null) {
            long now = environment.clock().nanos();
            patience.answered(timing.owner(), now - timing.sentAtNanos(), timing.allowedNanos(), now);
        }
        if (message == null || message.trips.size() != replies.size()) {
            return;
        }
        sent.remove(id);
        message.link.unanswered--;
        for (int i = 0; i < message.trips.size(); i++) {
            Trip<E, R> trip = message.trips.get(i);
            R reply = replies.get(i);
            if (kind.isPutOff.test(reply) || !trip.accepts(reply)) {
                pause(trip);
            } else if (watched != null
                    && !trip.isProbe()
                    && kind.hash.applyAsLong(watched) == kind.hash.applyAsLong(trip.errand())) {
                watched = null;
            }
        }
    }

    /** Returns when to be called again. */
    public long step(long nowNanos) {
        if (links.isEmpty() && paused.isEmpty()) {
            return Long.MAX_VALUE;
        }
        sent.entrySet()
                .removeIf(message -> message.getValue().timing.untilNanos() <= nowNanos
                        && timeOut(message.getKey(), message.getValue()));
        if (resumeAtNanos <= nowNanos) {
            resume();
        }
        links.values().forEach(link -> send(link, nowNanos));
        links.values().removeIf(link -> link.unanswered == 0);
        long dueAtNanos = paused.isEmpty() ? Long.MAX_VALUE : resumeAtNanos;
        for (Sent message : sent.values()) {
            dueAtNanos = Math.min(dueAtNanos, message.timing.untilNanos());
        }
        return dueAtNanos;
    }

    /** @param subject names an errand and its like, in the plural */
    public Optional<String> trouble(long nowNanos, Function<E, String> subject) {
        return Optional.ofNullable(watched)
                .filter(errand -> nowNanos - watchedSinceNanos > WORRYING_WAIT_NANOS && isRepeating(nowNanos))
                .map(errand ->
                        "%s have waited for over 10 s for node %d, which can't be reached from there or puts them off"
                                .formatted(
                                        subject.apply(errand),
                                        state.table()
                                                .partitionOf(kind.hash.applyAsLong(errand))
                                                .owner()
                                                .node()));
    }

    private boolean isRepeating(long nowNanos) {
        return nowNanos - resumeAtNanos < 4 * Patience.USUAL_NANOS;
    }

    private void send(Link link, long nowNanos) {
        Member member = state.table().member(link.owner.node());
        if (member == null || !state.table().isLive(link.owner)) {
            link.waiting.forEach(this::pause);
            link.waiting.clear();
            return;
        }
        while (link.unanswered < MAX_UNANSWERED && !link.waiting.isEmpty()) {
            List<Trip<E, R>> trips = new ArrayList<>();
            List<E> errands = new ArrayList<>();
            for (int bytes = 0; bytes < FULL_MESSAGE_BYTES && !link.waiting.isEmpty(); ) {
                Trip<E, R> trip = link.waiting.remove();
                if (trip.isWanted()) {
                    E errand = trip.errand();
                    trips.add(trip);
                    errands.add(errand);
                    bytes += ERRAND_BYTES + kind.extraBytes.applyAsInt(errand);
                }
            }
            if (!trips.isEmpty()) {
                link.unanswered++;
                sent.put(
                        ++lastId,
                        new Sent(link, trips, new Timing(link.owner, nowNanos, patience.with(link.owner, nowNanos))));
                environment.network().send(member.info().peer(), kind.message.apply(lastId, errands));
            }
        }
    }

    private boolean timeOut(long id, Sent message) {
        overdue.put(id, message.timing);
        if (overdue.size() > MAX_OVERDUE) {
            overdue.remove(overdue.keySet().iterator().next());
        }
        return giveUp(message);
    }

    private boolean giveUp(Sent message) {
        message.link.unanswered--;
        message.trips.forEach(this::pause);
        return true;
    }

    /** Pauses that follow each other grow. */
    private void pause(Trip<E, R> trip) {
        if (paused.isEmpty()) {
            long now = environment.clock().nanos();
            if (watched == null || !isRepeating(now)) {
                watched = trip.errand();
                watchedSinceNanos = now;
            }
            pausingSinceNanos = now - resumeAtNanos > LONGEST_PAUSE_NANOS ? now : pausingSinceNanos;
            long shareNanos = (now - pausingSinceNanos) / PAUSES_PER_TROUBLE;
            resumeAtNanos = now + Math.max(FIRST_PAUSE_NANOS, Math.min(shareNanos, LONGEST_PAUSE_NANOS));
        }
        paused.add(trip);
    }

    private void resume() {
        if (!paused.isEmpty()) {
            List<Trip<E, R>> due = paused;
            paused = new ArrayList<>();
            due.stream().filter(Trip<E, R>::isWanted).forEach(trip -> {
                add(trip);
                trip.isRepeated();
            });
        }
    }
}
