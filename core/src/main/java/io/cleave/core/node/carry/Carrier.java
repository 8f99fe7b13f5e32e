package io.cleave.core.node.carry;

import io.cleave.core.node.courier.Courier;
import io.cleave.core.node.courier.InheritedBatches;
import io.cleave.core.node.serve.RequestHandler;
import io.cleave.core.node.serve.TopicStore;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Carried;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.CarrierCursor;
import io.cleave.core.topic.CarrierMarks;
import io.cleave.core.topic.FeedBatch;
import io.cleave.core.topic.KeyedParts;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Topic;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;

/**
 * One partition of a carrier that has work in hand. A batch is stored only once every member has promised to take its part,
 * so no member can hold up a stored batch. Its producer is answered once they all have it.
 */
final class Carrier {
    private static final long PROMISE_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

    /** Just under Kafka's usual timeout. A producer that isn't idempotent stores its batch again after either. */
    private static final long DELIVERY_TIMEOUT_NANOS = Duration.ofSeconds(25).toNanos();

    /** The next owner repeats what was delivered in so long. */
    private static final long CURSOR_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

    private static final long MAX_INHERITED_HEAP_BYTES = 8 << 20;

    /** Refused producers try again by then, and mustn't find that their carrier's wait has been forgotten. */
    private static final long RETRIES_COME_NANOS = Duration.ofSeconds(10).toNanos();

    private static final int PART_HEADER_BYTES = 61;

    private record Waiter(Arrival arrival, Appended result, long end) {}

    private final Topic topic;
    private final OwnerState state;
    private final NodeEnvironment environment;
    private final RequestHandler handler;
    private final TopicStore store;
    private final Courier<Carried.Errand, Carried.Reply> courier;
    private final Holdup holdup;
    private final StandingPromises promises;

    /** In the order of their arrival, in which they pass through the three. */
    private final Queue<Arrival> unasked = new ArrayDeque<>();

    private final Queue<Arrival> asked = new ArrayDeque<>();
    private final Queue<Waiter> stored = new ArrayDeque<>();

    private CarrierCursor cursor;
    private Deliveries deliveries;
    private InheritedBatches<KeyedParts> inherited;
    private long cursorDueNanos;
    private long undurableHeapBytes;
    private long unstoredBytes;
    private int undurableBatches;
    private long lossVersion;
    private long lastArrivalNanos;
    private long lastDeliveredTo;
    private boolean isWaiting;
    private boolean hasLetGo;

    Carrier(
            Topic topic,
            OwnerState state,
            NodeEnvironment environment,
            RequestHandler handler,
            TopicStore store,
            Courier<Carried.Errand, Carried.Reply> courier,
            StandingPromises promises) {
        this.promises = promises;
        this.topic = topic;
        this.state = state;
        this.environment = environment;
        this.handler = handler;
        this.store = store;
        this.courier = courier;
        lossVersion = state.firstSettingsVersion();
        // No loss has this version, so the first step begins a stream.
        cursor = Objects.requireNonNullElse(topic.cursor(), new CarrierCursor(0, -1, topic.end()));
        holdup = new Holdup(courier, environment.clock());
        deliverFrom(cursor.deliveredTo());
        lastArrivalNanos = environment.clock().nanos();
        cursorDueNanos = lastArrivalNanos + CURSOR_INTERVAL_NANOS;
    }

    private void deliverFrom(long offset) {
        deliveries = new Deliveries(
                new CarrierCursor(cursor.stream(), cursor.lossVersion(), offset),
                courier,
                holdup,
                () -> promises.revokeAll(topic.hash()));
        inherited = new InheritedBatches<>(
                topic, offset, state, environment, new UndeliveredBatches(topic.ref(), deliveries, environment));
    }

    /** A repeat asks no member, or it could create one that has been deleted since. */
    void add(Arrival arrival) {
        if (RequestHandler.isRepeat(topic.answerWithoutStoring(arrival.append))) {
            arrival.obstacle = Outcome.NOT_OWNER;
        }
        unasked.add(arrival);
        unstoredBytes += arrival.bytes;
        lastArrivalNanos = arrival.atNanos;
    }

    String name() {
        return topic.name();
    }

