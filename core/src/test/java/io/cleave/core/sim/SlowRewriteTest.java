package io.cleave.core.sim;

import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.rewrite.RewriteLimits;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.sim.KeyedBatches.Row;
import io.cleave.core.table.Split;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.KeptView;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSetting;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A pass takes so long that its first blocks reach a cut, while the topic itself needs only a log that doesn't age. */
class SlowRewriteTest {
    private static final PartitionRef TOPIC = PartitionRef.named("slow");
    private static final int RECORDS = 12;

    @Test
    void aRoundWaitsForIt() throws IOException {
        Seeds.runAll(1, "mvn -pl core test -Dtest=SlowRewriteTest", (seed, trace) -> {
            ClusterShape shape = ClusterShape.plain();
            RewriteLimits oneBatchAtATime = new RewriteLimits(1, 1, 1, 1 << 20, 2, 1, 1, 100, 1 << 30);
            Scenario.idle(shape.withLimits(shape.limits().withRewrites(oneBatchAtATime)), SlowRewriteTest::play);
        });
    }

    private static void play(Scenario s) {
        FakeLogs logs = s.cluster.fakeLogs();
        logs.expiry.spare(s.partitionOf(TOPIC.topic()).owner().logId());
        logs.expiry.start(s.cluster, Duration.ofSeconds(1));
        KeptRecords records = new KeptRecords(s.world, TOPIC.topic());
        for (int key = 0; key < RECORDS; key++) {
            Row row = records.add(key, false);
            ByteBuffer batch = ByteBuffer.wrap(KeyedBatches.encode(key, List.of(row)));
            Append append = new Append(TOPIC, true, Append.NO_PRODUCER, 0, -1, 1, row.timestamp(), batch);
            s.<List<Appended>>awaitAnswer(
                    answer -> owner(s).call(broker -> broker.append(Broker.NO_RING, List.of(append), answer)));
        }
        s.start(new OperatorRequest.Move(
                s.partitionOf(TOPIC.topic()).id(), List.of(), new Split.Terms(0, false, -1, "operator", ""), false));
        s.awaitRest();

        logs.stalledReads = 1;
        TopicOrder edit = TopicOrder.toConfigure(
                TOPIC,
                new SettingsEdit(Map.of(TopicSetting.CLEANUP_POLICY, 1L, TopicSetting.RETENTION_MS, -1L), Set.of()));
        TopicOrder ticketed = edit.withTicketFrom(s.order(owner(s), edit));
        while (s.order(owner(s), ticketed).outcome() != Outcome.OK) {
            s.world.runFor(SECOND / 10);
        }
        s.world.runFor(200 * SECOND);
        logs.stalledReads = 0;

        List<TopicStateResult> seen = s.awaitAnswer(answer ->
                owner(s).call(broker -> broker.readState(Broker.NO_RING, owner(s).nanos(), List.of(TOPIC), answer)));
        KeptView view = (KeptView) Objects.requireNonNull(seen.get(0).view());
        assertThat(view.archive().cleaned().to()).isEqualTo(RECORDS);
        assertThat(records.check(view, logs.unreleased(), s.world.now())).hasSize(RECORDS);
    }

    private static NodeHost owner(Scenario s) {
        return s.ownerOf(TOPIC.topic());
    }
}
