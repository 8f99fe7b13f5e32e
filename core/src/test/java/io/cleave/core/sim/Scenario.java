package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.coordinator.request.Cut;
import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Handover;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Child;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicStateResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A script's handle on a plain cluster in fair weather. All of the simulator's checks run underneath it. */
final class Scenario {
    private static final int SEEDS = 5;
    private static final int TOPICS_PER_SECOND = 10;

    final Cluster cluster;
    final World world;
    final SimulatedNetwork wire;
    private final Client client;
    private final Map<String, Long> lives = new HashMap<>();
    private long splitId = -1;

    private Scenario(long seed, @Nullable Consumer<String> trace, ClusterShape shape) {
        world = new World(seed, trace);
        cluster = new Cluster(world, shape);
        wire = cluster.wire;
        client = new Client(cluster);
        await("the ring is dealt out", cluster::isAtRest);
        cluster.traffic.touchAll();
        await("every topic is written", cluster.traffic::isDrained);
    }

    /** Plays the script under writes and reads. Afterwards everything must finish and read back, twice. */
    static void busy(Consumer<Scenario> script) {
        idle(scenario -> {
            scenario.cluster.traffic.start(10 * MS, 3);
            script.accept(scenario);
        });
    }

    /** As {@link #busy}, but with no requests other than the script's. */
    static void idle(Consumer<Scenario> script) {
        idle(ClusterShape.plain(), script);
    }

    static void idle(ClusterShape shape, Consumer<Scenario> script) {
        for (long seed = 0; seed < SEEDS; seed++) {
            idle(seed, null, shape, script);
        }
    }

    static void idle(long seed, @Nullable Consumer<String> trace, ClusterShape shape, Consumer<Scenario> script) {
        Scenario scenario = new Scenario(seed, trace, shape);
        script.accept(scenario);
        scenario.cluster.heal();
        scenario.cluster.settleAndReadBack();
        scenario.cluster.restartEverything();
        scenario.cluster.settleAndReadBack();
    }

    Table table() {
        return cluster.store.table();
    }

    void await(String what, BooleanSupplier condition) {
        cluster.await(what, condition, Cluster.RECOVERY_BOUND);
    }

    void runTo(ProtocolStep moment) {
        awaitAnswer(answer -> cluster.moments.atNext(moment, answer::accept));
    }

    OperatorAnswer ask(OperatorRequest request) {
        await("somebody leads", () -> cluster.leader().isLeading());
        return awaitAnswer(answer -> cluster.leader().request(request, answer));
    }

    /** Opens a split in two, whose pace takes about a second, and which therefore reads the source's log. The methods below are about the last one opened. */
    void startSplit(long partition, boolean held) {
        start(new OperatorRequest.Divide(partition, new Cut.ByTopics(2), List.of(), terms(held, -1), false));
    }

    /** The same without a pace, so that the destination pulls the topics from the source. */
    void startPulledSplit(long partition, boolean held) {
        Split.Terms unpaced = new Split.Terms(0, held, -1, "operator", "");
        start(new OperatorRequest.Divide(partition, new Cut.ByTopics(2), List.of(), unpaced, false));
    }

    /** In whichever way goes through that step. */
    void startSplitThatReaches(ProtocolStep step) {
        if (step == ProtocolStep.CHUNK_SENT || step == ProtocolStep.LAST_CHUNK_SENT) {
            startPulledSplit(0, false);
        } else {
            startSplit(0, false);
        }
    }

    void startMerge(long partition, long neighbour) {
        start(new OperatorRequest.Move(partition, List.of(), terms(false, neighbour), false));
    }

    Split split() {
        return table().split(splitId).orElseThrow();
    }

    void awaitPhase(Phase phase) {
        await("the split is " + phase, () -> split().phase() == phase);
    }

    Child child() {
        return split().moving().get(0);
    }

    NodeHost source() {
        return cluster.hostOf(split().source());
    }

    NodeHost destination() {
        return cluster.hostOf(child().destination());
    }

    /** A topic that the traffic writes to, and that the split moves. */
    String movingTopic() {
        return firstIn(child().range(), cluster.traffic.topics().stream());
    }

    /** A topic that the traffic leaves alone. */
    String spareTopicIn(HashRange range) {
        return firstIn(range, Stream.iterate(0, i -> i + 1).map(i -> "spare/" + i));
    }

