package io.cleave.server.kafka.home;

import com.google.common.hash.Hashing;
import io.cleave.core.table.Member;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Finds out whether a home can still serve its clients. One check must have ended before the next begins. */
final class ReachWatcher {
    /** Bounds the connections that a large cluster's homes make to each other. */
    private static final int NODES_WATCHED = 8;

    /** @param better a node that reaches one which this node doesn't */
    record Fitness(boolean isCutOff, Optional<Member> better) {
        static final Fitness FIT = new Fitness(false, Optional.empty());

        boolean isFit() {
            return equals(FIT);
        }
    }

    private final int self;
    private final LongSupplier nanos;
    private final Function<Member, CompletableFuture<Boolean>> connects;
    private final BiFunction<Member, Integer, CompletableFuture<Boolean>> routesTo;
    private final Reach reach = new Reach();
    private int fruitlessQuestions;
    private int nextInTurn;

    /** @param routesTo asks a node whether it would pass requests on to the node with that id */
    ReachWatcher(
            int self,
            LongSupplier nanos,
            Function<Member, CompletableFuture<Boolean>> connects,
            BiFunction<Member, Integer, CompletableFuture<Boolean>> routesTo) {
        this.self = self;
        this.nanos = nanos;
        this.connects = connects;
        this.routesTo = routesTo;
    }

    CompletableFuture<Fitness> check(Collection<Member> members) {
        List<Member> all = members.stream()
                .filter(member -> member.live() && member.id() != self)
                .sorted(Comparator.comparingLong(
                        member -> Hashing.murmur3_128(self).hashInt(member.id()).asLong()))
                .toList();
        Set<Member> watched = choose(all);
        Map<Integer, Boolean> connected = new ConcurrentHashMap<>();
        return CompletableFuture.allOf(watched.stream()
                        .map(member -> connects.apply(member).thenAccept(result -> connected.put(member.id(), result)))
                        .toArray(CompletableFuture[]::new))
                .thenCompose(tried -> {
                    reach.noteRound(
                            connected,
                            all.stream().limit(NODES_WATCHED).map(Member::id).toList(),
                            nanos.getAsLong());
                    return judge(watched.stream()
                            .limit(NODES_WATCHED)
                            .filter(member -> connected.getOrDefault(member.id(), false))
                            .toList());
                });
    }

    /** The first few are always tried, and so are a few that have failed. The others take turns. */
    private Set<Member> choose(List<Member> all) {
        Set<Member> chosen = new LinkedHashSet<>();
        all.stream().limit(NODES_WATCHED).forEach(chosen::add);
        List<Member> others = all.subList(chosen.size(), all.size());
        others.stream()
                .filter(node -> reach.hasFailed(node.id()))
                .limit(NODES_WATCHED)
                .forEach(chosen::add);
        for (int i = 0; i < Math.min(NODES_WATCHED, others.size()); i++) {
            nextInTurn = (nextInTurn + 1) % others.size();
            chosen.add(others.get(nextInTurn));
        }
        return chosen;
    }

    /** A node that nobody reaches is no reason to send clients elsewhere. */
    private CompletableFuture<Fitness> judge(List<Member> reached) {
        if (reach.isCutOff() || reach.lost().isEmpty() || reached.isEmpty()) {
            return CompletableFuture.completedFuture(new Fitness(reach.isCutOff(), Optional.empty()));
        }
        Member other = reached.get(Math.floorMod(fruitlessQuestions, reached.size()));
        int lost = reach.lost()
                .get(Math.floorMod(
                        fruitlessQuestions / reached.size(), reach.lost().size()));
        return routesTo.apply(other, lost).thenApply(routes -> {
            fruitlessQuestions += routes ? 0 : 1;
            return routes ? new Fitness(false, Optional.of(other)) : Fitness.FIT;
        });
    }
}
