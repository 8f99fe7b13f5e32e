package io.cleave.core.rollback;

import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * How many nodes must have compared the store with their marks since it last started: half of those that the table
 * counts on, rounded up. Waiting for all would let one dead machine stop the cluster. For the same reason, if one
 * machine runs most of the nodes, one node on each of most machines will do. A drained node knows as much as any other, so
 * it counts until the table has seen it stop.
 *
 * @param epochBeganAt the first table version of this epoch. Nodes that joined earlier remember only what was given up
 * @param justMoved whether nothing has been committed since a complete backup, so that two stores may have this table. Each
 *     then needs more than half of the nodes, with stopped ones that aren't drained, so only one can find enough
 */
public record WitnessQuorum(long epochBeganAt, boolean justMoved) {
    private static final int NODES_NAMED = 10;

    /**
     * A node that found nothing missing.
     *
     * @param hasMarks false on a new disk. Such a node proves nothing, but there is no point in waiting for it either
     */
    public record Witness(int node, boolean hasMarks) {}

    /** Empty if there are enough, and otherwise what is being waited for. */
    public Optional<String> shortfall(Table table, Collection<Witness> witnesses) {
        Optional<String> lacking = shortfall(table, witnesses, member -> true, justMoved);
        return lacking.isPresent() && justMoved && winsATie(table, witnesses) ? Optional.empty() : lacking;
    }

    /** Of two stores with half of the nodes each, only one can have most of those that aren't drained. */
    private boolean winsATie(Table table, Collection<Witness> witnesses) {
        Predicate<Member> undrained = member -> !member.draining() || table.reliesOnLogOf(member.incarnation());
        return shortfall(table, witnesses, member -> true, false).isEmpty()
                && shortfall(table, witnesses, undrained, true).isEmpty();
    }

    private Optional<String> shortfall(
            Table table, Collection<Witness> witnesses, Predicate<Member> counts, boolean overHalf) {
        Map<Integer, String> expected = expected(table, counts);
        if (expected.isEmpty()) {
            // A node of an epoch that the store has lost would object, so one has to be asked.
            return table.members().isEmpty() || !witnesses.isEmpty()
                    ? Optional.empty()
                    : Optional.of("any of the nodes");
        }
        Set<Integer> silent = new TreeSet<>(expected.keySet());
        witnesses.forEach(witness -> silent.remove(witness.node()));
        Set<Integer> withMarks = witnesses.stream()
                .filter(Witness::hasMarks)
                .map(Witness::node)
                .filter(expected::containsKey)
                .collect(Collectors.toSet());
        int more = Math.max(
                shareOf(expected.size(), overHalf) - (expected.size() - silent.size()),
                shareOf(withMarks.size() + silent.size(), overHalf) - withMarks.size());
        boolean enough = more <= 0;
        if (isLopsided(expected)) {
            boolean mostMachines = 2 * machinesOf(withMarks, expected) > machinesOf(expected.keySet(), expected);
            enough = justMoved ? enough && (mostMachines || silent.isEmpty()) : enough || mostMachines;
        }
        if (enough) {
            return Optional.empty();
        }
        List<Integer> named = silent.stream().limit(NODES_NAMED).toList();
        return Optional.of("%d more of nodes %s%s"
                .formatted(Math.max(1, more), named, silent.size() > named.size() ? " and others" : ""));
    }

    private static int shareOf(int nodes, boolean overHalf) {
        return overHalf && nodes > 0 ? nodes / 2 + 1 : (nodes + 1) / 2;
    }

    /** Whether losing one machine, which a cluster of three or more must survive, could leave under half of the nodes. */
    private static boolean isLopsided(Map<Integer, String> machines) {
        Map<String, Long> nodes =
                machines.values().stream().collect(Collectors.groupingBy(machine -> machine, Collectors.counting()));
        return nodes.size() >= 3 && nodes.values().stream().anyMatch(count -> 2 * count > machines.size());
    }

    private static long machinesOf(Set<Integer> nodes, Map<Integer, String> machines) {
        return nodes.stream().map(machines::get).distinct().count();
    }

    /** The machine of each. */
    private Map<Integer, String> expected(Table table, Predicate<Member> counts) {
        List<Member> ofThisEpoch = table.members().stream()
                .filter(member -> member.incarnation().joinedAt() > epochBeganAt)
                .toList();
        List<Member> wanted = ofThisEpoch.stream().filter(counts).toList();
        List<Member> counted = wanted.stream()
                .filter(member -> !table.isBuried(member.incarnation()) || (justMoved && !member.draining()))
                .toList();
        return (!counted.isEmpty() ? counted : !wanted.isEmpty() ? wanted : ofThisEpoch)
                .stream()
                        .collect(Collectors.toMap(
                                Member::id, member -> member.info().machine()));
    }
}
