package io.cleave.server.kafka.api;

import io.cleave.core.Bugs;
import io.cleave.core.lifecycle.Siblings;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.server.kafka.common.Requester;
import io.cleave.server.kafka.common.TopicDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Finds out about topics for Metadata: from their owners, or from their {@link Siblings} if an owner is away. Thread-safe. */
final class TopicLookups {
    /** It leaves the siblings their time within {@link OwnerlessTopics#PATIENCE}. */
    private static final Duration FAILOVER_WAIT = Duration.ofMillis(3500);

    private final TopicDirectory directory;
    private final Supplier<Table> tables;

    /**
     * Nodes that have outlasted the wait for a failover, and are not waited for again. Clients ask all the time while a topic has no
     * leader, and each wait holds up their other requests.
     */
    private final Set<Integer> away = ConcurrentHashMap.newKeySet();

    TopicLookups(TopicDirectory directory, Supplier<Table> tables) {
        this.directory = directory;
        this.tables = tables;
    }

    /** @param orders each checks or creates a partition 0 */
    CompletableFuture<List<TopicResult>> submit(List<TopicOrder> orders, Requester requester, Executor thread) {
        boolean isHopeless =
                !away.isEmpty() && orders.stream().anyMatch(order -> away.contains(ownerOf(order.partition())));
        long deadlineNanos = System.nanoTime() + (isHopeless ? 0 : FAILOVER_WAIT.toNanos());
        return directory
                .submitThroughFailover(orders, deadlineNanos, requester)
                .thenComposeAsync(results -> fillIn(orders, new ArrayList<>(results), !isHopeless, thread), thread);
    }

    private CompletableFuture<List<TopicResult>> fillIn(
            List<TopicOrder> orders, List<TopicResult> results, boolean hasWaited, Executor thread) {
        Table table = tables.get();
        Map<Integer, Siblings> questions = new LinkedHashMap<>();
        for (int i = 0; i < orders.size(); i++) {
            if (isUnheard(results.get(i))) {
                PartitionRef first = orders.get(i).partition();
                questions.put(i, Siblings.of(first, orders.get(i).action() == TopicAction.CREATE, table));
                if (hasWaited && away.add(ownerOf(first))) {
                    watch(ownerOf(first), first);
                }
            }
        }
        if (questions.isEmpty()) {
            return CompletableFuture.completedFuture(results);
        }
        return directory
                .submitThroughFailover(
                        questions.values().stream()
                                .flatMap(each -> each.questions().stream())
                                .toList(),
                        System.nanoTime())
                .thenApplyAsync(
                        answers -> {
                            int next = 0;
                            for (var asked : questions.entrySet()) {

                                List<TopicResult> own = answers.subList(
                                        next,
                                        next + asked.getValue().questions().size());
                                next += own.size();
                                asked.getValue()
                                        .conclude(own, tables.get())
                                        .ifPresent(topic ->
                                                results.set(asked.getKey(), TopicResult.of(Outcome.OK, topic)));
                            }
                            return results;
                        },
                        thread);
    }

    private void watch(int node, PartitionRef first) {
        var unused = directory
                .submitThroughFailover(
                        List.of(TopicOrder.of(TopicAction.CHECK, first)), System.nanoTime() + FAILOVER_WAIT.toNanos())
                .thenAccept(results -> {
                    if (isUnheard(results.get(0)) && ownerOf(first) == node) {
                        watch(node, first);
                    } else {
                        away.remove(node);
                    }
                })
                .exceptionally(Bugs::report);
    }

    private static boolean isUnheard(TopicResult result) {
        return !result.isDecided() && result.outcome() != Outcome.PENDING;
    }

    private int ownerOf(PartitionRef partition) {
        return tables.get().routeOf(partition.hash()).node();
    }
}
