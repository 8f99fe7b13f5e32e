package io.cleave.core.sim;

import io.cleave.core.lifecycle.Siblings;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Keeps asking about a topic, now at its partition 0 and now at the others, as Metadata does. In one life of the topic, no count
 * may be lower than one that had been shown before the question was asked.
 */
final class SiblingWatcher {
    private final Cluster cluster;
    private final Client client;
    private final PartitionRef first;
    private final Map<Long, Integer> shownByLife = new HashMap<>();

    SiblingWatcher(Cluster cluster, String topic) {
        this.cluster = cluster;
        client = new Client(cluster);
        first = PartitionRef.named(topic);
    }

    void keepAsking() {
        cluster.world.after(cluster.world.between(World.MS, 150 * World.MS), () -> {
            client.refreshRing();
            Map<Long, Integer> before = Map.copyOf(shownByLife);
            if (cluster.world.chance(0.5)) {
                ask(List.of(TopicOrder.of(TopicAction.CHECK, first)), answers -> {
                    if (answers.get(0).outcome() == Outcome.OK) {
                        show(answers.get(0).found(), before);
                    }
                });
            } else {
                Siblings siblings = Siblings.of(first, false, cluster.store.table());
                ask(
                        siblings.questions(),
                        answers -> siblings.conclude(answers, cluster.store.table())
                                .ifPresent(topic -> show(topic, before)));
            }
            keepAsking();
        });
    }

    private void ask(List<TopicOrder> questions, Consumer<List<TopicResult>> then) {
        Map<TopicOrder, TopicResult> answers = new HashMap<>();
        for (TopicOrder question : questions) {
            client.route(question.partition().hash())
                    .call(broker -> broker.manage(List.of(question), all -> {
                        answers.put(question, all.get(0));
                        if (answers.size() == questions.size()) {
                            then.accept(questions.stream().map(answers::get).toList());
                        }
                    }));
        }
    }

    private void show(TopicInfo topic, Map<Long, Integer> before) {
        int least = before.getOrDefault(topic.life(), 1);
        cluster.world.require(
                topic.partitions() >= least, () -> topic + " had been shown with " + least + " partitions");
        shownByLife.merge(topic.life(), topic.partitions(), Math::max);
    }
}
