package io.cleave.core.passing;

import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.Passed;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.RecentMoves.Move;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Takes the appends of one stock client's connection to their owners, in order. Nearly all go straight to this node. Those of a
 * partition that is arriving, or has lately left, wait in a {@link Line}, and go to whichever node owns it when their turn comes. So a
 * later batch is never stored ahead of one that has to be tried again. For the connection's thread.
 */
public final class Lane {
    /** What a request shows of its producer. */
    public enum Producer {
        /** It wants no answer, and may hang up as soon as it has sent. */
        SILENT,
        WAITING,
        /** If a batch with sequence numbers is refused, it sends that to the leader which the refusal names, at once. */
        FOLLOWS_HINTS
    }

    static final Duration TICK = Duration.ofMillis(5);

    private static final Appended REFUSED = Appended.without(Outcome.NOT_OWNER);

    /** For an owner that takes the line's batches. A refusal could cost such a producer its order or its records. */
    static final Duration PLAIN_PATIENCE = Duration.ofSeconds(5);

    /** Any other is better off asking for its leaders, since the rest of its connection waits behind the line. */
    private static final Duration PATIENCE = Duration.ofMillis(500);

    private static final long NUDGE_NANOS = Duration.ofSeconds(1).toNanos();

    /**
     * Each connection's first nudge comes at a random moment of this time after a move. Otherwise all clients would ask about all their
     * topics at once, and just while the new owner adopts them.
     */
    private static final long NUDGES_SPREAD_NANOS = Duration.ofSeconds(5).toNanos();

    private static final int MOST_REMEMBERED = 4096;

    private record Leg(Move departure, Incarnation owner) {}

    final long id;
    final long client;
    final ClientConnection connection;
    private final Passing node;
    private final ChangeOvers changeOvers;
    private final Emptyings emptyings;
    private final Map<Long, Line> lines = new LinkedHashMap<>();
    private final Map<Incarnation, Trip> trips = new LinkedHashMap<>();

    /** The requests with batches that went straight to this node and are unanswered, oldest first. */
    private final Set<Request> straight = new LinkedHashSet<>();

    /** Once a batch of such a range has failed, no later one may be stored ahead of its retry. */
    private final Set<Move> givenUp = new HashSet<>();

    private final Map<Long, Move> nudged = new HashMap<>();

    /** When batches without sequence numbers last went each way. */
    private final Map<Leg, Long> travelledAtNanos = new HashMap<>();

    private long nudgedAtNanos;
    private long sequence;
    private boolean isStepDue;
    private boolean isTickDue;

    Lane(Passing node, long id, long client, ClientConnection connection) {
        this.node = node;
        this.id = id;
        this.client = client;
        this.connection = connection;
        changeOvers = new ChangeOvers(node, id, client);
        emptyings = new Emptyings(connection, this::finishedUpTo);
        nudgedAtNanos = node.clock.nanos() - NUDGE_NANOS;
    }

    /** As {@link Broker#append}, but it answers on the connection's thread. No batch may be part of a transaction. */
    public void append(List<Append> appends, Producer producer, Consumer<List<Appended>> answer) {
        Places places = node.places();
        Request request = new Request(
                emptyings.arrived(Append.bytesOf(appends)), places, node.clock.nanos(), appends, producer, answer);
        if (appends.stream().allMatch(append -> goesStraight(append, places))) {
            sendStraight(request, appends, results -> answeredWhole(request, results));
            return;
        }
        List<Batch> rest = new ArrayList<>();
        for (int place = 0; place < appends.size(); place++) {
            Batch batch = new Batch(request, place);
            if (goesStraight(batch.append(), places)) {
                rest.add(batch);
            } else {
                enqueue(batch);
            }
        }
        if (!rest.isEmpty()) {
            sendStraight(request, rest.stream().map(Batch::append).toList(), results -> {
                for (int i = 0; i < rest.size(); i++) {
                    settleStraight(rest.get(i), results.get(i));
                }
            });
        }
        stepSoon();
    }

