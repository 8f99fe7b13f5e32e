package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.group.ClientsChange;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.node.state.Broker;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.ClientConnection;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.sim.StockConnection.Answer;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Split;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.TopicView;
import io.cleave.core.topic.settings.TopicSetting;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Stock clients' calls, one at a time, to a {@link Scenario}'s topic and group. */
final class StockScript {
    static final String TOPIC = "t";
    static final String GROUP = "readers";
    static final long TOPICS_HASH = TopicNames.hash(TOPIC);
    static final long GROUPS_HASH = GroupIds.hash(GROUP);
    static final OffsetKey KEY = new OffsetKey(TOPIC, 0);
    static final long ONE = 1;
    static final long OTHER = 2;

    final Scenario scenario;

    StockScript(Scenario scenario) {
        this.scenario = scenario;
    }

    /** The topic exists when the script begins. */
    static void play(Consumer<StockScript> script) {
        play(ClusterShape.plain(), script);
    }

    static void play(ClusterShape shape, Consumer<StockScript> script) {
        Scenario.idle(shape, scenario -> {
            StockScript stock = new StockScript(scenario);
            assertThat(stock.create(stock.node(0, OTHER), 1)).isEqualTo(Answer.SERVED);
            script.accept(stock);
        });
    }

    /** Each is younger than all before it. */
    StockConnection node(int node, long client) {
        scenario.world.runFor(10 * MS);
        return StockConnection.to(scenario.cluster, scenario.cluster.nodes.get(node), client);
    }

    StockConnection gateway(int gateway, long client) {
        scenario.world.runFor(10 * MS);
        return StockConnection.toGateway(scenario.cluster, gateway, client);
    }

    int ownerOf(long hash) {
        return scenario.table().partitionOf(hash).owner().node();
    }

    Answer create(StockConnection over, int partitions) {
        return afterPartitions(scenario.awaitAnswer(answer -> over.create(TOPIC, partitions, answer)));
    }

    Answer grow(StockConnection over) {
        return afterPartitions(scenario.awaitAnswer(answer -> over.grow(TOPIC, 2, answer)));
    }

    private Answer afterPartitions(Answer answer) {
        scenario.world.runFor(World.SECOND);
        return answer;
    }

    Answer delete(StockConnection over) {
        return scenario.awaitAnswer(answer -> over.delete(TOPIC, answer));
    }

    Answer edit(StockConnection over, long days) {
        return scenario.awaitAnswer(answer -> over.edit(TOPIC, TopicSetting.RETENTION_MS, days * 86_400_000, answer));
    }

    Answer trimAll(StockConnection over) {
        return trim(over, 0, RecordDeletion.END);
    }

    Answer trim(StockConnection over, int partition, long before) {
        return scenario.awaitAnswer(answer -> over.trim(PartitionRef.named(TOPIC, partition), before, answer));
    }

    Answer commit(StockConnection over, long offset) {
        return commit(over, GroupRequest.Sender.NO_MEMBER, offset);
    }

    Answer commit(StockConnection over, GroupRequest.Sender sender, long offset) {
        return scenario.awaitAnswer(answer -> over.commit(GROUP, sender, KEY, offset, answer));
    }

    /** Sends them all at once to their groups' owners, over a new connection of a new client. None may be late. */
    <R> List<R> changeAll(List<? extends GroupRequest<R>> requests, List<OffsetKey> missing) {
        List<R> answers = new ArrayList<>();
        long client = scenario.world.random.nextLong();
        for (GroupRequest<R> request : requests) {
            NodeHost owner = scenario.cluster.nodes.get(ownerOf(GroupIds.hash(request.groupId())));
            var connection = new ClientConnection(client, client, owner.nanos(), ClientConnection.Route.DIRECT);
            owner.change(
                    Broker.NO_RING,
                    new ClientsChange<>(request, Attempt.arrivingAt(owner.nanos(), connection), Map.of(), missing),
                    answer -> answers.add(answer.orElseThrow()));
        }
        scenario.await("every change is answered", () -> answers.size() == requests.size());
        return answers;
    }

    /** Somebody else does both. */
    void deleteAndCreateAgain() {
        assertThat(List.of(delete(node(0, OTHER)), create(node(0, OTHER), 1))).containsOnly(Answer.SERVED);
    }

    void append(int partition) {
        PartitionRef ref = PartitionRef.named(TOPIC, partition);
        var batch = new Append(ref, false, Append.NO_PRODUCER, 0, -1, 1, 0, ByteBuffer.allocate(1));
        NodeHost owner = scenario.cluster.nodes.get(ownerOf(ref.hash()));
        Outcome outcome = scenario.awaitAnswer(answer -> owner.call(broker -> broker.append(
                Broker.NO_RING,
                List.of(batch),
                results -> answer.accept(results.get(0).outcome()))));
        assertThat(outcome).isEqualTo(Outcome.OK);
    }

    long startOf(int partition) {
        PartitionRef ref = PartitionRef.named(TOPIC, partition);
        NodeHost owner = scenario.cluster.nodes.get(ownerOf(ref.hash()));
        TopicView view = scenario.awaitAnswer(answer -> owner.call(broker -> broker.readState(
                Broker.NO_RING,
                owner.nanos(),
                List.of(ref),
                results -> answer.accept(Objects.requireNonNull(results.get(0).view())))));
        return view.start(scenario.cluster.fakeLogs().unexpired()).join();
    }

    void startMove(long hash, int node) {
        var terms = new Split.Terms(0, false, -1, "operator", "");
        var move = new OperatorRequest.Move(scenario.table().partitionOf(hash).id(), List.of(node), terms, false);
        assertThat(scenario.ask(move)).isInstanceOf(OperatorAnswer.OfSplit.class);
    }

    void move(long hash, int node) {
        startMove(hash, node);
        scenario.awaitRest();
        assertThat(ownerOf(hash)).isEqualTo(node);
    }

    /** The node comes back. */
    void failOver(long hash) {
        Incarnation owner = scenario.table().partitionOf(hash).owner();
        NodeHost host = scenario.cluster.hostOf(owner);
        host.crash();
        scenario.await(
                "the range has an heir",
                () -> !scenario.table().partitionOf(hash).owner().equals(owner));
        host.start();
        scenario.awaitRest();
    }

    void restartOneByOne() {
        for (NodeHost host : scenario.cluster.nodes) {
            long before = scenario.table().version();
            host.crash();
            host.start();
            scenario.await(
                    "the node has joined again",
                    () -> scenario.table().members().stream()
                            .anyMatch(member -> member.incarnation().joinedAt() > before));
            scenario.awaitRest();
        }
    }

    void restartEverything() {
        long before = scenario.table().version();
        scenario.cluster.restartEverything();
        scenario.await(
                "every partition has an heir",
                () -> scenario.table().partitions().stream()
                        .allMatch(partition -> partition.owner().joinedAt() > before));
        scenario.awaitRest();
    }
}
