package io.cleave.server.health;

import io.cleave.core.Bugs;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Member;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Finds the live nodes that this one can't connect to. It tries one node in each round, so its cost doesn't grow with the
 * cluster, and goes on trying those that failed. One thread makes every call and completes every attempt.
 */
final class ReachabilityProbe {
    private static final int FAILURES_IN_A_ROW = 2;

    /** A few are enough to show that something is wrong. */
    private static final int MAX_SUSPECTS = 8;

    private final Address self;
    private final Function<Address, CompletableFuture<Boolean>> connect;
    private final Map<Integer, Integer> failuresByNode = new HashMap<>();
    private final Set<Integer> underWay = new HashSet<>();
    private Collection<Member> seen = List.of();
    private List<Member> others = List.of();
    private long turn;

    ReachabilityProbe(Address self, Function<Address, CompletableFuture<Boolean>> connect) {
        this.self = self;
        this.connect = connect;
        // So that nodes which start together don't all try the same one.
        turn = self.hashCode();
    }

    @SuppressWarnings("ReferenceEquality") // A table keeps the same list until a member changes.
    void probe(Collection<Member> members) {
        if (members != seen) {
            seen = members;
            others = members.stream()
                    .filter(member ->
                            member.live() && !member.info().peer().host().equals(self.host()))
                    .toList();
        }
        failuresByNode.keySet().removeIf(node -> others.stream().noneMatch(member -> member.id() == node));
        if (!failuresByNode.isEmpty()) {
            others.stream()
                    .filter(member -> failuresByNode.containsKey(member.id()))
                    .forEach(this::attempt);
        }
        if (!others.isEmpty() && failuresByNode.size() < MAX_SUSPECTS) {
            attempt(others.get(Math.floorMod(turn++, others.size())));
        }
    }

    List<Integer> unreachableNodes() {
        return failuresByNode.isEmpty()
                ? List.of()
                : failuresByNode.entrySet().stream()
                        .filter(failures -> failures.getValue() >= FAILURES_IN_A_ROW)
                        .map(Map.Entry::getKey)
                        .sorted()
                        .toList();
    }

    private void attempt(Member member) {
        int node = member.id();
        if (underWay.add(node)) {
            var unused = connect.apply(member.info().peer())
                    .thenAccept(answered -> {
                        underWay.remove(node);
                        if (answered) {
                            failuresByNode.remove(node);
                        } else {
                            failuresByNode.merge(node, 1, Integer::sum);
                        }
                    })
                    .exceptionally(Bugs::report);
        }
    }
}