    /** The connection has closed. What wants no answer is still delivered. */
    public void end() {
        stepSoon();
    }

    private boolean goesStraight(Append append, Places places) {
        Place place = places.of(append.hash());
        return !place.isPassedOn()
                && !place.isArriving()
                && (lines.isEmpty() || !lines.containsKey(append.hash()))
                && (append.producer() != Append.NO_PRODUCER || changeOvers.isDone(place, append.hash()));
    }

    private void sendStraight(Request request, List<Append> appends, Consumer<List<Appended>> answered) {
        straight.add(request);
        node.broker.append(
                Broker.NO_RING,
                appends,
                results -> connection.execute(() -> {
                    straight.remove(request);
                    answered.accept(results);
                    if (hasWork() || !connection.isOpen()) {
                        stepSoon();
                    }
                }));
    }

    private void answeredWhole(Request request, List<Appended> results) {
        if (results.stream().allMatch(result -> result.outcome() == Outcome.OK)) {
            request.finishAll(results);
            return;
        }
        for (int place = 0; place < results.size(); place++) {
            settleStraight(new Batch(request, place), results.get(place));
        }
    }

    /** A refusal stands unless a move explains it. */
    private void settleStraight(Batch batch, Appended result) {
        Place place = node.places().of(batch.append().hash());
        boolean hasMoved =
                place.isPassedOn() || (place.isMine() && place.partition().epoch() > batch.request.ring());
        if ((result.outcome() == Outcome.NOT_OWNER && hasMoved) || mayHaveOvertaken(batch, result)) {
            enqueue(batch);
        } else {
            batch.finish(result);
        }
    }

    /** It goes by the same former owners as {@link ChangeOvers#mustHold}, or the batch would be repeated for ever without being held. */
    private boolean mayHaveOvertaken(Batch batch, Appended result) {
        boolean isGap = (result.outcome() == Outcome.OUT_OF_SEQUENCE && !result.overlaps())
                || result.outcome() == Outcome.FIRST_BATCH_MISSING;
        batch.followsAGap = isGap
                && !batch.hasAwaitedFormers
                && !batch.cameTo(node.places()).formers().isEmpty();
        return batch.followsAGap;
    }

    private void enqueue(Batch batch) {
        lines.computeIfAbsent(batch.append().hash(), Line::new).waiting.add(batch);
    }

    private boolean hasWork() {
        return !lines.isEmpty() || !emptyings.isIdle();
    }

    private void stepSoon() {
        if (!isStepDue) {
            isStepDue = true;
            connection.execute(this::step);
        }
    }

    private void tick() {
        isTickDue = false;
        lines.values().forEach(line -> line.rests = false);
        stepSoon();
    }

    private void step() {
        isStepDue = false;
        Places places = node.places();
        long now = node.clock.nanos();
        changeOvers.step(places, now);
        List.copyOf(trips.values()).forEach(trip -> lookAfter(trip, places, now));
        Map<Incarnation, Trip> leaving = new LinkedHashMap<>();
        Map<Place, List<Line>> toHold = new LinkedHashMap<>();
        // An answer may begin the client's next request.
        for (Line line : List.copyOf(lines.values())) {
            Place place = places.of(line.hash);
            if (!isReady(line, place, places, now)) {
                continue;
            }
            Incarnation owner = place.partition().owner();
            if (changeOvers.mustHold(line.oldest(), places)) {
                toHold.computeIfAbsent(line.oldest().cameTo(places), first -> new ArrayList<>())
                        .add(line);
            } else if (!trips.containsKey(owner)) {
                load(leaving.computeIfAbsent(owner, first -> new Trip(owner, ++sequence, now)), line, places);
            }
        }
        toHold.forEach((place, held) -> changeOvers.hold(place, held, now));
        leaving.values().forEach(trip -> send(trip, places.self));
        emptyings.step(now);
        if (hasWork() && !isTickDue) {
            isTickDue = true;
            connection.schedule(TICK, this::tick);
        } else if (!hasWork() && straight.isEmpty() && !connection.isOpen()) {
            node.ended(this);
        }
    }

