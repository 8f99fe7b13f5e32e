package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.kafka.order.Sender;
import io.cleave.server.kafka.order.Senders;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.Test;

/** librdkafka shows a refused admin call to its caller, so its connection must be closed before it makes one. */
class IdleAdminsTest {
    private final Senders senders = new Senders();

    @Test
    void anEvictionClosesOnlyLibrdkafkasAdminConnections() {
        Client admin = new Client("librdkafka", "one");
        Client member = new Client("librdkafka", "two").send(new HeartbeatRequestData());
        Client other = new Client("kafka-python", "three");

        senders.evicted(1);

        assertThat(List.of(admin.isOpen(), member.isOpen(), other.isOpen())).containsExactly(false, true, true);
    }

    @Test
    void aNewControllerClosesThoseThatHaveChangedATopic() {
        Client admin = new Client("librdkafka", "one").send(deletion("t"));
        Client mayBeAConsumer = new Client("librdkafka", "two");

        senders.controllerChanged();

        assertThat(List.of(admin.isOpen(), mayBeAConsumer.isOpen())).containsExactly(false, true);
    }

    @Test
    void anEvictionCostsNoOtherClientAChange() {
        Client other = new Client("kafka-python", "one");
        senders.evicted(1);
        other.send(deletion("t"));

        KnownBug.stillShows(
                "admin-refused-after-failover", () -> assertThat(other.refusals).isZero());
    }

    @Test
    void aChangeClosesOlderAdminConnectionsWithTheSameId() {
        Client sameTopic = new Client("confluent-kafka-python", "rdkafka").send(deletion("t"));
        Client otherId = new Client("librdkafka", "own").send(deletion("t"));
        Client tool = new Client("librdkafka", "rdkafka").send(deletion("t"));

        assertThat(List.of(sameTopic.isOpen(), otherId.isOpen(), tool.isOpen())).containsExactly(false, true, true);
    }

    @Test
    void oneThatIsBusyWithOtherTopicsIsLeftUntilItIsQuiet() {
        Client busy = new Client("librdkafka", "rdkafka").send(deletion("other"));
        new Client("librdkafka", "rdkafka").send(deletion("t"));
        assertThat(busy.isOpen()).isTrue();

        busy.channel.advanceTimeBy(3, TimeUnit.SECONDS);
        assertThat(busy.isOpen()).isFalse();
    }

    private static ApiMessage deletion(String topic) {
        return new DeleteTopicsRequestData().setTopicNames(List.of(topic));
    }

    private final class Client implements ConnectionHandler {
        final EmbeddedChannel channel = new EmbeddedChannel();
        private final Sender sender = senders.connected();
        private final String id;
        int refusals;

        Client(String software, String id) {
            this.id = id;
            channel.freezeTime();
            channel.pipeline().addLast(new Connection(channel, Limits.SMALL, MemoryPools.of(Limits.SMALL), this));
            send(new ApiVersionsRequestData().setClientSoftwareName(software).setClientSoftwareVersion("1"));
            send(new MetadataRequestData());
        }

        Client send(ApiMessage request) {
            RequestHeader header = new RequestHeader(ApiKeys.forId(request.apiKey()), (short) 3, id, 0);
            ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) 3);
            channel.writeInbound(Unpooled.buffer().writeInt(body.remaining()).writeBytes(body));
            channel.runPendingTasks();
            channel.releaseOutbound();
            return this;
        }

        boolean isOpen() {
            channel.runPendingTasks();
            return channel.isOpen();
        }

        @Override
        public void handle(KafkaRequest request) {
            sender.admit(request, Runnable::run);
            refusals += !request.api().changesTopics() || request.lateness().actUnlessLate(() -> {}) == null ? 0 : 1;
            if (request.api() == Api.API_VERSIONS) {
                new ApiVersionsApi().answer(request, "cluster", 0);
            } else {
                request.answerNothing();
            }
        }

        @Override
        public void end() {
            sender.end();
        }
    }
}