    long heapBytes() {
        return undurableHeapBytes
                + deliveries.heapBytes()
                + (hasLetGo && inherited.isReading() ? InheritedBatches.HEAP_BYTES_PER_READ : 0);
    }

    long deliveredTo() {
        return deliveries.deliveredTo();
    }

    /** Its end once it has stored every batch that has asked for promises. */
    long promisedTo() {
        return topic.end()
                + asked.stream().mapToLong(arrival -> arrival.append.records()).sum();
    }

    /** With the batches as they came, whose requests keep other requests' memory. */
    long allBytes() {
        return heapBytes() + unstoredBytes;
    }

    /** Whether a member has kept it waiting for long, and still does. */
    boolean isWaiting() {
        return isWaiting;
    }

    /** Says whether it {@link #isWaiting} from now on, and wasn't before. */
    boolean beginsToWait(long patienceNanos) {
        boolean begins = !isWaiting && holdup.hasLasted(patienceNanos);
        isWaiting |= begins;
        return begins;
    }

    /** Frees its memory. It will {@linkplain #readBack read back} what it has stored, as an heir would. */
    void letGo() {
        refuseUnstored();
        if (deliveries.heapBytes() > 0 && undurableBatches == 0 && !deliveries.hasGap()) {
            deliveries.stop();
            deliverFrom(deliveries.deliveredTo());
            hasLetGo = true;
        }
    }

    /** For when there is memory for that. Returns when to be called again. */
    long readBack(long nowNanos) {
        return deliveries.heapBytes() > MAX_INHERITED_HEAP_BYTES ? Long.MAX_VALUE : inherited.step(nowNanos);
    }

    boolean isIdle() {
        return unasked.isEmpty()
                && asked.isEmpty()
                && stored.isEmpty()
                && (deliveries.deliveredTo() == topic.end() || isLeftToNextOwner())
                && !hasCursorToStore()
                && !(holdup.hasLasted(0) && environment.clock().nanos() - lastArrivalNanos < RETRIES_COME_NANOS);
    }

    Optional<String> trouble(long nowNanos) {
        return inherited.trouble(nowNanos);
    }

    /** Returns when to be called again. */
    long step(long nowNanos) {
        if (deliveries.deliveredTo() != lastDeliveredTo) {
            lastDeliveredTo = deliveries.deliveredTo();
            holdup.end();
        }
        isWaiting &= holdup.hasLasted(0);
        // An heir needn't wait for memory, or the batches that come meanwhile could keep it from ever reading.
        long wakeAt = hasLetGo || isWaiting ? Long.MAX_VALUE : readBack(nowNanos);
        if (lossVersion != state.firstSettingsVersion()) {
            lossVersion = state.firstSettingsVersion();
            deliveries.repeatAll();
        }
        giveUpUndeliverable(nowNanos);
        Arrival oldest = asked.isEmpty() ? unasked.peek() : asked.peek();
        if (!isServed() || (oldest != null && nowNanos - oldest.atNanos >= PROMISE_TIMEOUT_NANOS)) {
            refuseUnstored();
        } else if (hasCurrentStream()) {
            askMembers();
            while (inherited.areRead() && !asked.isEmpty() && asked.element().isDecided()) {
                store(asked.remove());
            }
        }
        deliveries.send(state.log.formatLevel());
        answerDelivered(nowNanos);
        if (hasCursorToStore() && nowNanos >= cursorDueNanos) {
            cursorDueNanos = nowNanos + CURSOR_INTERVAL_NANOS;
            storeCursor(new CarrierCursor(cursor.stream(), cursor.lossVersion(), deliveries.deliveredTo()));
        }
        // Heartbeats wake the node often enough for the timeouts.
        return hasCursorToStore() ? Math.min(wakeAt, cursorDueNanos) : wakeAt;
    }

    void abandon() {
        holdup.end();
        isWaiting = false;
        refuseUnstored();
        stored.forEach(waiter -> waiter.arrival.answer(Appended.without(Outcome.UNKNOWN)));
    }

    private boolean isServed() {
        return state.served(topic.hash()) == topic && !topic.partitioning().deleting();
    }

    /** Only an owner can tell that a batch has gone, and record that. */
    private boolean isLeftToNextOwner() {
        return !isServed()
                && (!inherited.areRead() || deliveries.undeliverable().isPresent());
    }

