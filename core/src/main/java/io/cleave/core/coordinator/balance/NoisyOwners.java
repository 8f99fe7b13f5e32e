package io.cleave.core.coordinator.balance;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.membership.Placement;
import io.cleave.core.coordinator.membership.SlowNodes;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.request.PolicyVerdict;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The part of the policy that takes a hot partition off a machine before that is slow. Hosts mostly take a machine's CPU away over
 * several seconds, and a move costs writers far less while its source is still quick. See journal/hop-less.md.
 */
final class NoisyOwners {
    private static final long LOOK_EVERY_MS = 500;
    private static final long BETWEEN_MOVES_MS = 3000;

    /** Among fewer, every machine has a share in each hot log, and the quietest is little better than the rest. */
    private static final int LEAST_MACHINES = 12;

    private static final int HOT_TIMES_THE_MEAN = 3;
    private static final int HOT_TIMES_THE_LEAST = 2;

    /** By so much the other machine must be quieter, in the measure of {@link SlowNodes#noiseOf}. */
    private static final double MARGIN = 0.3;

    /** The noise may be the partition's own doing, so this wait doubles each time that it must move again soon after. */
    private static final long REST_MS = 8000;

    private static final int MAX_DOUBLINGS = 9;

    private static final Split.Terms TERMS = new Split.Terms(0, false, Split.Terms.NO_NEIGHBOUR, Policy.NAME, "");

    private record Rest(long from, int doublings) {
        long lastsMs() {
            return REST_MS << doublings;
        }
    }

    private final int leastLoad;
    private final TermClock time;
    private final FailureDetector failureDetector;
    private final PartitionLoads loads;
    private final Map<HashRange, Rest> rests = new HashMap<>();
    private long nextLookAt;

    NoisyOwners(int leastLoad, TermClock time, FailureDetector failureDetector, PartitionLoads loads) {
        this.leastLoad = leastLoad;
        this.time = time;
        this.failureDetector = failureDetector;
        this.loads = loads;
    }

    /** At most one move, and none beside another of the policy's changes. */
    List<PolicyVerdict> look(TableIndex index, Predicate<Partition> isResting) {
        if (time.now() < nextLookAt || index.openSplits().stream().anyMatch(Split::isPolicys)) {
            return List.of();
        }
        nextLookAt = time.now() + LOOK_EVERY_MS;
        rests.values().removeIf(rest -> time.since(rest.from()) >= 2 * rest.lastsMs());
        List<Partition> hot = hotPartitions(index);
        return hot.stream()
                .filter(each -> noiseOf(each, index) > 0 && mayMove(each, index, isResting))
                .max(Comparator.comparingDouble(each -> noiseOf(each, index)))
                .filter(noisiest -> hasQuieterPlace(noisiest, hot, index))
                .map(noisiest -> List.of(move(noisiest)))
                .orElse(List.of());
    }

    private List<Partition> hotPartitions(TableIndex index) {
        List<Member> live =
                index.table().members().stream().filter(Member::live).toList();
        if (live.stream().map(node -> node.info().machine()).distinct().count() < LEAST_MACHINES) {
            return List.of();
        }
        double mean = live.stream()
                .mapToDouble(
                        node -> loads.steady().of(node.incarnation(), index).steady())
                .average()
                .orElse(0);
        double least = Math.max((double) HOT_TIMES_THE_LEAST * leastLoad, HOT_TIMES_THE_MEAN * mean);
        return live.stream()
                .filter(node -> loads.steady().of(node.incarnation(), index).largest() >= least)
                .flatMap(node -> index.ownedBy(node.incarnation()).stream())
                .filter(each -> Math.min(loads.steady().of(each), loads.totalOf(each)) >= least)
                .toList();
    }

    private boolean mayMove(Partition partition, TableIndex index, Predicate<Partition> isResting) {
        Rest rest = rests.get(partition.range());
        // A slow machine's partitions are the shedder's, which can also tell when the trouble follows them.
        return !failureDetector.slowNodes.isSlow(partition.owner().node())
                && (rest == null || time.since(rest.from()) >= rest.lastsMs())
                && !isResting.test(partition)
                && index.isFree(partition)
                && failureDetector.isFit(partition.owner())
                && !index.table().policy().isPinned(partition.range());
    }

    private boolean hasQuieterPlace(Partition partition, List<Partition> hot, TableIndex index) {
        Set<String> taken = hot.stream().map(each -> machineOf(each, index)).collect(Collectors.toSet());
        SlowNodes slowNodes = failureDetector.slowNodes;
        Placement placement = new Placement(index, failureDetector, loads);
        double mostWeight = placement.weightOf(index.memberOf(partition.owner())) - loads.totalOf(partition) / 2;
        return placement.lightestFirst().stream()
                .filter(node -> !taken.contains(node.info().machine()) && !failureDetector.isRetiring(node))
                .filter(node -> !placement.isRisky(node) && placement.hasRoom(node, loads.heapBytesOf(partition)))
                .filter(node -> placement.weightOf(node) < mostWeight)
                .anyMatch(node -> slowNodes.likelyNoiseOf(node.info().machine()) + MARGIN <= noiseOf(partition, index));
    }

    private PolicyVerdict move(Partition partition) {
        nextLookAt = time.now() + BETWEEN_MOVES_MS;
        rests.merge(
                partition.range(),
                new Rest(time.now(), 0),
                (was, next) -> new Rest(next.from(), Math.min(MAX_DOUBLINGS, was.doublings() + 1)));
        return new PolicyVerdict(
                "node %d has partition %d with %s, and its machine's waits have grown, so that is moved to a quieter one"
                        .formatted(
                                partition.owner().node(), partition.id(), PolicyVerdict.rate(loads.totalOf(partition))),
                new OperatorRequest.Move(partition.id(), List.of(), TERMS, false));
    }

    private double noiseOf(Partition partition, TableIndex index) {
        return failureDetector.slowNodes.lastingNoiseOf(machineOf(partition, index));
    }

    private static String machineOf(Partition partition, TableIndex index) {
        return index.memberOf(partition.owner()).info().machine();
    }
}
