package io.cleave.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The members of a large group all ask for the same metadata at once, and share the work. */
@Timeout(120)
class EqualRequestsIT {
    private static final int MEMBERS = 20;
    private static final List<String> TOPICS =
            IntStream.range(0, 2000).mapToObj(i -> "orders." + i).toList();

    @Test
    void eachAnswerHasTheTopicsThatExistedBeforeItsRequest(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws IOException {
        try (LocalCluster cluster =
                        LocalCluster.start(folder, ClusterSpec.ofNodes(3).withStoreMembers(1));
                RawClient creator = new RawClient(cluster.kafkaAddresses().get(1))) {
            create(creator, TOPICS.subList(MEMBERS, TOPICS.size()));
            byte[] question = RawClient.frame(about(TOPICS).setAllowAutoTopicCreation(false));
            List<RawClient> members = new ArrayList<>();
            for (int member = 0; member < MEMBERS; member++) {
                create(creator, List.of(TOPICS.get(member)));
                members.add(new RawClient(cluster.kafkaAddresses().get(0)));
                for (int copy = 0; copy < 3; copy++) {
                    members.get(member).send(question);
                }
            }

            for (int member = 0; member < MEMBERS; member++) {
                try (RawClient client = members.get(member)) {
                    for (int copy = 0; copy < 3; copy++) {
                        List<String> missing = missingFrom(client.receive(new MetadataResponseData()), TOPICS);
                        assertThat(missing).isSubsetOf(TOPICS.subList(member + 1, MEMBERS));
                    }
                }
            }
        }
    }

    private static void create(RawClient creator, List<String> topics) throws IOException {
        for (List<String> left = topics; !left.isEmpty(); ) {
            left = missingFrom(creator.call(about(left), new MetadataResponseData()), left);
        }
    }

    private static List<String> missingFrom(MetadataResponseData answer, List<String> topics) {
        return topics.stream()
                .filter(topic -> answer.topics().find(topic).partitions().isEmpty())
                .toList();
    }

    private static MetadataRequestData about(List<String> topics) {
        return new MetadataRequestData()
                .setTopics(topics.stream()
                        .map(topic -> new MetadataRequestData.MetadataRequestTopic().setName(topic))
                        .toList());
    }
}
