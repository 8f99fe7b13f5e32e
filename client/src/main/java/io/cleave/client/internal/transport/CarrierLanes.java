package io.cleave.client.internal.transport;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/**
 * The connections for carriers' batches. A carrier holds its answer while a member is out of reach, and a connection is answered
 * in order. So each carrier's partition has one to itself while it has work, as long as there are enough.
 *
 * @param <O> the outbox of one connection
 */
public final class CarrierLanes<O> {
    private static final int MOST_CARRIERS = 1 << 16;
    private static final int MOST_LANES_TO_A_NODE = 32;

    /** @param users the hashes of those that have used it since it was last idle */
    private record Lane<O>(Transport transport, O outbox, Set<Long> users) {}

    private final Transport usual;
    private final BiFunction<Transport, Integer, O> newOutbox;
    private final Predicate<O> isIdle;
    private final Set<Long> carriers = new HashSet<>();
    private final Map<Integer, List<Lane<O>>> byNode = new HashMap<>();

    /** It leaves {@code usual} and the set of connections aside from that to others. */
    public CarrierLanes(Transport usual, BiFunction<Transport, Integer, O> newOutbox, Predicate<O> isIdle) {
        this.usual = usual;
        this.newOutbox = newOutbox;
        this.isIdle = isIdle;
    }

    /** An owner has pointed out the partition with this hash. */
    public void noteCarrier(long hash) {
        if (carriers.size() == MOST_CARRIERS) {
            carriers.clear();
        }
        carriers.add(hash);
    }

    public boolean isCarrier(long hash) {
        return !carriers.isEmpty() && carriers.contains(hash);
    }

    public List<O> outboxesTo(int node) {
        List<Lane<O>> lanes = byNode.get(node);
        return lanes == null ? List.of() : lanes.stream().map(Lane::outbox).toList();
    }

    /** It stays the same while anything there is unanswered, so no batch can overtake one that was given up. */
    public O outboxFor(long hash, int node) {
        List<Lane<O>> lanes = byNode.computeIfAbsent(node, first -> new ArrayList<>());
        for (Lane<O> lane : lanes) {
            if (lane.users().contains(hash)) {
                return lane.outbox();
            }
        }
        Lane<O> chosen = freest(lanes, node);
        chosen.users().add(hash);
        return chosen.outbox();
    }

    private Lane<O> freest(List<Lane<O>> lanes, int node) {
        for (Lane<O> lane : lanes) {
            if (isIdle.test(lane.outbox())) {
                lane.users().clear();
                return lane;
            }
        }
        if (lanes.size() < MOST_LANES_TO_A_NODE) {
            Transport next = (lanes.isEmpty()
                            ? usual.aside()
                            : lanes.get(lanes.size() - 1).transport())
                    .aside();
            lanes.add(new Lane<>(next, newOutbox.apply(next, node), new HashSet<>()));
            return lanes.get(lanes.size() - 1);
        }
        return lanes.stream()
                .min(Comparator.comparing((Lane<O> lane) -> lane.transport().isSilent(node))
                        .thenComparingInt(lane -> lane.users().size()))
                .orElseThrow();
    }
}
