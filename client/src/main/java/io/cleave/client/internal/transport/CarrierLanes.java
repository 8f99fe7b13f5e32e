package io.cleave.client.internal.transport;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The connections to one owner for its carriers. A carrier holds its answer while a member is out of reach, and a connection is
 * answered in order. So each carrier's partition has one to itself while it has work, as long as there are enough.
 *
 * @param <O> the caller's outbox for one connection
 */
public final class CarrierLanes<O> {
    private static final int MOST_LANES = 32;

    /** @param carriers the hashes of those that have used it since it was last idle */
    private record Lane<O>(Transport transport, O outbox, Set<Long> carriers) {}

    private final Transport first;
    private final int node;
    private final Function<Transport, O> newOutbox;
    private final Predicate<O> isIdle;
    private final List<Lane<O>> lanes = new ArrayList<>();

    /** @param shared keeps its own connections and those {@linkplain Transport#aside aside} */
    public CarrierLanes(Transport shared, int node, Function<Transport, O> newOutbox, Predicate<O> isIdle) {
        first = shared.aside().aside();
        this.node = node;
        this.newOutbox = newOutbox;
        this.isIdle = isIdle;
    }

    public List<O> outboxes() {
        return lanes.stream().map(Lane::outbox).toList();
    }

    /** It stays the same while anything there is unanswered, so no batch can overtake one that was given up. */
    public O outboxFor(long carrier) {
        for (Lane<O> lane : lanes) {
            if (lane.carriers().contains(carrier)) {
                return lane.outbox();
            }
        }
        Lane<O> chosen = freestLane();
        chosen.carriers().add(carrier);
        return chosen.outbox();
    }

    private Lane<O> freestLane() {
        for (Lane<O> lane : lanes) {
            if (isIdle.test(lane.outbox())) {
                lane.carriers().clear();
                return lane;
            }
        }
        if (lanes.size() < MOST_LANES) {
            Transport next = lanes.isEmpty()
                    ? first
                    : lanes.get(lanes.size() - 1).transport().aside();
            lanes.add(new Lane<>(next, newOutbox.apply(next), new HashSet<>()));
            return lanes.get(lanes.size() - 1);
        }
        return lanes.stream()
                .min(Comparator.comparing((Lane<O> lane) -> lane.transport().isSilent(node))
                        .thenComparingInt(lane -> lane.carriers().size()))
                .orElseThrow();
    }
}
