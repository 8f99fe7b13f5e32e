package io.cleave.core.node.carry;

import io.cleave.core.node.courier.Courier;
import io.cleave.core.node.courier.HeapShares;
import io.cleave.core.node.serve.RequestHandler;
import io.cleave.core.node.serve.TopicStore;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Carried;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.CarrierCursor;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Topic;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** An incarnation's work for the partitions of carriers that it serves, or has lately served. */
public final class Carriers {
    private static final Courier.Kind<Carried.Errand, Carried.Reply> ERRANDS = new Courier.Kind<>(
            0,
            Carried.Errand::hash,
            errand -> errand.pieces().isEmpty() ? 0 : errand.bytes(),
            Carried.Errands::new,
            reply -> reply.outcome() == Outcome.NOT_OWNER);

    private static final int MAX_KNOWN = 1 << 16;

    /** Longer than a failover, since some producers try only a few times. */
    private static final long PATIENCE_NANOS = Duration.ofSeconds(4).toNanos();

    private static final long PATIENCE_IF_SHORT_NANOS = Duration.ofMillis(250).toNanos();

    /** The hashes of the partitions that it has come across. Any thread may read it. */
    public final Set<Long> known = ConcurrentHashMap.newKeySet();

    final StandingPromises promises = new StandingPromises();

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final RequestHandler handler;
    private final TopicStore store;
    private final Courier<Carried.Errand, Carried.Reply> courier;
    private final Divider divider;
    private final CarrierReporter reporter;

    /** A partition that has left and come back is another object. */
    private final Map<Topic, Carrier> busy = new LinkedHashMap<>();

    /** The batches of a carrier that has no room stay as they came, in their requests' share of the memory. */
    private final HeapShares heap = HeapShares.ofCarriers(32 << 20, 32 << 20);

    /** For all that {@linkplain Carrier#isWaiting wait}, who get none of the others' memory. The last batch may exceed it. */
    private final long waitingBytes;

    public Carriers(
            OwnerState state,
            NodeEnvironment environment,
            RequestHandler handler,
            TopicStore store,
            long waitingBytes) {
        this.waitingBytes = waitingBytes;
        this.state = state;
        this.environment = environment;
        this.handler = handler;
        this.store = store;
        courier = new Courier<>(ERRANDS, state, environment);
        divider = new Divider(environment);
        reporter = new CarrierReporter(state, environment.network());
    }

    public void carry(Topic carrier, Append append, Consumer<Appended> answer) {
        Arrival arrival =
                new Arrival(carrier.name(), append, environment.clock().nanos(), answer);
        workFor(carrier).add(arrival);
        divider.add(arrival, heap);
        note(carrier);
    }

    /** For any topic that is served here. It finishes an earlier owner's deliveries even if no producer comes. */
    public void lookAfter(Topic topic) {
        if (topic.settings().isCarrier()) {
            note(topic);
        }
        CarrierCursor cursor = topic.cursor();
        if (cursor != null
                && cursor.deliveredTo() < topic.end()
                && !topic.settings().isFeed()) {
            workFor(topic);
        }
    }

    /** For a hash that is served here: the highest {@link Carrier#promisedTo} that hasn't been reached, unless the bound has. Or -1. */
    long promisedTo(long hash, long bound) {
        Topic present = state.served(hash);
        if (present != null) {
            lookAfter(present);
        }
        return busy.entrySet().stream()
                .filter(each -> each.getKey().hash() == hash)
                .map(Map.Entry::getValue)
                .filter(carrier -> carrier.deliveredTo() < Math.min(bound, carrier.promisedTo()))
                .mapToLong(Carrier::promisedTo)
                .max()
                .orElse(-1);
    }

    public void tableChanged() {
        courier.tableChanged();
        promises.forgetDeparted(state);
    }

    public void receive(Carried.Replies replies) {
        courier.receive(replies.id(), replies.replies());
    }

    /** Returns when to be called again. */
    public long step(long nowNanos) {
        long wakeAt = Long.MAX_VALUE;
        long patienceNanos = heap.isShort() ? PATIENCE_IF_SHORT_NANOS : PATIENCE_NANOS;
        heap.clear();
        if (!busy.isEmpty()) {
            for (Carrier carrier : List.copyOf(busy.values())) {
                wakeAt = Math.min(wakeAt, carrier.step(nowNanos));
                if (carrier.isIdle()) {
                    carrier.abandon();
                }
            }
            busy.values().removeIf(Carrier::isIdle);
            shareMemory(patienceNanos);
            wakeAt = Math.min(wakeAt, readBack(nowNanos));
        }
        divider.step(heap);
        reporter.step(nowNanos);
        return Math.min(wakeAt, courier.step(nowNanos));
    }

    private void shareMemory(long patienceNanos) {
        long heldByWaiting = 0;
        for (Carrier carrier : List.copyOf(busy.values())) {
            boolean holdsTooMuch = carrier.beginsToWait(patienceNanos) && carrier.allBytes() > waitingBytes;
            if (!carrier.isWaiting()) {
                heap.add(carrier.name(), carrier.heapBytes());
                continue;
            }
            if (holdsTooMuch || heldByWaiting >= waitingBytes) {
                carrier.letGo();
            }
            heldByWaiting += carrier.allBytes();
        }
        if (heldByWaiting >= waitingBytes) {
            busy.values().stream().filter(Carrier::isWaiting).toList().forEach(Carrier::refuseUndivided);
        }
    }

    private long readBack(long nowNanos) {
        long wakeAt = Long.MAX_VALUE;
        for (Carrier carrier : busy.values()) {
            if (!carrier.isWaiting() && heap.hasRoomFor(carrier.name())) {
                long before = carrier.heapBytes();
                wakeAt = Math.min(wakeAt, carrier.readBack(nowNanos));
                heap.add(carrier.name(), carrier.heapBytes() - before);
            }
        }
        return wakeAt;
    }

    /** What holds a carrier up here, in words for an operator. */
    public Optional<String> trouble(long nowNanos) {
        return busy.values().stream()
                .flatMap(carrier -> carrier.trouble(nowNanos).stream())
                .findFirst()
                .or(() -> courier.trouble(nowNanos, errand -> "a carrier's records for the topic " + errand.member()));
    }

    public void abandon() {
        List.copyOf(busy.values()).forEach(Carrier::abandon);
    }

    private void note(Topic carrier) {
        reporter.lookAt(carrier);
        if (known.size() < MAX_KNOWN) {
            known.add(carrier.hash());
        }
    }

    private Carrier workFor(Topic carrier) {
        return busy.computeIfAbsent(
                carrier, topic -> new Carrier(topic, state, environment, handler, store, courier, promises));
    }
}
