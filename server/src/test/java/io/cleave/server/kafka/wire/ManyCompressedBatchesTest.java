package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tokens take turns between the tasks of an inflating thread, so one request must not be one long task. */
class ManyCompressedBatchesTest {
    private static final short VERSION = 9;
    private static final RequestHeader HEADER = new RequestHeader(ApiKeys.PRODUCE, VERSION, "test", 0);

    private final LoneNode node = new LoneNode();
    private final Queue<Runnable> tasks = new ArrayDeque<>();

    @BeforeEach
    void takeOverTheInflater() {
        node.inflater = tasks::add;
    }

    @ParameterizedTest
    @ValueSource(ints = {257, 512, 1000})
    void aRequestGivesTheThreadUpAndIsNotOvertakenByItsConnectionsNext(int batches) {
        send(Compression.lz4().build(), batches, -1);
        send(Compression.NONE, 1, -1);

        assertThat(runTasks()).isGreaterThanOrEqualTo(Math.floorDiv(batches + 255, 256));

        assertThat(nextOffsets()).isEqualTo(LongStream.range(0, batches).boxed().toList());
        assertThat(nextOffsets()).containsExactly((long) batches);
    }

    @Test
    void theRestIsNotCheckedOnceItsClientHasGone() {
        send(Compression.lz4().build(), 1000, -1);
        tasks.remove().run();
        node.channel.close();

        assertThat(runTasks()).isEqualTo(1);
    }

    @Test
    void theRestIsCheckedIfItsClientWantedNoAnswer() {
        send(Compression.lz4().build(), 1000, 0);
        tasks.remove().run();
        node.channel.close();

        assertThat(runTasks()).isEqualTo(3);
    }

    /** Sarama puts all that it has for one broker into one request. */
    @Test
    void aVeryLargeRequestIsStoredInOrderAndIsNotOvertakenEither() {
        send(Compression.NONE, 40, 800_000, -1);
        send(Compression.NONE, 1, -1);

        assertThat(runTasks()).isPositive();

        assertThat(nextOffsets()).isEqualTo(LongStream.range(0, 40).boxed().toList());
        assertThat(nextOffsets()).containsExactly(40L);
        assertThat(node.budgets.large().used()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0})
    void theRestOfAVeryLargeRequestIsStoredAfterAHangUpOnlyIfNoAnswerWasWanted(int acks) {
        send(Compression.NONE, 40, 800_000, acks);
        tasks.remove().run();
        node.channel.pipeline().close();
        for (int turn = 0; turn < 100; turn++) {
            node.pass(Duration.ofMillis(10));
        }

        assertThat(node.endOf("t")).isPositive().matches(end -> (end == 40) == (acks == 0));
        assertThat(node.budgets.large().used()).isZero();
    }

    private int runTasks() {
        int count = 0;
        node.pass(Duration.ofMillis(10));
        for (; !tasks.isEmpty(); count++) {
            tasks.remove().run();
            node.pass(Duration.ofMillis(10));
        }
        return count;
    }

    private void send(Compression compression, int batches, int acks) {
        send(compression, batches, 1, acks);
    }

    private void send(Compression compression, int batches, int bytes, int acks) {
        TopicProduceData topic = new TopicProduceData().setName("t");
        for (int i = 0; i < batches; i++) {
            MemoryRecords batch = MemoryRecords.withRecords(compression, new SimpleRecord(new byte[bytes]));
            topic.partitionData().add(new PartitionProduceData().setRecords(batch));
        }
        ProduceRequestData request = new ProduceRequestData().setAcks((short) acks);
        request.topicData().add(topic);
        ByteBuffer body = RequestUtils.serialize(HEADER.data(), HEADER.headerVersion(), request, VERSION);
        node.channel.writeInbound(Unpooled.buffer().writeInt(body.remaining()).writeBytes(body));
    }

    private List<Long> nextOffsets() {
        for (int turn = 0; turn < 100 && node.channel.outboundMessages().isEmpty(); turn++) {
            node.pass(Duration.ofMillis(10));
        }
        ByteBuf frame = node.channel.readOutbound();
        ByteBuffer bytes = ByteBuffer.wrap(ByteBufUtil.getBytes(frame.skipBytes(Integer.BYTES)));
        frame.release();
        var response = (ProduceResponseData)
                AbstractResponse.parseResponse(bytes, HEADER).data();
        List<Long> offsets = new ArrayList<>();
        response.responses()
                .forEach(topic -> topic.partitionResponses().forEach(each -> offsets.add(each.baseOffset())));
        return offsets;
    }
}
