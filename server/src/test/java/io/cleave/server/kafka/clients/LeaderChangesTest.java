package io.cleave.server.kafka.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.junit.jupiter.api.Test;

class LeaderChangesTest {
    private static final int LEADER = 3;
    private static final int NONE = -1;

    private final LeaderChanges changes = new LeaderChanges(10);
    private long nanos;

    @Test
    void aMovedPartitionHasNoLeaderUntilItsRefusalsHaveHadTime() {
        assertThat(leadersOfEpochs(10, 11)).containsExactly(LEADER, NONE);
        nanos += LeaderChanges.TIME_FOR_REFUSALS.toNanos() - 1;
        assertThat(leadersOfEpochs(12, 11)).containsExactly(NONE, NONE);
        nanos++;
        assertThat(leadersOfEpochs(12, 11)).containsExactly(NONE, LEADER);
        nanos += LeaderChanges.TIME_FOR_REFUSALS.toNanos();
        assertThat(leadersOfEpochs(12, 11)).containsExactly(LEADER, LEADER);
    }

    private List<Integer> leadersOfEpochs(int... epochs) {
        List<MetadataResponsePartition> partitions = Arrays.stream(epochs)
                .mapToObj(epoch ->
                        new MetadataResponsePartition().setLeaderId(LEADER).setLeaderEpoch(epoch))
                .toList();
        MetadataResponseData response = new MetadataResponseData();
        response.topics().add(new MetadataResponseTopic().setName("t").setPartitions(partitions));
        changes.withholdNewLeaders(response, nanos);
        return partitions.stream().map(MetadataResponsePartition::leaderId).toList();
    }
}