    /** The carrier has stored such a batch, so a retry would pass for a repeat unless its producer's epoch is ended. */
    private void giveUpUndeliverable(long nowNanos) {
        if (isLeftToNextOwner()) {
            answerDelivered(nowNanos);
            abandon();
            stored.clear();
            deliveries.stop();
            return;
        }
        if (deliveries.undeliverable().isEmpty()) {
            return;
        }
        do {
            Deliveries.Undeliverable batch = deliveries.undeliverable().orElseThrow();
            answerDelivered(nowNanos);
            topic.disown(batch.offset(), batch.end());
            stored.removeIf(waiter -> fail(waiter, batch));
            environment
                    .events()
                    .accept(
                            "the carrier %s gives up its offsets %d to %d, since %s. Those that were acknowledged had been delivered, and the others never will be acknowledged"
                                    .formatted(topic.ref().label(), batch.offset(), batch.end() - 1, batch.why()));
            deliveries.giveUp();
        } while (deliveries.undeliverable().isPresent());
        store.replaceWith(topic);
    }

    /** Says whether it has. A producer's later batches fail too, since clients don't expect a success after a failure. */
    private boolean fail(Waiter waiter, Deliveries.Undeliverable batch) {
        Appended retry = topic.answerWithoutStoring(waiter.arrival.append);
        boolean isDisowned = retry != null && retry.outcome() == Outcome.STALE_PRODUCER;
        boolean fails =
                isDisowned || (waiter.result.offset() >= batch.offset() && waiter.result.offset() < batch.end());
        if (fails) {
            waiter.arrival.answer(Appended.without(isDisowned ? Outcome.STALE_PRODUCER : Outcome.UNKNOWN));
        }
        return fails;
    }

    private boolean hasCursorToStore() {
        return cursor.deliveredTo() < deliveries.deliveredTo()
                && !deliveries.hasGap()
                && !state.log.isOutOfSpace()
                && isServed();
    }

    /** What is left of the old stream goes first, to keep each member's order. */
    private boolean hasCurrentStream() {
        if (needsNewStream() && deliveries.deliveredTo() == topic.end()) {
            if (!asked.isEmpty()) {
                refuseUnstored();
            }
            storeCursor(new CarrierCursor(
                    CarrierMarks.newStream(topic.ref(), environment.random()),
                    state.firstSettingsVersion(),
                    topic.end()));
            deliverFrom(topic.end());
        }
        return !needsNewStream();
    }

    private boolean needsNewStream() {
        return cursor.lossVersion() != state.firstSettingsVersion() || deliveries.hasGap();
    }

    private void storeCursor(CarrierCursor changed) {
        cursor = changed;
        state.log.raiseFormatLevel(FormatLevel.THIRD);
        topic.moveCursor(changed);
        store.replaceWith(topic);
    }

    private void askMembers() {
        while (!unasked.isEmpty() && (unasked.element().isDecided() || unasked.element().parts != null)) {
            Arrival arrival = unasked.remove();
            asked.add(arrival);
            KeyedParts parts = arrival.parts;
            if (parts != null && !arrival.isDecided()) {
                arrival.obstacle = parts.outcome();
                arrival.blame = parts.outcome() == Outcome.OK ? null : parts.verdict();
                arrival.unanswered = parts.parts().size();
                undurableHeapBytes += parts.heapBytes();
                ask(arrival, parts);
            }
        }
    }

    /** A carrier that waits for a member asks them all, so that it stores no more for that one. */
    private void ask(Arrival arrival, KeyedParts parts) {
        StandingPromises.Held standing = promises.of(topic, cursor.stream());
        for (KeyedParts.Part part : parts.parts()) {
            if (!isWaiting && standing.cover(part)) {
                arrival.unanswered--;
            } else {
                courier.add(new Question(arrival, part, standing, 0, 0));
            }
        }
    }