    /** Whether its oldest batch may go to its owner. It refuses the line's batches if none ever may. */
    private boolean isReady(Line line, Place place, Places places, long nowNanos) {
        if (!line.underWay.isEmpty()
                || line.isHeld
                || isStraightFromBefore(place.partition().epoch())) {
            return false;
        }
        Batch oldest = line.waiting.element();
        boolean hasOwner =
                place.hasBeenMine() && places.table.isLive(place.partition().owner());
        if (!hasOwner && line.stuckSinceNanos.isEmpty()) {
            line.stuckSinceNanos = OptionalLong.of(nowNanos);
        }
        if (nowNanos - line.stuckSinceNanos.orElse(nowNanos)
                > (oldest.isPlain() ? PLAIN_PATIENCE : PATIENCE).toNanos()) {
            giveUp(line, place);
            return false;
        }
        // A client that has hung up may be sending the same batches elsewhere.
        boolean isAbandoned = !connection.isOpen() && oldest.request.producer != Producer.SILENT;
        if (isAbandoned || (!place.isMine() && isSentBack(line, place, nowNanos))) {
            refuse(line);
            return false;
        }
        return hasOwner && !line.rests && !mayBeEarly(oldest, place, nowNanos);
    }

    /** A range is about to come back. A client that turns up only now may have heard that it has, before this node. */
    private boolean mayBeEarly(Batch batch, Place place, long nowNanos) {
        if (!place.isExpected() || place.departure() == null || !batch.isPlain()) {
            return false;
        }
        Long last = travelledAtNanos.get(
                new Leg(place.departure(), place.partition().owner()));
        long grace = Emptyings.GRACE.toNanos();
        return (last == null || nowNanos - last > grace) && nowNanos - batch.request.arrivedAtNanos < grace;
    }

    /** Whether a request that this node may refuse, because it came before that move, is still unanswered. */
    private boolean isStraightFromBefore(long epoch) {
        return !straight.isEmpty() && straight.iterator().next().ring() < epoch;
    }

    /**
     * Now and then a producer that bears it is refused one partition. It then connects to the new leader and asks for metadata, while
     * its other partitions are still passed on. Any other client is left until it asks of its own accord.
     */
    private boolean isSentBack(Line line, Place place, long nowNanos) {
        Move departure = place.departure();
        if (departure == null) {
            return !place.isExpected();
        }
        if (givenUp.contains(departure)) {
            return true;
        }
        Batch oldest = line.waiting.element();
        if (oldest.request.producer == Producer.FOLLOWS_HINTS
                && !oldest.isPlain()
                && nowNanos - departure.atNanos() >= Math.floorMod(id, NUDGES_SPREAD_NANOS)
                && nowNanos - nudgedAtNanos >= NUDGE_NANOS) {
            nudgedAtNanos = nowNanos;
            if (nudged.size() >= MOST_REMEMBERED) {
                nudged.clear();
            }
            nudged.put(line.hash, departure);
        }
        return departure.equals(nudged.get(line.hash));
    }

    private void giveUp(Line line, Place place) {
        if (place.departure() != null) {
            givenUp.add(place.departure());
        }
        refuse(line);
    }

    private void refuse(Line line) {
        lines.remove(line.hash);
        while (!line.waiting.isEmpty()) {
            line.waiting.remove().finish(REFUSED);
        }
    }

    private void load(Trip trip, Line line, Places places) {
        Place place = places.of(line.hash);
        if (!trip.hasRoom()) {
            return;
        }
        if (place.departure() != null && line.waiting.element().isPlain()) {
            if (travelledAtNanos.size() >= MOST_REMEMBERED) {
                travelledAtNanos.clear();
            }
            trip.isFirst |= travelledAtNanos.put(new Leg(place.departure(), trip.owner), node.clock.nanos()) == null;
        }
        trip.load(line, place, batch -> changeOvers.mustHold(batch, places));
    }

