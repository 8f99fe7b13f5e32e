package io.cleave.lab.traffic;

import io.cleave.client.CleaveClient;
import io.cleave.core.ring.TopicNames;
import io.cleave.lab.history.Entry;
import io.cleave.lab.history.HistoryWriter;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Topics that get one record and are deleted a second later. They lie where the traffic is, so some are in a range that moves. */
final class ShortLivedTopics {
    private static final int MAX_ALIVE = 20_000;
    private static final Executor A_SECOND_LATER = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

    private final CleaveClient client;
    private final List<TopicPlan.Group> groups;
    private final HistoryWriter history;
    private final Weights byShare;
    private final SplittableRandom random;
    private final String prefix;
    private final AtomicInteger alive = new AtomicInteger();
    private final Queue<String> deleted = new ConcurrentLinkedQueue<>();
    private long nextNumber;

    ShortLivedTopics(CleaveClient client, TopicPlan plan, HistoryWriter history, long seed) {
        this.client = client;
        this.history = history;
        groups = plan.groups();
        byShare =
                new Weights(groups.stream().mapToDouble(TopicPlan.Group::share).toArray());
        random = new SplittableRandom(seed);
        prefix = "short-lived-%d-%d-"
                .formatted(plan.own(0, plan.total()).findFirst().orElse(0), history.life());
    }

    /** For one thread. */
    void startOne() {
        if (alive.get() >= MAX_ALIVE) {
            return;
        }
        alive.incrementAndGet();
        String topic = nameIn(groups.get(byShare.draw(random)));
        var unused = client.append(topic, new byte[Payloads.MIN_BYTES])
                .thenComposeAsync(offset -> client.delete(topic), A_SECOND_LATER)
                .whenComplete((existed, failure) -> {
                    if (failure == null) {
                        deleted.add(topic);
                    }
                    alive.decrementAndGet();
                });
    }

    /** Once the traffic and the faults are over. It notes where each topic ends whose deletion was confirmed. */
    void lookAtDeleted() throws InterruptedException {
        ProgressWait.await(() -> alive.get() == 0, deleted::size, ProgressWait.FOR_ANSWERS);
        client.endOffsets(List.copyOf(deleted))
                .join()
                .forEach((topic, end) -> history.add(new Entry.Deleted(topic, end)));
    }

    private String nameIn(TopicPlan.Group group) {
        while (true) {
            String name = prefix + nextNumber++;
            if (group.holds().test(TopicNames.hash(name))) {
                return name;
            }
        }
    }
}