    private void store(Arrival arrival) {
        unstoredBytes -= arrival.bytes;
        undurableBatches++;
        long offset = topic.end();
        Appended result = handler.storeInCarrier(arrival.append, topic, arrival.obstacle);
        long end = topic.end();
        // Each of these tells a producer that some records are stored.
        boolean awaitsMembers = RequestHandler.isRepeat(result) || result.overlaps();
        arrival.addedByCopies = end > offset ? addedByCopies(Objects.requireNonNull(arrival.parts)) : 0;
        Waiter waiter = new Waiter(arrival, result, end);
        if (awaitsMembers) {
            stored.add(waiter);
        }
        handler.afterAppend(
                arrival.atNanos,
                arrival.append.records(),
                () -> {
                    release(arrival);
                    undurableBatches--;
                    arrival.isConfirmed = true;
                    if (end > offset) {
                        KeyedParts parts = Objects.requireNonNull(arrival.parts);
                        deliveries.add(offset, end, parts.stamped(result.appendTime(), environment.batches()));
                    } else if (!awaitsMembers) {
                        arrival.answer(result);
                    }
                    arrival.parts = null;
                },
                () -> arrival.answer(Appended.without(Outcome.UNKNOWN)));
    }

    private int addedByCopies(KeyedParts parts) {
        int bytes = 0;
        for (KeyedParts.Part part : parts.parts()) {
            String member = part.member().topic();
            bytes += PART_HEADER_BYTES
                    + (state.table().hasFeedFor(member) ? FeedBatch.bytesAdded(member, part.records()) : 0);
        }
        return bytes;
    }

    private void answerDelivered(long nowNanos) {
        while (!stored.isEmpty()) {
            Waiter waiter = stored.element();
            boolean isDelivered = waiter.arrival.isConfirmed && waiter.end <= deliveries.deliveredTo();
            if (!isDelivered && nowNanos - waiter.arrival.atNanos < DELIVERY_TIMEOUT_NANOS) {
                return;
            }
            stored.remove().arrival.answer(isDelivered ? waiter.result : Appended.without(Outcome.UNKNOWN));
        }
    }

    /** All together, so that no producer's batch overtakes its earlier one. */
    private void refuseUnstored() {
        refuse(asked);
        refuseUndivided();
    }

    /** They are the newest, so none is overtaken. */
    void refuseUndivided() {
        refuse(unasked);
    }

    private void refuse(Queue<Arrival> arrivals) {
        while (!arrivals.isEmpty()) {
            Arrival arrival = arrivals.remove();
            unstoredBytes -= arrival.bytes;
            release(arrival);
            arrival.obstacle = Outcome.NOT_OWNER;
            arrival.answer(RequestHandler.REFUSED_APPEND);
        }
    }

    private void release(Arrival arrival) {
        undurableHeapBytes -= arrival.unanswered < 0
                ? 0
                : Objects.requireNonNull(arrival.parts).heapBytes();
    }

    /** Whether a member would take its part. */
    private final class Question implements Courier.Trip<Carried.Errand, Carried.Reply> {
        private final Arrival arrival;
        private final KeyedParts.Part part;
        private final Carried.Errand errand;

        private final StandingPromises.Held standing;
        private final long revocations;

        Question(Arrival arrival, KeyedParts.Part part, StandingPromises.Held standing, long ticket, long mark) {
            this.standing = standing;
            revocations = standing.revocations();
            this.arrival = arrival;
            this.part = part;
            errand = deliveries.errandFor(part.member(), part.batch().length, ticket, mark, List.of());
        }

        @Override
        public Carried.Errand errand() {
            return errand;
        }

        @Override
        public boolean isWanted() {
            return !arrival.isDecided();
        }

        @Override
        public void isRepeated() {
            holdup.mustRepeat(errand);
        }

        @Override
        public boolean accepts(Carried.Reply reply) {
            if (!isWanted() || !isServed()) {
                return !isWanted();
            }
            switch (reply.outcome()) {
                case OK -> {
                    arrival.unanswered--;
                    if (reply.ticket() > 0) {
                        standing.add(errand.member(), (int) reply.ticket(), revocations);
                    }
                }
                case NEEDS_TICKET -> {
                    // The mark must be past all that an earlier life of the member can have had, and no next owner may
                    // use an offset below it.
                    Question marking = new Question(arrival, part, standing, reply.ticket(), topic.end());
                    handler.afterConfirmation(environment.clock().nanos(), () -> courier.add(marking), () -> {});
                }
                default -> {
                    arrival.obstacle = reply.outcome();
                    arrival.blame =
                            Appended.becauseOfKey(reply.outcome(), part.member().topic(), -1);
                }
            }
            return true;
        }
    }
}
