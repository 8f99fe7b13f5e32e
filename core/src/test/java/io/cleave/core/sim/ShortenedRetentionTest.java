package io.cleave.core.sim;

import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSetting;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An owner that is slow to hear of the cluster's shorter retention confirms a topic's longer one. */
class ShortenedRetentionTest {
    /** A host's live reader takes the topics with even hashes for the traffic's. */
    private static final PartitionRef TOPIC = IntStream.range(0, 100)
            .mapToObj(i -> PartitionRef.named("an-hour-" + i))
            .filter(ref -> ref.hash() % 2 != 0)
            .findFirst()
            .orElseThrow();

    @Test
    void theTopicKeepsItsRecords() {
        Scenario.idle(s -> {
            NodeHost owner = s.ownerOf(TOPIC.topic());
            s.cluster.wire.drop(packet -> packet.to().equals(owner.address()) && packet.message() instanceof Gossip);
            s.cluster.fakeLogs().expiry.start(s.cluster, Duration.ofSeconds(1));
            Append append = new Append(TOPIC, true, Append.NO_PRODUCER, 0, -1, 1, 0, ByteBuffer.allocate(8));
            List<Appended> stored = s.awaitAnswer(
                    answer -> owner.call(broker -> broker.append(Broker.NO_RING, List.of(append), answer)));
            assertThat(stored.get(0).outcome()).isEqualTo(Outcome.OK);
            TopicOrder edit = TopicOrder.toConfigure(
                    TOPIC, new SettingsEdit(Map.of(TopicSetting.RETENTION_MS, 3_600_000L), Set.of()));
            assertThat(s.order(owner, edit.withTicketFrom(s.order(owner, edit))).outcome())
                    .isEqualTo(Outcome.OK);

            s.world.runFor(15 * SECOND);
            s.loseNothing();

            TopicStateResult seen = s.awaitAnswer(answer -> owner.call(broker -> broker.readState(
                    Broker.NO_RING, owner.nanos(), List.of(TOPIC), results -> answer.accept(results.get(0)))));
            long start = Objects.requireNonNull(seen.view())
                    .start(s.cluster.fakeLogs().unexpired())
                    .join();
            KnownBug.stillShows(
                    "shortening-overrides-topic-retention",
                    () -> assertThat(start).isZero());
        });
    }
}
