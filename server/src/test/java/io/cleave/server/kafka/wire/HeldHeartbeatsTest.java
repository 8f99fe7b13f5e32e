package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.ring.HashRange;
import io.cleave.server.kafka.order.OtherNodes;
import io.cleave.server.kafka.order.Precedence;
import java.util.List;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.junit.jupiter.api.Test;

/** Two heartbeats and a commit were held up together, and arrive one by one. */
class HeldHeartbeatsTest {
    private final Precedence node = new Precedence(OtherNodes.NONE);

    @Test
    void theyVouchForNoCommitAfterItsGroupsReturn() {
        Asker java = new Asker(node, "apache-kafka-java", "one");
        Asker other = new Asker(node, "other", "two");
        node.moved(HashRange.ALL, 1);

        assertThat(List.of(java, other)).noneMatch(HeldHeartbeatsTest::isServedAfterHeartbeats);
    }

    @Test
    void norForAJavaConsumersAfterItsTopicsDeletion() {
        Asker java = new Asker(node, "apache-kafka-java", "one");
        node.deleting(List.of("t")).join();

        assertThat(isServedAfterHeartbeats(java)).isFalse();
    }

    @Test
    void norThroughAGatewayWhichDoesNotSayWhoItsClientIs() {
        Asker gateway = Asker.throughGateway(node, 1, 60);
        node.deleting(List.of("t")).join();
        boolean served = isServedAfterHeartbeats(gateway);

        KnownBug.stillShows("commit-reaches-new-topic", () -> assertThat(served).isFalse());
    }

    @Test
    void norForKafkaPythonsWhichDoesNotWaitForAnswersEither() {
        Asker python = new Asker(node, "kafka-python", "one");
        node.deleting(List.of("t")).join();
        boolean served = isServedAfterHeartbeats(python);

        KnownBug.stillShows(
                "python-heartbeats-reach-new-topic", () -> assertThat(served).isFalse());
    }

    private static boolean isServedAfterHeartbeats(Asker member) {
        var heartbeat = new HeartbeatRequestData().setGroupId("readers").setMemberId("member");
        member.isServed(heartbeat);
        member.isServed(heartbeat);
        return member.isServed(new OffsetCommitRequestData()
                .setGroupId("readers")
                .setMemberId("member")
                .setTopics(List.of(new OffsetCommitRequestTopic()
                        .setName("t")
                        .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(20))))));
    }
}
