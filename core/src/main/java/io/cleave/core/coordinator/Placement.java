package io.cleave.core.coordinator;

import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses nodes for one decision, counting what they carry, what is on its way to them and what it has just given. */
final class Placement {
    private final Liveness liveness;
    private final List<Member> fit;
    private final Map<Incarnation, Double> weights = new HashMap<>();

    Placement(Holdings holdings, Liveness liveness, Loads loads) {
        this.liveness = liveness;
        fit = holdings.table().members().stream()
                .filter(member -> liveness.isFit(member.incarnation()))
                .toList();
        for (Member member : fit) {
            holdings.ownedBy(member.incarnation()).forEach(partition -> give(member, loads.weightOf(partition)));
        }
        for (Split split : holdings.openSplits()) {
            if (split.phase() == Phase.INTENT) {
                split.moving()
                        .forEach(child -> weights.merge(
                                child.destination(), Loads.weight(child.load(), child.topics()), Double::sum));
            }
        }
    }

    double weightOf(Member member) {
        return weights.getOrDefault(member.incarnation(), 0.0);
    }

    void give(Member member, double weight) {
        weights.merge(member.incarnation(), weight, Double::sum);
    }

    /** Fit nodes, the least loaded first. Retiring ones are offered only if there are no others. */
    List<Member> lightestFirst() {
        boolean allRetiring = fit.stream().allMatch(liveness::isRetiring);
        return fit.stream()
                .filter(member -> allRetiring || !liveness.isRetiring(member))
                .sorted(Comparator.comparingDouble(this::weightOf))
                .toList();
    }

    /**
     * The same nodes, for an heir. It has a backlog to work off with whatever cores its machine has to spare, so its
     * neighbours' load counts as much as its own.
     */
    List<Member> roomiestFirst() {
        Map<String, Double> meanByMachine = fit.stream()
                .collect(Collectors.groupingBy(
                        member -> member.info().machine(), Collectors.averagingDouble(this::weightOf)));
        return lightestFirst().stream()
                .sorted(Comparator.comparingDouble(member -> weightOf(member)
                        + meanByMachine.getOrDefault(member.info().machine(), 0.0)))
                .toList();
    }

    /**
     * Where a child should go. A machine that has none of its siblings is worth up to half the child's own weight,
     * since nodes on one machine share its disks and its network.
     */
    Optional<Member> destination(Member source, List<Member> siblings, double weight) {
        Set<String> taken = Stream.concat(Stream.of(source), siblings.stream())
                .map(member -> member.info().machine())
                .collect(Collectors.toSet());
        Optional<Member> chosen = fit.stream()
                .filter(member -> !liveness.isRetiring(member) && member.id() != source.id())
                .min(Comparator.comparingDouble(member ->
                        weightOf(member) + (taken.contains(member.info().machine()) ? weight / 2 : 0)));
        chosen.ifPresent(member -> give(member, weight));
        return chosen;
    }
}
