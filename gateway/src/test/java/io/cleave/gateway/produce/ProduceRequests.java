package io.cleave.gateway.produce;

import io.cleave.server.kafka.produce.ProduceRequest;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.MessageUtil;

final class ProduceRequests {
    private static final short BY_NAME = 12;

    private ProduceRequests() {}

    /** As a gateway has it once it is parsed. */
    static ProduceRequest of(TopicProduceData topic) {
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
        request.topicData().add(topic);
        return ProduceRequest.read(MessageUtil.toByteBufferAccessor(request, BY_NAME), BY_NAME);
    }
}
