package io.cleave.core.sim;

import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A loss has left a topic's partition 1 at another moment than its partition 0. The tests forge that by orders. */
class AfterALossTest {
    private static final PartitionRef FIRST = PartitionRef.named("mixed");
    private static final PartitionRef SECOND_BY_NAME = FIRST.sibling(1);

    @Test
    void aPartitionOfAnotherLifeTakesNoAppendUntilItIsReplaced() {
        Scenario.idle(s -> {
            long life = create(s, 2);
            PartitionRef stranger = SECOND_BY_NAME.inLife(life ^ 1);
            long token = order(s, TopicOrder.of(TopicAction.PREPARE_PARTITION, stranger))
                    .token();
            order(s, new TopicOrder(TopicAction.CREATE_PARTITION, stranger, 1, token, TopicSettings.NONE));

            acceptALossWhileOrdersAreLost(s);
            assertThat(append(s, SECOND_BY_NAME)).isEqualTo(Outcome.NOT_OWNER);

            s.loseNothing();
            s.world.runFor(3 * SECOND);
            assertThat(append(s, SECOND_BY_NAME.inLife(life))).isEqualTo(Outcome.OK);
        });
    }

    @Test
    void settingsOfTheLostHistoryExpireNothingAndAreReplaced() {
        Scenario.idle(s -> {
            PartitionRef second = SECOND_BY_NAME.inLife(create(s, 2));
            assertThat(append(s, second)).isEqualTo(Outcome.OK);
            TopicSettings lost = new TopicSettings(7, Map.of(TopicSetting.RETENTION_MS, 3000L));
            order(s, TopicOrder.of(TopicAction.PREPARE_PARTITION, second).with(lost));

            acceptALossWhileOrdersAreLost(s);
            s.world.runFor(20 * SECOND);
            assertThat(startOf(s, second)).isZero();

            s.loseNothing();
            s.world.runFor(3 * SECOND);
            assertThat(order(s, TopicOrder.of(TopicAction.CHECK, second))
                            .settings()
                            .values())
                    .isEmpty();
        });
    }

    @Test
    void partitionsThatAreMadeLaterNeedNoVisit() {
        Scenario.idle(s -> {
            acceptALossWhileOrdersAreLost(s);
            s.loseNothing();
            long life = create(s, 2);
            assertThat(append(s, SECOND_BY_NAME)).isEqualTo(Outcome.OK);

            order(s, TopicOrder.of(TopicAction.DELETE, FIRST.inLife(life)));
            s.world.runFor(SECOND);
            order(s, TopicOrder.of(TopicAction.GROW, FIRST.inLife(create(s, 1)), 2));
            s.world.runFor(SECOND);
            assertThat(append(s, SECOND_BY_NAME)).isEqualTo(Outcome.OK);
        });
    }

    private static long create(Scenario s, int partitions) {
        long life = order(s, TopicOrder.of(TopicAction.CREATE, FIRST, partitions))
                .found()
                .life();
        s.world.runFor(SECOND);
        return life;
    }

    private static void acceptALossWhileOrdersAreLost(Scenario s) {
        s.wire.drop(packet -> packet.message() instanceof Directory.Manage);
        s.ask(new OperatorRequest.AcceptLoss(0, "operator"));
        s.world.runFor(SECOND);
    }

    private static TopicResult order(Scenario s, TopicOrder order) {
        return s.order(ownerOf(s, order.partition()), order);
    }

    private static Outcome append(Scenario s, PartitionRef partition) {
        Append append = new Append(partition, false, Append.NO_PRODUCER, 0, -1, 1, 0, ByteBuffer.allocate(10));
        List<Appended> answers = s.awaitAnswer(
                answer -> ownerOf(s, partition).call(broker -> broker.append(Broker.NO_RING, List.of(append), answer)));
        return answers.get(0).outcome();
    }

    private static long startOf(Scenario s, PartitionRef partition) {
        NodeHost node = ownerOf(s, partition);
        List<TopicStateResult> answers = s.awaitAnswer(answer ->
                node.call(broker -> broker.readState(Broker.NO_RING, node.nanos(), List.of(partition), answer)));
        return Objects.requireNonNull(answers.get(0).view()).deletedBefore();
    }

    private static NodeHost ownerOf(Scenario s, PartitionRef partition) {
        return s.cluster.hostOf(s.table().partitionOf(partition.hash()).owner());
    }
}
