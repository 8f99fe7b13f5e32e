package io.cleave.client.internal.read;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.client.TopicPartition;
import io.cleave.client.model.ModelCluster;
import io.cleave.client.model.ModelNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** The client repeats changes unseen, so a failure must be true of all attempts. */
class UnconfirmedAttemptsTest {
    private static final String DOUBT = "may have taken effect";

    private final ModelCluster cluster = new ModelCluster();
    private final ModelNetwork network =
            new ModelNetwork(cluster, transport -> new GroupTurns(transport, cluster, Duration.ofSeconds(30)));
    private final GroupOffsets.Operation<Void> commit =
            GroupOffsets.commit("g", Map.of(new TopicPartition("t", 0), 1L));

    @Test
    void aRefusalAfterALostAnswerSaysThatTheCommitMayBeStored() {
        send();
        IntStream.range(0, ModelCluster.NODES).forEach(network::disconnect);
        refuse();

        assertThatThrownBy(() -> commit.result().getNow(null)).hasMessageContainingAll("it has members", DOUBT);
    }

    @Test
    void theRefusalOfTheOnlyAttemptDoesNot() {
        send();
        refuse();

        assertThatThrownBy(() -> commit.result().getNow(null))
                .hasMessageContaining("it has members")
                .hasMessageNotContaining(DOUBT);
    }

    private void send() {
        network.activity(GroupTurns.class).add(commit);
        network.learn(cluster.ring());
    }

    private void refuse() {
        var partition = new OffsetCommitResponsePartition().setErrorCode(Errors.UNKNOWN_MEMBER_ID.code());
        commit.answered(new OffsetCommitResponseData()
                .setTopics(List.of(new OffsetCommitResponseTopic().setPartitions(List.of(partition)))));
    }
}
