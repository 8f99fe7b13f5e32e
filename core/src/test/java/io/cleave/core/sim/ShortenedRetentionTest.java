package io.cleave.core.sim;

import io.cleave.core.node.state.Broker;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import java.nio.ByteBuffer;
import java.util.List;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSetting;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThat;
import static io.cleave.core.sim.World.SECOND;

/** An owner that is slow to hear of the cluster's shorter retention confirms a topic's longer one. */
class ShortenedRetentionTest {
    private static final PartitionRef TOPIC = PartitionRef.named("an-hour");

    @Test
    void theTopicKeepsItsRecords() {
        Scenario.idle(s -> {
            NodeHost owner = s.ownerOf(TOPIC.topic());
            s.cluster.wire.drop(packet -> packet.to().equals(owner.address()) && packet.message() instanceof Gossip);
            s.cluster.fakeLogs().expiry.start(s.cluster, Duration.ofSeconds(1));
            Append append = new Append(TOPIC, true, Append.NO_PRODUCER, 0, -1, 1, 0, ByteBuffer.allocate(8));
List<Appended> stored = s.awaitAnswer(answer -> owner.call(broker -> broker.append(Broker.NO_RING, List.of(append), answer)));
assertThat(stored.get(0).outcome()).isEqualTo(Outcome.OK);
            TopicOrder edit = TopicOrder.toConfigure(TOPIC, new SettingsEdit(Map.of(TopicSetting.RETENTION_MS, 3_600_000L), Set.of()));
            assertThat(s.order(owner, edit.withTicketFrom(s.order(owner, edit))).outcome()).isEqualTo(Outcome.OK);

            s.world.runFor(15 * SECOND);
            s.loseNothing();

            TopicStateResult seen = s.awaitAnswer(answer -> s.look(owner, TOPIC.topic(), answer));
            long start = Objects.requireNonNull(seen.view()).start(s.cluster.fakeLogs().unexpired()).join();
            KnownBug.stillShows("shortening-overrides-topic-retention", () -> assertThat(start).isZero());
            
        });
    }
}
