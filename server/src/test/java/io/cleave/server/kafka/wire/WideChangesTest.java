package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.ClientConnection;
import io.netty.buffer.ByteBuf;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Changes that name very many things. All work is on the test's thread, so the bytes that it allocates measure that without a clock. */
class WideChangesTest {
    private final LoneNode node = new LoneNode();
    private final StockCalls calls = new StockCalls(node);
    private final long beganAtNanos = System.nanoTime();

    WideChangesTest() {
        node.serveOffsets();
        node.raiseFormatLevel();
    }

    @Test
    void theLastOfManyEditsInARequestIsProtectedToo() {
        List<String> topics = IntStream.range(0, 5000).mapToObj(i -> "t" + i).toList();
        topics.forEach(topic -> node.create(topic, 1));
        useConnection(1);
        assertThat(edit(topics, 1)).containsOnly(Errors.NONE);
        assertThat(edit(topics, 2)).containsOnly(Errors.NONE);

        useConnection(0);
        CostlyRequestsTest.send(node.channel, edits(List.of("t4999"), 1));
        awaitEnd();

        assertThat(node.channel.isOpen()).isFalse();
        assertThat(node.settingsOf("t4999").retentionMs(0)).isEqualTo(2);
    }

    @Test
    void aDeletionOfManyGroupsYieldsWhereItsClientHasGoneOn() {
        useConnection(1);
        calls.call(new DeleteGroupsRequestData().setGroupsNames(List.of("g99999")), 2);
        calls.call(commit("t", 1).setGroupId("g99999"), 2);

        useConnection(0);
        CostlyRequestsTest.send(node.channel, deletionOf(100_000));
        awaitEnd();

        ByteBuffer frame = ((ByteBuf) node.channel.outboundMessages().element())
                .nioBuffer()
                .position(Integer.BYTES);
        var response = (DeleteGroupsResponseData)
                AbstractResponse.parseResponse(frame, new RequestHeader(ApiKeys.DELETE_GROUPS, (short) 2, "test", 0))
                        .data();
        assertThat(response.results().find("g99999").errorCode()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());
        assertThat(response.results().stream()
                        .filter(each -> each.errorCode() == Errors.GROUP_ID_NOT_FOUND.code())
                        .count())
                .isEqualTo(99_999);
    }

    /** Each hashing of a name encodes it. */
    @Test
    void aCommitHashesANameAtMostOnceForAllItsPartitions() {
        long work = bytesAllocatedBy(() -> {
            CostlyRequestsTest.send(node.channel, commit("x".repeat(32_000), 10_000));
            awaitEnd();
        });

        assertThat(node.started).hasSize(1);
        assertThat(work).isLessThan(100L << 20);
    }

    static long bytesAllocatedBy(Runnable work) {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        work.run();
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    private void awaitEnd() {
        for (int turn = 0;
                node.channel.isOpen() && node.channel.outboundMessages().isEmpty();
                turn++) {
            assertThat(turn).isLessThan(1_000_000);
            node.pass(Duration.ofMillis(1));
        }
    }

    /** All are one client's, and a higher number is a younger one. */
    private void useConnection(int number) {
        ClientConnection connection = new ClientConnection(7, 8, beganAtNanos + number, ClientConnection.Route.DIRECT);
        node.claim = new ChangeClaim() {
            @Override
            public long ring() {
                return 0;
            }

            @Override
            public Attempt attempt() {
                return Attempt.arrivingAt(System.nanoTime(), connection);
            }

            @Override
            public @Nullable String actUnlessLate(Runnable act) {
                act.run();
                return null;
            }
        };
    }

    private List<Errors> edit(List<String> topics, int retentionMs) {
        var response = (IncrementalAlterConfigsResponseData) calls.call(edits(topics, retentionMs), 1);
        return response.responses().stream()
                .map(each -> Errors.forCode(each.errorCode()))
                .distinct()
                .toList();
    }

    private static ApiMessage edits(List<String> topics, int retentionMs) {
        var request = new IncrementalAlterConfigsRequestData();
        for (String topic : topics) {
            var resource = new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                    .setResourceType(ConfigResource.Type.TOPIC.id())
                    .setResourceName(topic);
            resource.configs()
                    .add(new IncrementalAlterConfigsRequestData.AlterableConfig()
                            .setName("retention.ms")
                            .setValue(Integer.toString(retentionMs)));
            request.resources().add(resource);
        }
        return request;
    }

    private static ApiMessage deletionOf(int groups) {
        return new DeleteGroupsRequestData()
                .setGroupsNames(
                        IntStream.range(0, groups).mapToObj(i -> "g" + i).toList());
    }

    private static OffsetCommitRequestData commit(String name, int partitions) {
        var topic = new OffsetCommitRequestData.OffsetCommitRequestTopic()
                .setName(name)
                .setPartitions(
                        Collections.nCopies(partitions, new OffsetCommitRequestData.OffsetCommitRequestPartition()));
        return new OffsetCommitRequestData().setGroupId("g").setTopics(List.of(topic));
    }
}
