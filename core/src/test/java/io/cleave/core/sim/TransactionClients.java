package io.cleave.core.sim;

import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupResponse;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.node.state.Broker;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.TopicView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Transactional producers that share some topics and a group, and a committed reader of both. */
final class TransactionClients {
    final Cluster cluster;
    final TransactionHistory history;
    final List<String> topics;
    final String group;

    /** The chance that a transaction has any one participant. */
    double breadth = 1;

    double abortChance;
    long gap = 1;
    boolean isRunning = true;
    int writers;

    private final World world;

    TransactionClients(Cluster cluster, List<String> topics, String group) {
        this.cluster = cluster;
        this.topics = topics;
        this.group = group;
        world = cluster.world;
        history = new TransactionHistory(cluster);
    }

    void startWriter(String id, boolean isOld, boolean isSteady) {
        var unused = new TransactionalWriter(this, id, isOld, isSteady, () -> {});
    }

    void follow() {
        String topic = world.any(topics);
        long known = history.knownStableOffset(topic);
        look(topic, view -> {
            world.require(
                    view.map(TopicView::stable).orElse(0L) >= known,
                    () -> "the stable offset of %s fell below %d".formatted(topic, known));
            view.ifPresent(found -> history.read(topic, found, known, cluster.logs.instant()));
            if (isRunning) {
                fetchOffsets(false, offsets -> world.after(world.between(World.MS, 300 * World.MS), this::follow));
            }
        });
    }

    /** Lets the producers finish, waits until every stable offset has reached its end, and checks everything. */
    void stopAndCheck() {
        isRunning = false;
        cluster.await("the producers have finished", () -> writers == 0, 2 * Cluster.RECOVERY_BOUND);
        Map<String, Set<TransactionHistory.Write>> byTopic = new HashMap<>();
        List<Map<OffsetKey, CommittedOffset>> offsets = new ArrayList<>();
        topics.forEach(topic -> readOnceStable(topic, writes -> byTopic.put(topic, writes)));
        fetchOffsets(true, offsets::add);
        cluster.await(
                "every transaction has ended everywhere",
                () -> byTopic.size() == topics.size() && !offsets.isEmpty(),
                Cluster.RECOVERY_BOUND);
        history.requireWhole(byTopic, offsets.get(0));
    }

    private void readOnceStable(String topic, Consumer<Set<TransactionHistory.Write>> answer) {
        look(topic, view -> {
            if (view.isPresent() && view.get().stable() < view.get().end()) {
                world.after(100 * World.MS, () -> readOnceStable(topic, answer));
            } else {
                answer.accept(view.map(found -> history.read(topic, found, 0, cluster.logs.instant()))
                        .orElse(Set.of()));
            }
        });
    }

    private void look(String topic, Consumer<Optional<TopicView>> answer) {
        new TransactionLink(cluster, 0)
                .<TopicStateResult>insist(
                        TopicNames.hash(topic),
                        (node, attempt, heard) -> node.callNow(broker -> broker.readState(
                                Broker.NO_RING,
                                node.nanos(),
                                List.of(PartitionRef.named(topic)),
                                results -> heard.accept(Optional.of(results.get(0))))),
                        result -> result.outcome() != Outcome.OK && result.outcome() != Outcome.NO_SUCH_TOPIC,
                        result -> answer.accept(Optional.ofNullable(result.view())));
    }

    private void fetchOffsets(boolean requiresStable, Consumer<Map<OffsetKey, CommittedOffset>> answer) {
        new TransactionLink(cluster, 0)
                .<GroupResponse.Fetched>insist(
                        GroupIds.hash(group),
                        (node, attempt, heard) -> node.coordinate(
                                Broker.NO_RING,
                                new GroupRequest.FetchOffsets(group, null, requiresStable),
                                fetched -> heard.accept(Optional.of(fetched))),
                        fetched -> fetched.error() != GroupError.NONE
                                || !fetched.unstable().isEmpty(),
                        fetched -> {
                            history.fetched(fetched.offsets());
                            answer.accept(fetched.offsets());
                        });
    }
}
