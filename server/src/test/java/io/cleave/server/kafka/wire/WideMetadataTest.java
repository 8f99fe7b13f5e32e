package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.bytes.MalformedException;
import io.cleave.core.ring.TopicNames;
import io.cleave.server.kafka.api.MetadataApi;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPool;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.Test;

/** A few bytes can ask about a thousand partitions, so the limits on requests don't bound the responses. */
class WideMetadataTest {
    private static final short VERSION = 12;

    private final LoneNode node = new LoneNode();

    @Test
    void onlyALargeResponseWaitsForMemory() {
        node.create("wide", TopicNames.MAX_PARTITIONS);
        for (int round = 0; round < 5; round++) {
            node.pass(Duration.ofMillis(100));
        }
        MemoryPool responses = node.budgets.responses();
        responses.charge(Limits.SMALL.responseBytes());

        askAbout("t");
        assertThat(takeResponseBytes()).isPositive();
        askAbout("wide");
        assertThat(takeResponseBytes()).isZero();

        responses.giveBack(Limits.SMALL.responseBytes());
        node.pass(Duration.ZERO);

        assertThat(takeResponseBytes()).isGreaterThan(16 * TopicNames.MAX_PARTITIONS);
        assertThat(responses.used()).isZero();
    }

    /** Its answer couldn't be encoded, and a gateway that passed it on would ask node after node. */
    @Test
    void aTopicIdInAVersionThatCannotAnswerForOneIsRefusedAsItIsParsed() {
        short old = 11;
        var header =
                new RequestHeaderData().setRequestApiKey(ApiKeys.METADATA.id).setRequestApiVersion(old);
        var request =
                new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setTopicId(new Uuid(1, 2))));
        ByteBuffer body = RequestUtils.serialize(header, ApiKeys.METADATA.requestHeaderVersion(old), request, old);
        node.channel.writeInbound(Unpooled.buffer().writeInt(body.remaining()).writeBytes(body));
        node.pass(Duration.ofMillis(100));

        assertThat(node.channel.isOpen()).isFalse();
        assertThatThrownBy(() -> MetadataApi.parse(node.started.get(0))).isInstanceOf(MalformedException.class);
    }

    private void askAbout(String topic) {
        var header =
                new RequestHeaderData().setRequestApiKey(ApiKeys.METADATA.id).setRequestApiVersion(VERSION);
        var request = new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(topic)));
        ByteBuffer body =
                RequestUtils.serialize(header, ApiKeys.METADATA.requestHeaderVersion(VERSION), request, VERSION);
        node.channel.writeInbound(Unpooled.buffer().writeInt(body.remaining()).writeBytes(body));
        node.pass(Duration.ZERO);
    }

    private int takeResponseBytes() {
        ByteBuf frame = node.channel.readOutbound();
        if (frame == null) {
            return 0;
        }
        int bytes = frame.readableBytes();
        frame.release();
        return bytes;
    }
}
