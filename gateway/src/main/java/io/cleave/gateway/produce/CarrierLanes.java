package io.cleave.gateway.produce;

import io.cleave.client.internal.transport.Transport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The connections to one owner for its carriers. A carrier holds its answer while a member is out of reach, and a connection is
 * answered in order. So each carrier's partition has one to itself while it has work, as long as there are enough.
 */
final class CarrierLanes {
    private static final int MOST_LANES = 32;

    /** @param carriers the hashes of those that have used it since it was last idle */
    private record Lane(Outbox outbox, Set<Long> carriers) {}

    private final Transport first;
    private final int node;
    private final List<Lane> lanes = new ArrayList<>();

    CarrierLanes(Transport first, int node) {
        this.first = first;
        this.node = node;
    }

    /** It stays the same while anything there is unanswered, so no batch can overtake one that was given up. */
    Outbox outboxFor(long carrier) {
        for (Lane lane : lanes) {
            if (lane.carriers().contains(carrier)) {
                return lane.outbox();
            }
        }
        Lane chosen = freestLane();
        chosen.carriers().add(carrier);
        return chosen.outbox();
    }

    private Lane freestLane() {
        for (Lane lane : lanes) {
            if (lane.outbox().isIdle()) {
                lane.carriers().clear();
                return lane;
            }
        }
        if (lanes.size() < MOST_LANES) {
            Transport next = lanes.isEmpty()
                    ? first
                    : lanes.get(lanes.size() - 1).outbox().transport.aside();
            lanes.add(new Lane(new Outbox(next, node, true), new HashSet<>()));
            return lanes.get(lanes.size() - 1);
        }
        return lanes.stream()
                .min(Comparator.comparing((Lane lane) -> lane.outbox().transport.isSilent(node))
                        .thenComparingInt(lane -> lane.carriers().size()))
                .orElseThrow();
    }
}
