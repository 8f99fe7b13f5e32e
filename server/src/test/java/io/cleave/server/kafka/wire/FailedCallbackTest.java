package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.ClientConnection;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.Test;

/** A bug is planted in a check that requests make in a future's callback. */
class FailedCallbackTest implements ChangeClaim {
    private static final short VERSION = 2;

    private final LoneNode node = new LoneNode();

    @Test
    void aCreationLosesItsConnectionInsteadOfHanging() {
        CreateTopicsRequestData request = new CreateTopicsRequestData();
        request.topics()
                .add(new CreatableTopic().setName("new").setNumPartitions(1).setReplicationFactor((short) -1));

        send(request);

        assertThat(node.channel.isOpen()).isFalse();
    }

    @Test
    void soDoesADeletionOfRecords() {
        send(new DeleteRecordsRequestData()
                .setTopics(List.of(
                        new DeleteRecordsTopic().setName("t").setPartitions(List.of(new DeleteRecordsPartition())))));

        assertThat(node.channel.isOpen()).isFalse();
    }

    private void send(ApiMessage request) {
        node.claim = this;
        RequestHeader header = new RequestHeader(ApiKeys.forId(request.apiKey()), VERSION, "test", 0);
        ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), request, VERSION);
        node.channel.writeInbound(Unpooled.buffer().writeInt(body.remaining()).writeBytes(body));
        for (int turn = 0; turn < 100; turn++) {
            node.pass(Duration.ofMillis(10));
        }
    }

    @Override
    public long ring() {
        return 0;
    }

    @Override
    public Attempt attempt() {
        return Attempt.arrivingAt(
                System.nanoTime(), new ClientConnection(1, 1, System.nanoTime(), ClientConnection.Route.DIRECT));
    }

    @Override
    public String actUnlessLate(Runnable act) {
        throw new IllegalStateException("planted");
    }
}
