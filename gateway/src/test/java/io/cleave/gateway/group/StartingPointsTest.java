package io.cleave.gateway.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.cleave.client.internal.transport.Transport;
import io.cleave.gateway.api.ListOffsetsCall;
import io.cleave.gateway.forward.Forwarder;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.gateway.produce.ModelOwners;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.wire.ClientEnd;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which requests show that a member has begun at a partition's end. A wrong guess would make it skip records. */
class StartingPointsTest {
    private static final long CLIENT = 1;
    private static final long END = 100;

    private final List<Long> stored = new ArrayList<>();
    private final ModelOwners owners = new ModelOwners();
    private final Transport transport = Reflection.newProxy(
            Transport.class,
            (proxy, method, arguments) -> method.getName().equals("send")
                    ? stored.add(offsetIn((RawMessage) arguments[1]))
                    : method.invoke(owners.transport(0), arguments));
    private final Forwarder forwarder = new Forwarder(transport, owners, new Random(0), Runnable::run);
    private final MemoryPool memory = new MemoryPool(1 << 20);
    private final StartingMembers all = new StartingMembers(memory, owners);
    private final StartingPoints member = new StartingPoints(all, CLIENT, forwarder);

    /** This one is kafkajs's. */
    private short offsetFetchVersion = 4;

    @Test
    void anotherProgramsFetchIsNotTakenForASaramaMembers() {
        offsetFetchVersion = 1;
        begin("g", -1, ListOffsetsRequest.LATEST_TIMESTAMP);
        fetch(CLIENT, null, END);
        assertThat(stored).isEmpty();

        fetch(CLIENT, member, END);

        assertThat(stored).containsExactly(END);
    }

    @Test
    void aMemberThatAskedOnlyForTheEndMayFetchOverAnotherOfItsClientsConnections() {
        begin("g", -1, ListOffsetsRequest.LATEST_TIMESTAMP);
        fetch(CLIENT + 1, null, END);
        fetch(CLIENT, null, 5);
        assertThat(stored).isEmpty();

        fetch(CLIENT, null, END);

        assertThat(stored).containsExactly(END);
        assertThat(memory.used()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, END})
    void forOneThatAskedForBothEndsOnlyItsOwnFirstFetchCounts(long from) {
        begin("g", -1, ListOffsetsRequest.LATEST_TIMESTAMP, ListOffsetsRequest.EARLIEST_TIMESTAMP);
        fetch(CLIENT, null, END);
        assertThat(stored).isEmpty();

        fetch(CLIENT, member, from);
        fetch(CLIENT, member, END);

        assertThat(stored).isEqualTo(from == END ? List.of(END) : List.of());
    }

    @Test
    void aPartitionWithACommitNeedsNone() {
        begin("g", END, ListOffsetsRequest.LATEST_TIMESTAMP);
        fetch(CLIENT, member, END);

        assertThat(stored).isEmpty();
    }

    @Test
    void aConnectionOfTwoGroupsShowsNothing() {
        begin("g", -1);
        begin("other", -1, ListOffsetsRequest.LATEST_TIMESTAMP);
        fetch(CLIENT, member, END);

        assertThat(stored).isEmpty();
    }

    private void begin(String group, long committed, long... questions) {
        member.synced(new SyncGroupRequestData().setGroupId(group).setMemberId("m"), new RequestLine());
        var offsets = new OffsetFetchResponseTopic()
                .setName("t")
                .setPartitions(List.of(new OffsetFetchResponsePartition().setCommittedOffset(committed)));
        member.fetchedOffsets(
                group, RawMessage.of(new OffsetFetchResponseData().setTopics(List.of(offsets)), offsetFetchVersion));
        for (long time : questions) {
            long answer = time == ListOffsetsRequest.LATEST_TIMESTAMP ? END : 0;
            member.told(new ListOffsetsCall.Question(
                    "t",
                    0,
                    new ListOffsetsPartition().setTimestamp(time),
                    new ListOffsetsPartitionResponse().setOffset(answer)));
        }
    }

    private void fetch(long client, @Nullable StartingPoints ofConnection, long offset) {
        var topic = new FetchTopic().setTopic("t").setPartitions(List.of(new FetchPartition().setFetchOffset(offset)));
        new ClientEnd(request -> all.fetched(client, ofConnection, request))
                .send(new FetchRequestData().setTopics(List.of(topic)), (short) 11);
        forwarder.poll();
    }

    private static long offsetIn(RawMessage commit) {
        return commit.parse(new OffsetCommitRequestData())
                .topics()
                .get(0)
                .partitions()
                .get(0)
                .committedOffset();
    }
}