    private void send(Trip trip, Incarnation self) {
        trips.put(trip.owner, trip);
        if (trip.owner.equals(self)) {
            node.broker.append(trip.ring, trip.appends, results -> connection.execute(() -> arrived(trip, results)));
        } else {
            trip.message = new Passed.Batches(
                    id, trip.sequence, client, self, trip.owner, trip.ring, trip.isFirst, trip.appends);
            node.send(trip.owner, trip.message);
        }
    }

    private void lookAfter(Trip trip, Places places, long nowNanos) {
        if (trip.message == null) {
            return;
        }
        if (!places.table.isLive(trip.owner) || trip.isOwnerSilent(nowNanos)) {
            arrived(trip, Collections.nCopies(trip.appends.size(), Appended.without(Outcome.UNKNOWN)));
        } else if (trip.isRepeatDue(nowNanos)) {
            node.send(trip.owner, trip.message);
        }
    }

    private void arrived(Trip trip, List<Appended> results) {
        trips.remove(trip.owner);
        int next = 0;
        for (Line line : trip.lines) {
            List<Batch> batches = List.copyOf(line.underWay);
            settle(line, batches, results.subList(next, next + batches.size()));
            next += batches.size();
        }
        stepSoon();
    }

    private void settle(Line line, List<Batch> batches, List<Appended> results) {
        Place place = node.places().of(line.hash);
        boolean isInDoubt = false;
        boolean isRefused = false;
        for (int i = 0; i < batches.size(); i++) {
            Appended result = results.get(i);
            isInDoubt |= result.outcome() == Outcome.UNKNOWN;
            isRefused |= result.outcome() == Outcome.NOT_OWNER;
            if (result.outcome() == Outcome.NOT_OWNER || mayHaveOvertaken(batches.get(i), result)) {
                line.waiting.add(batches.get(i));
            } else {
                batches.get(i).finish(result);
            }
        }
        line.underWay.clear();
        line.rests = isRefused;
        line.stuckSinceNanos =
                isRefused ? OptionalLong.of(line.stuckSinceNanos.orElse(node.clock.nanos())) : OptionalLong.empty();
        lines.remove(line.hash);
        if (isInDoubt) {
            giveUp(line, place);
        } else if (!line.waiting.isEmpty()) {
            // At the back, so that a busy line leaves room for the others.
            lines.put(line.hash, line);
        }
    }

    void receive(Passed.Results answer) {
        for (Trip trip : List.copyOf(trips.values())) {
            if (trip.sequence == answer.sequence() && trip.message != null) {
                trip.heardAtNanos = node.clock.nanos();
                if (answer.results().size() == trip.appends.size()) {
                    arrived(trip, answer.results());
                }
            }
        }
    }

    void receive(Passed.Emptied answer) {
        changeOvers.answered(answer);
        stepSoon();
    }

    void whenEmptied(Passed.AskEmptied question, LongConsumer done) {
        emptyings.add(question, done, node.clock.nanos());
        stepSoon();
    }

    /** Its client has begun to send these through another node. */
    void passedElsewhere(List<Append> appends) {
        Places places = node.places();
        appends.forEach(append -> changeOvers.forget(places.of(append.hash())));
    }

    private OptionalLong finishedUpTo(Passed.AskEmptied question, long lastRequest) {
        if (isStraightFromBefore(question.epoch()) && straight.iterator().next().number <= lastRequest) {
            // It may be refused yet.
            return OptionalLong.empty();
        }
        long laterFrom = Passed.Emptied.NOTHING_LATER;
        Places places = node.places();
        for (int i = 0; !lines.isEmpty() && i < question.hashes().size(); i++) {
            Line line = lines.get(question.hashes().get(i));
            if (line == null || line.oldest().request.number > lastRequest) {
                continue;
            }
            if (changeOvers.goesFirst(line.oldest(), question, i, places)) {
                return OptionalLong.empty();
            }
            if (line.oldest().cameBefore(question.epoch(), places)) {
                laterFrom = Math.min(laterFrom, line.oldest().time());
            }
        }
        return OptionalLong.of(laterFrom);
    }
}
