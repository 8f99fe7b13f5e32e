package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.Test;

/** A response may be out of all proportion to its request. */
class HugeResponseTest {
    private static final short VERSION = 4;
    private static final String LONG_NAME = "x".repeat(32_000);

    private final LoneNode node = new LoneNode();

    @Test
    void aFetchIsToldOfARefusedNameOnceHoweverOftenItRepeatsThePartition() {
        int requestBytes = send(new FetchRequestData()
                .setTopics(List.of(new FetchTopic()
                        .setTopic(LONG_NAME)
                        .setPartitions(Collections.nCopies(1000, new FetchPartition())))));

        ByteBuf response = node.channel.readOutbound();
        assertThat(response.readableBytes()).isLessThan(2 * requestBytes);
        response.release();
    }

    @Test
    void aResponseBeyondTheBoundClosesItsConnectionInsteadOfBeingAllocated() {
        send(new FetchRequestData()
                .setMinBytes(1)
                .setMaxWaitMs(10_000)
                .setTopics(List.of(new FetchTopic().setTopic("t").setPartitions(List.of(new FetchPartition())))));

        node.started
                .get(0)
                .answer(new FetchResponseData()
                        .setResponses(Collections.nCopies(5000, new FetchableTopicResponse().setTopic(LONG_NAME))));
        node.pass(Duration.ZERO);

        assertThat(node.channel.isOpen()).isFalse();
        assertThat(node.channel.outboundMessages()).isEmpty();
    }

    private int send(FetchRequestData request) {
        var header = new RequestHeaderData().setRequestApiKey(ApiKeys.FETCH.id).setRequestApiVersion(VERSION);
        ByteBuffer body = RequestUtils.serialize(header, ApiKeys.FETCH.requestHeaderVersion(VERSION), request, VERSION);
        int bytes = body.remaining();
        node.channel.writeInbound(Unpooled.buffer().writeInt(bytes).writeBytes(body));
        node.pass(Duration.ZERO);
        return bytes;
    }
}
