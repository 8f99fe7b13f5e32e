package io.cleave.server.kafka.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** A stock client's calls to a lone node, about its topic "t". */
record StockCalls(LoneNode node, Duration step, String clientId) {
    StockCalls(LoneNode node, Duration step) {
        this(node, step, "test");
    }

    StockCalls(LoneNode node) {
        this(node, Duration.ofMillis(10));
    }

    StockCalls as(String otherId) {
        return new StockCalls(node, step, otherId);
    }

    PartitionProduceResponse produce(MemoryRecords batch) {
        return produce(batch, 9);
    }

    PartitionProduceResponse produce(MemoryRecords batch, int version) {
        ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
        request.topicData()
                .add(new TopicProduceData()
                        .setName("t")
                        .setPartitionData(List.of(new PartitionProduceData().setRecords(batch))));
        return ((ProduceResponseData) call(request, version))
                .responses()
                .iterator()
                .next()
                .partitionResponses()
                .get(0);
    }

    RequestHeader send(ApiMessage request, int version) {
        RequestHeader header = new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, clientId, 0);
        ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
        node.channel.writeInbound(Unpooled.buffer().writeInt(body.remaining()).writeBytes(body));
        return header;
    }

    ApiMessage call(ApiMessage request, int version) {
        RequestHeader header = send(request, version);
        for (int turn = 0; turn < 100 && node.channel.outboundMessages().isEmpty(); turn++) {
            node.pass(step);
        }
        ByteBuf frame = node.channel.readOutbound();
        byte[] response = ByteBufUtil.getBytes(frame.skipBytes(Integer.BYTES));
        frame.release();
        return AbstractResponse.parseResponse(ByteBuffer.wrap(response), header).data();
    }
}
