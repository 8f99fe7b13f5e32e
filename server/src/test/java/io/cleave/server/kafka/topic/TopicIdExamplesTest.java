package io.cleave.server.kafka.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Examples;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import io.cleave.core.topic.TopicInfo;
import io.cleave.server.kafka.common.TopicIds;
import java.io.IOException;
import java.util.Objects;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.junit.jupiter.api.Test;

/** Clients keep topics' ids, and gateways are upgraded apart from nodes, so these never change. */
class TopicIdExamplesTest {
    @Test
    void anIdIsTheNamesHashAndTheLife() throws IOException {
        TopicId id = new TopicInfo("orders", 0x1122334455667788L, 4).id();
        TopicProduceData passedOn = new TopicProduceData();
        passedOn.unknownTaggedFields().add(TopicIds.tagOf(id));

        assertThat(Objects.requireNonNull(TopicIds.firstPartitionIn(passedOn.unknownTaggedFields()))
                        .topicId())
                .isEqualTo(id);
        assertThat(TopicIds.identified(TopicIds.toUuid(id), 3).hash())
                .isEqualTo(PartitionRef.named("orders", 3).hash());
        Examples examples = new Examples("topic-ids.txt");
        examples.add("id", TopicIds.toUuid(id).toString());
        examples.add("tag", TopicIds.tagOf(id).data());
        examples.check();
    }
}
