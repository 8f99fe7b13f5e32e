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
    private int tried;

    /** @param connected by node, for all that were tried */
    void noteRound(Map<Integer, Boolean> connected, long nowNanos) {
        tried = connected.size();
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

    List<Integer> lost() {
        return lost;
    }

    /** Whether this node and those that it reaches are no majority. Its table may then be of any age. */
    boolean isCutOff() {
        return 2 * lost.size() > tried;
    }
}
