package io.cleave.core.sim;

import static io.cleave.core.sim.StockScript.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.node.state.Broker;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.ordering.Asker;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.Change;
import io.cleave.core.ordering.ClientConnection;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicStateResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Small requests about a topic with many producers. The simulated log checks that its writer piles up little. */
class LogPressureTest {
    private static final PartitionRef PARTITION = PartitionRef.named(TOPIC);
    private static final int PRODUCERS = 9000;
    private static final int DELETIONS = 400;

    @Test
    void changesThatWriteTheWholeTopicWaitForTheLogInTheirOrder() {
        Scenario.idle(0, null, ClusterShape.plain().foundedAt(FormatLevel.FOURTH), s -> {
            NodeHost owner = crowd(s);
            List<TopicStateResult> results = new ArrayList<>();
            List<Appended> later = s.awaitAnswer(answer -> owner.call(broker -> {
                broker.deleteRecords(Broker.NO_RING, deletions(owner, RecordDeletion.END, 0), results::addAll);
                broker.append(Broker.NO_RING, List.of(firstBatchOf(PRODUCERS)), answer);
            }));

            assertThat(later.get(0).offset()).isEqualTo(PRODUCERS);
            assertThat(results).hasSize(DELETIONS).allSatisfy(result -> {
                assertThat(Objects.requireNonNull(result.view()).deletedBefore())
                        .isEqualTo(PRODUCERS);
                assertThat(result.loggedBytes()).isGreaterThan(100_000);
            });
        });
    }

    @Test
    void whatWaitsForALogThatIsLostIsRefusedAsNotDone() {
        Scenario.idle(0, null, ClusterShape.plain().foundedAt(FormatLevel.FOURTH), s -> {
            NodeHost owner = crowd(s);
            s.wire.cut(owner.address(), SimulatedNetwork.LOGS);

            assertThat(delete(s, 0, 0))
                    .extracting(TopicStateResult::outcome)
                    .startsWith(Outcome.UNKNOWN)
                    .endsWith(Outcome.NOT_OWNER);
        });
    }

    @Test
    void notesAndChangesLeaveTheProducersOutAndAnHeirHasBoth() {
        StockScript.play(
                ClusterShape.plain().withLimits(NodeSettings.of(Duration.ofMillis(1), Duration.ofHours(1))), stock -> {
                    Scenario s = stock.scenario;
                    crowd(s);
                    StockConnection held = stock.gateway(1, StockScript.ONE);

                    assertThat(delete(s, 1, 1))
                            .allSatisfy(
                                    result -> assertThat(result.loggedBytes()).isBetween(1, 2000));
                    assertThat(delete(s, 0, 0))
                            .allSatisfy(
                                    result -> assertThat(result.loggedBytes()).isBetween(1, 100));
                    var asker = new Asker(Change.Kind.CREATION, attemptAt(s.ownerOf(TOPIC)));
                    assertThat(s.order(
                                            s.ownerOf(TOPIC),
                                            TopicOrder.of(TopicAction.CREATE, PARTITION)
                                                    .wantingTicket()
                                                    .askedBy(asker))
                                    .loggedBytes())
                            .isBetween(1, 100);
                    assertThat(stock.trim(stock.gateway(1, StockScript.ONE), 0, 0))
                            .isEqualTo(StockConnection.Answer.SERVED);
                    stock.failOver(PARTITION.hash());

                    assertThat(stock.trimAll(held)).isEqualTo(StockConnection.Answer.REFUSED);
                    assertThat(Objects.requireNonNull(delete(s, 0, 0).get(0).view())
                                    .deletedBefore())
                            .isEqualTo(DELETIONS);
                    assertThat(s.appendAll(s.ownerOf(TOPIC), List.of(firstBatchOf(77)))
                                    .get(0)
                                    .offset())
                            .isEqualTo(77);
                });
    }

    private static NodeHost crowd(Scenario s) {
        s.appendAll(
                s.ownerOf(TOPIC),
                IntStream.range(0, PRODUCERS)
                        .mapToObj(LogPressureTest::firstBatchOf)
                        .toList());
        return s.ownerOf(TOPIC);
    }

    private static Append firstBatchOf(int producer) {
        return new Batch(0, TOPIC, producer, 0, 1, 0).attempt(0);
    }

    private static List<TopicStateResult> delete(Scenario s, long first, long step) {
        NodeHost owner = s.ownerOf(TOPIC);
        return s.awaitAnswer(answer ->
                owner.call(broker -> broker.deleteRecords(Broker.NO_RING, deletions(owner, first, step), answer)));
    }

    private static List<RecordDeletion> deletions(NodeHost owner, long first, long step) {
        return LongStream.range(0, DELETIONS)
                .mapToObj(i -> new RecordDeletion(PARTITION, first + i * step, false, attemptAt(owner)))
                .toList();
    }

    private static Attempt attemptAt(NodeHost owner) {
        return Attempt.arrivingAt(
                owner.nanos(),
                new ClientConnection(StockScript.OTHER, 9, owner.nanos(), ClientConnection.Route.DIRECT));
    }
}
