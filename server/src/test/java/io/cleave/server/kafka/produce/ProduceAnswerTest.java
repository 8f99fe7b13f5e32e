package io.cleave.server.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.common.Unkeyed;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.NodeEndpoint;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.junit.jupiter.api.Test;

class ProduceAnswerTest {
    private final Random random = new Random(1);

    @Test
    void everyVersionHasTheBytesThatKafkasOwnClassWrites() {
        for (short version : ApiKeys.PRODUCE.allVersions()) {
            for (int round = 0; round < 100; round++) {
                List<TopicProduceData> topics = someTopics();
                ProduceAnswer answer = new ProduceAnswer(partsOf(topics, version));
                ProduceResponseData expected = answerBoth(topics, answer, version >= 10 && round % 4 == 0);
                for (ProduceResponseData response : List.of(answer, expected)) {
                    response.setThrottleTimeMs(round);
                    if (version >= ProduceRequest.FIRST_FLEXIBLE_VERSION && round % 3 == 0) {
                        response.unknownTaggedFields().add(new RawTaggedField(10_001, new byte[round * 2 + 1]));
                    }
                }
                assertThat(MessageUtil.toByteBufferAccessor(answer, version)
                                .buffer()
                                .array())
                        .as("version %d, round %d", version, round)
                        .isEqualTo(MessageUtil.toByteBufferAccessor(expected, version)
                                .buffer()
                                .array());
            }
        }
    }

    private static List<ProduceRequest.Part> partsOf(List<TopicProduceData> topics, short version) {
        ProduceRequestData request = new ProduceRequestData();
        topics.forEach(topic -> request.topicData().add(topic.duplicate()));
        return ProduceRequest.read(MessageUtil.toByteBufferAccessor(request, version), version)
                .parts();
    }

    private List<TopicProduceData> someTopics() {
        List<TopicProduceData> topics = new ArrayList<>();
        for (int left = someCount(); left > 0; left--) {
            TopicProduceData topic =
                    new TopicProduceData().setName(someText()).setTopicId(new Uuid(random.nextLong(), left));
            for (int index = Math.max(1, someCount()); index > 0; index--) {
                topic.partitionData().add(new PartitionProduceData().setIndex(index));
            }
            topics.add(topic);
        }
        return topics;
    }

    private ProduceResponseData answerBoth(List<TopicProduceData> topics, ProduceAnswer answer, boolean hints) {
        ProduceResponseData expected = new ProduceResponseData();
        int place = 0;
        for (TopicProduceData topic : topics) {
            var answers = Unkeyed.produced(expected.responses().size())
                    .setName(topic.name())
                    .setTopicId(topic.topicId());
            expected.responses().add(answers);
            for (PartitionProduceData partition : topic.partitionData()) {
                var result = new PartitionProduceResponse().setIndex(partition.index());
                answers.partitionResponses().add(result);
                if (random.nextInt(4) > 0) {
                    result.setBaseOffset(random.nextLong()).setLogAppendTimeMs(random.nextLong());
                    answer.stored(place, result.baseOffset(), result.logAppendTimeMs());
                } else {
                    result.setBaseOffset(-1)
                            .setErrorCode(Errors.INVALID_RECORD.code())
                            .setErrorMessage(someText());
                    answer.refused(place, new Refusal(Errors.INVALID_RECORD, result.errorMessage()));
                }
                if (hints && place == 0) {
                    NodeEndpoint leader = new NodeEndpoint().setNodeId(2).setHost("there");
                    answer.hintAtLeader(place, leader.duplicate(), 7);
                    result.currentLeader().setLeaderId(2).setLeaderEpoch(7);
                    expected.nodeEndpoints().add(leader);
                }
                place++;
            }
        }
        return expected;
    }

    /** Mostly few, and otherwise about where a length needs a second byte. */
    private int someCount() {
        return random.nextInt(8) > 0 ? random.nextInt(4) : random.nextInt(125, 130);
    }

    private String someText() {
        return (random.nextInt(4) > 0 ? "a" : "é€").repeat(someCount());
    }
}