    Partition partitionOf(String topic) {
        return table().partitionOf(TopicNames.hash(topic));
    }

    NodeHost ownerOf(String topic) {
        return cluster.hostOf(partitionOf(topic).owner());
    }

    /** One attempt, whose answer is put in the list when it comes. */
    List<Outcome> send(NodeHost node, String topic, long ringVersion) {
        List<Outcome> answer = new ArrayList<>();
        Batch batch = cluster.history.newUnnumberedBatch(topic);
        client.append(node, ringVersion, List.of(batch), (sent, outcome) -> answer.add(outcome));
        return answer;
    }

    Outcome append(NodeHost node, String topic, long ringVersion) {
        List<Outcome> answer = send(node, topic, ringVersion);
        await(node + " answers", () -> !answer.isEmpty());
        return answer.get(0);
    }

    Outcome append(NodeHost node, String topic) {
        return append(node, topic, Broker.NO_RING);
    }

    /** In one request, of which the history knows nothing. */
    List<Appended> appendAll(NodeHost node, List<Append> batches) {
        return awaitAnswer(answer -> node.call(broker -> broker.append(Broker.NO_RING, batches, answer)));
    }

    void look(NodeHost node, String topic, Consumer<TopicStateResult> answer) {
        client.look(node, topic, answer);
    }

    Outcome manage(NodeHost node, TopicAction action, String topic) {
        return order(node, TopicOrder.of(action, PartitionRef.named(topic))).outcome();
    }

    TopicResult order(NodeHost node, TopicOrder order) {
        TopicResult result = awaitAnswer(answer ->
                node.call(broker -> broker.manage(List.of(order), results -> answer.accept(results.get(0)))));
        if (result.topic() != null) {
            lives.put(result.topic().name(), result.topic().life());
        }
        return result;
    }

    List<Outcome> manageAll(NodeHost node, TopicAction action, List<String> topics) {
        return awaitAnswer(answer -> node.call(broker -> manageAll(broker, action, topics, answer)));
    }

    static void manageAll(Broker broker, TopicAction action, List<String> topics, Consumer<List<Outcome>> answer) {
        broker.manage(
                topics.stream()
                        .map(topic -> TopicOrder.of(action, PartitionRef.named(topic)))
                        .toList(),
                results ->
                        answer.accept(results.stream().map(TopicResult::outcome).toList()));
    }

    /** If the script has created the topic, this takes one step, and so falls at the moment that the script has reached. */
    Outcome delete(NodeHost node, String topic) {
        Outcome found = lives.containsKey(topic) ? Outcome.OK : manage(node, TopicAction.CHECK, topic);
        if (found != Outcome.OK) {
            return found;
        }
        PartitionRef first = PartitionRef.named(topic).inLife(lives.getOrDefault(topic, TopicId.NO_LIFE));
        Outcome outcome = order(node, TopicOrder.of(TopicAction.DELETE, first)).outcome();
        if (outcome == Outcome.OK) {
            lives.remove(topic);
        }
        return outcome;
    }

    void loseSealRequests() {
        wire.drop(packet -> packet.message() instanceof Handover.Pull pull && pull.seal());
    }

    /** The node that adopts is evicted a timeout later, unless the script gets there first. */
    void loseAdoptionReports() {
        wire.drop(packet -> packet.message() instanceof Control.Heartbeat beat
                && !beat.adoptions().isEmpty());
    }

    void loseNothing() {
        wire.drop(packet -> false);
    }

    void awaitRest() {
        await("splits and failovers end", cluster::isAtRest);
        world.runFor(SECOND / 10);
    }

    void start(OperatorRequest request) {
        splitId = ((OperatorAnswer.OfSplit) ask(request)).split().id();
    }

    private static Split.Terms terms(boolean held, long mergeWith) {
        return new Split.Terms(TOPICS_PER_SECOND, held, mergeWith, "operator", "");
    }

    private static String firstIn(HashRange range, Stream<String> topics) {
        return topics.filter(topic -> range.contains(TopicNames.hash(topic)))
                .findFirst()
                .orElseThrow();
    }

    <T> T awaitAnswer(Consumer<Consumer<T>> question) {
        List<T> answers = new ArrayList<>();
        question.accept(answers::add);
        await("the script's next step", () -> !answers.isEmpty());
        return answers.get(0);
    }
}
