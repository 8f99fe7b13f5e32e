package io.cleave.server.kafka.home;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which other nodes a home has lost, by rounds of attempts to connect to them. For one thread at a time. */
final class Reach {
    /** A node that has failed is usually evicted sooner, and then is nobody's loss. */
    static final Duration PATIENCE = Duration.ofSeconds(3);

    /** A pause of this process can fail one round, however long it takes. */
    private static final int FAILED_ROUNDS = 3;

    private record Failures(int rounds, long sinceNanos) {}

    private final Map<Integer, Failures> failures = new HashMap<>();
    private List<Integer> lost = List.of();
    private List<Integer> sample = List.of();

    /**
     * @param connected by node, for all that were tried
     * @param alwaysTried those of them that stand for the whole cluster
     */
    void noteRound(Map<Integer, Boolean> connected, List<Integer> alwaysTried, long nowNanos) {
        sample = alwaysTried;
        failures.keySet().removeIf(node -> connected.getOrDefault(node, true));
        connected.forEach((node, isReached) -> {
            if (!isReached) {
                failures.merge(
                        node,
                        new Failures(1, nowNanos),
                        (earlier, one) -> new Failures(earlier.rounds() + 1, earlier.sinceNanos()));
            }
        });
        lost = failures.entrySet().stream()
                .filter(each -> each.getValue().rounds() >= FAILED_ROUNDS
                        && nowNanos - each.getValue().sinceNanos() >= PATIENCE.toNanos())
                .map(Map.Entry::getKey)
                .toList();
    }

    boolean hasFailed(int node) {
        return failures.containsKey(node);
    }

    List<Integer> lost() {
        return lost;
    }

    /** Whether this node and those that it reaches are no majority. Its table may then be of any age. */
    boolean isCutOff() {
        return 2 * lost.stream().filter(sample::contains).count() > sample.size();
    }
}
