package io.cleave.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.node.state.Broker;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Partition;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An owner of two partitions, whose log takes only one append at a time. One of the partitions has a backlog. */
class CrowdedLogTest {
    private static final int BACKLOG = 200;
    private static final ClusterShape SHAPE = narrow();

    private final List<String> answered = new ArrayList<>();
    private final List<Appended> hotResults = new ArrayList<>();
    private String hot = "";
    private String quiet = "";

    @Test
    void aQuietPartitionPassesTheBacklogWhichKeepsItsOrder() {
        Scenario.idle(0, null, SHAPE, s -> {
            sendBacklog(
                    s,
                    broker ->
                            broker.append(Broker.NO_RING, List.of(batch(quiet, 0)), results -> answered.add("quiet")));
            s.await("all are answered", () -> answered.size() == BACKLOG + 1);

            assertThat(answered.indexOf("quiet")).isLessThan(5);
            assertThat(hotResults)
                    .extracting(Appended::offset)
                    .isSorted()
                    .doesNotHaveDuplicates()
                    .startsWith(0L);
        });
    }

    @Test
    void aRequestForBothIsServedInEachOnesOrderAndAnsweredOnce() {
        Scenario.idle(0, null, SHAPE, s -> {
            List<Appended> results = new ArrayList<>();
            sendBacklog(s, broker -> {
                broker.append(Broker.NO_RING, List.of(batch(hot, BACKLOG), batch(quiet, 0)), results::addAll);
                broker.append(Broker.NO_RING, List.of(batch(quiet, 1)), results::addAll);
            });
            s.await("all are answered", () -> results.size() >= 3);
            s.awaitRest();

            assertThat(results).extracting(Appended::offset).containsExactly(1L, (long) BACKLOG, 0L);
        });
    }

    /** A deletion that passed a producer's first batch would let that into the topic's next life. */
    @Test
    void noOtherKindOfRequestPassesTheAppendsOfItsPartition() {
        Scenario.idle(0, null, SHAPE, s -> {
            long end = s.awaitAnswer(answer -> sendBacklog(
                    s,
                    broker -> broker.readState(
                            Broker.NO_RING,
                            s.ownerOf(hot).nanos(),
                            List.of(PartitionRef.named(hot)),
                            results -> answer.accept(
                                    Objects.requireNonNull(results.get(0).view())
                                            .end()))));

            assertThat(end).isEqualTo(BACKLOG);
        });
    }

    @Test
    void whatStillWaitsWhenTheLogIsLostIsRefused() {
        Scenario.idle(0, null, SHAPE, s -> {
            s.wire.cut(sendBacklog(s, broker -> {}).address(), SimulatedNetwork.LOGS);
            s.await("all are answered", () -> answered.size() >= BACKLOG);

            assertThat(hotResults).hasSize(BACKLOG);
            assertThat(hotResults)
                    .filteredOn(result -> result.outcome() == Outcome.NOT_OWNER)
                    .hasSizeGreaterThan(BACKLOG - 5);
        });
    }

    private NodeHost sendBacklog(Scenario s, Consumer<Broker> then) {
        Partition first = s.table().partitions().get(0);
        Partition second = s.table().partitions().stream()
                .filter(other -> other.id() != first.id() && other.owner().equals(first.owner()))
                .findFirst()
                .orElseThrow();
        hot = s.spareTopicIn(first.range());
        quiet = s.spareTopicIn(second.range());
        NodeHost owner = s.ownerOf(hot);
        owner.call(broker -> {
            IntStream.range(0, BACKLOG)
                    .forEach(sequence -> broker.append(Broker.NO_RING, List.of(batch(hot, sequence)), results -> {
                        answered.add("hot");
                        hotResults.addAll(results);
                    }));
            then.accept(broker);
        });
        return owner;
    }

    private static Append batch(String topic, int sequence) {
        return new Batch(0, topic, 7, sequence, 1, 1000).attempt(0);
    }

    private static ClusterShape narrow() {
        ClusterShape plain = ClusterShape.plain();
        NodeSettings limits = new NodeSettings(Duration.ofMillis(1), 15_000, ClusterShape.CHECKPOINT_AGE, 3);
        ClusterShape shape = new ClusterShape(5, 5, 2, 10, 100, Duration.ZERO, limits, plain.patience());
        assertThat(shape.mostBytesUnderWay()).isOne();
        return shape;
    }
}
