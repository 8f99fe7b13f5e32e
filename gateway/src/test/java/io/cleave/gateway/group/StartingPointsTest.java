package io.cleave.gateway.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.cleave.client.internal.transport.Transport;
import io.cleave.core.group.Beginnings;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.ring.Address;
import io.cleave.gateway.api.ListOffsetsCall;
import io.cleave.gateway.forward.Forwarder;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.gateway.produce.ModelOwners;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.wire.ClientEnd;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which requests show that a member has begun at a partition's end. A wrong guess would make it skip records. */
class StartingPointsTest {
    private static final long END = 100;
    private static final short COMMIT_VERSION = 7;

    private final List<Long> stored = new ArrayList<>();
    private final List<String> endsKept = new ArrayList<>();
    private final List<String> reasonsForLeaving = new ArrayList<>();
    private final Queue<Transport.Reply> unanswered = new ArrayDeque<>();
    private final ModelOwners owners = new ModelOwners();
    private final Transport transport = Reflection.newProxy(
            Transport.class,
            (proxy, method, arguments) -> method.getName().equals("send")
                    ? note((RawMessage) arguments[1]) && unanswered.add((Transport.Reply) arguments[3])
                    : method.invoke(owners.transport(0), arguments));
    private final Forwarder forwarder = new Forwarder(transport, owners, new Random(0), Runnable::run);
    private final MemoryPool memory = new MemoryPool(1 << 20);
    private final StartingPoints points = new StartingPoints(memory, owners, forwarder);
    private final Membership member = new Membership("g", "m", null, 1, new RequestLine());
    private Consumer<KafkaRequest> handler = request -> {};
    private final ClientEnd client = new ClientEnd(request -> handler.accept(request));

    @Test
    void kafkajsLearnsTheEndOnlyOnceThatIsStored() {
        List<String> told = new ArrayList<>();
        speakAsKafkajs();
        begin(-1);

        tell(ListOffsetsRequest.LATEST_TIMESTAMP, END, () -> told.add("the end"));
        assertThat(told).isEmpty();
        answerCommits(Errors.NONE);

        assertThat(stored).containsExactly(END);
        assertThat(told).hasSize(1);
        assertThat(memory.used()).isZero();
    }

    @Test
    void aCommitThatKafkajsWontRepeatLeavesTheTopicsStart() {
        speakAsKafkajs();
        handler = GroupRequests.routedBy(new GroupRouter(forwarder, memory, new Address("here", 1)));
        var topic = new OffsetCommitRequestTopic()
                .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(END)));

        client.send(new OffsetCommitRequestData().setMemberId("m").setTopics(List.of(topic)), COMMIT_VERSION);
        forwarder.poll();
        client.runTasks();
        answerCommits(Errors.COORDINATOR_NOT_AVAILABLE);

        assertThat(stored).containsExactly(END, 0L);
        assertThat(client.receive(new OffsetCommitResponseData(), COMMIT_VERSION))
                .isPresent();
    }

    @Test
    void aFetchFromTheEndCountsOnceTheSessionHasOutlivedTheTimeForAnother() {
        begin(-1);
        askForBothEnds(0);
        fetch(END);
        points.heardFrom(member);
        answerCommits(Errors.NONE);
        assertThat(stored).isEmpty();

        heartbeat();
        heartbeat();

        assertThat(stored).containsExactly(END);
    }

    @Test
    void anEmptyPartitionNeedsNoWait() {
        begin(-1);
        askForBothEnds(END);
        fetch(END);

        assertThat(stored).containsExactly(END);
        assertThat(memory.used()).isZero();
    }

    /** The other reader's first fetch comes after so many of the member's two questions and its own fetch. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void aReaderOfTheEndOnTheSameConnectionIsNotTakenForTheMember(int place) {
        begin(-1);
        List<Runnable> steps = new ArrayList<>(List.of(
                () -> tell(ListOffsetsRequest.LATEST_TIMESTAMP, END, () -> {}),
                () -> tell(ListOffsetsRequest.EARLIEST_TIMESTAMP, 0, () -> {}),
                () -> fetch(0)));
        steps.add(place, () -> fetch(END));

        steps.forEach(Runnable::run);
        fetch(END);
        heartbeat();

        assertThat(stored).isEmpty();
    }

    @Test
    void norIsItIfTheMemberNeverFetches() {
        begin(-1);
        fetch(END);
        askForBothEnds(0);
        fetch(END);
        heartbeat();

        assertThat(stored).isEmpty();
    }

    @Test
    void aLateFetchFromTheStartWithdrawsThePoint() {
        aFetchFromTheEndCountsOnceTheSessionHasOutlivedTheTimeForAnother();

        fetch(0);

        assertThat(stored).containsExactly(END, Beginnings.WITHDRAWN);
        assertThat(memory.used()).isZero();
    }

    @Test
    void aMemberThatHasOnceBegunAtAStartIsNeverTakenToWantTheEnd() {
        for (long from : List.of(0L, END)) {
            begin(-1);
            askForBothEnds(0);
            fetch(from);
            heartbeat();
        }

        assertThat(stored).isEmpty();
    }

    @Test
    void aMemberThatSyncedAtItsFormerHomeIsKnownByItsHeartbeat() {
        tellOffset(-1);
        askForBothEnds(0);
        fetch(END);
        assertThat(stored).isEmpty();

        heartbeat();

        assertThat(stored).containsExactly(END);
    }

    @Test
    void aPointThatWasRefusedIsTriedAgain() {
        begin(-1);
        askForBothEnds(END);
        answerCommits(Errors.ILLEGAL_GENERATION);

        heartbeat();
        heartbeat();

        assertThat(stored).containsExactly(END, END);
    }

    @Test
    void aPartitionWithACommitNeedsNone() {
        begin(END);
        askForBothEnds(0);
        fetch(END);
        heartbeat();

        assertThat(stored).isEmpty();
    }

    @Test
    void aConnectionOfTwoGroupsShowsNothing() {
        points.synced(new Membership("other", "m", null, 1, member.line()));
        begin(-1);
        askForBothEnds(0);
        fetch(END);
        heartbeat();

        assertThat(stored).isEmpty();
    }

    @Test
    void kafkajsPointThatWasRefusedIsStoredAtItsNextHeartbeatOrBeforeItsNextSessionBegins() {
        speakAsKafkajs();
        begin(-1);
        tell(ListOffsetsRequest.LATEST_TIMESTAMP, END, () -> {});
        answerCommits(Errors.COORDINATOR_NOT_AVAILABLE);

        points.heardFrom(member);
        answerCommits(Errors.ILLEGAL_GENERATION);
        points.synced(member);
        points.asksForOffsets("g");
        answerCommits(Errors.NONE);
        heartbeat();

        assertThat(stored).containsExactly(END, END, END);
        assertThat(memory.used()).isZero();
    }

    @Test
    void saramaCanBeginOnlyOnceEachOfItsGroupsHasTheEnd() {
        List<String> told = new ArrayList<>();
        points.synced(new Membership("other", "m", null, 1, member.line()));
        begin(-1);
        tell(ListOffsetsRequest.LATEST_TIMESTAMP, END, () -> {});

        tell(ListOffsetsRequest.EARLIEST_TIMESTAMP, 0, () -> told.add("the start"));
        assertThat(told).isEmpty();
        answerCommits(Errors.NONE);
        heartbeat();

        assertThat(told).hasSize(1);
        assertThat(endsKept).containsExactly("cleave:ends 100 100 0");
    }

    /** A node of af9bb1b takes them for a commit of -1, which would replace the member's. */
    @Test
    void endsThatWereRefusedAreNotSentBehindTheMembersCommit() {
        begin(-1);
        askForBothEnds(0);
        answerCommits(Errors.COORDINATOR_NOT_AVAILABLE);
        var topic = new OffsetCommitRequestTopic()
                .setName("t")
                .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(5)));
        handler = GroupRequests.routedBy(new GroupRouter(forwarder, memory, new Address("here", 1)).noting(points));
        client.send(
                new OffsetCommitRequestData().setGroupId("g").setMemberId("m").setTopics(List.of(topic)),
                COMMIT_VERSION);
        forwarder.poll();
        unanswered.remove().answered(answerToCommit(Errors.COORDINATOR_NOT_AVAILABLE));
        forwarder.poll();
        client.runTasks();
        answerCommits(Errors.NONE);
        assertThat(stored).containsExactly(5L);
        endsKept.clear();

        heartbeat();

        assertThat(endsKept).isEmpty();
    }

    @Test
    void kafkajsLeaveOverANewConnectionIsPassedOnAsOneAfterAFault() {
        handler = new GroupRouter(forwarder, memory, new Address("here", 1))::leave;

        client.send(
                new LeaveGroupRequestData().setMembers(List.of(new LeaveGroupRequestData.MemberIdentity())), (short) 3);
        forwarder.poll();
        client.runTasks();
        forwarder.poll();
        unanswered.remove().answered(RawMessage.of(new LeaveGroupResponseData(), (short) 5));

        assertThat(reasonsForLeaving).containsExactly(GroupRequest.Leave.AFTER_A_FAULT);
        assertThat(client.receive(new LeaveGroupResponseData(), (short) 3)).isPresent();
    }

    private void speakAsKafkajs() {
        send(new SyncGroupRequestData(), 3, request -> {});
        send(new OffsetFetchRequestData(), 4, request -> {});
    }

    private void begin(long committed) {
        points.synced(member);
        tellOffset(committed);
    }

    private void tellOffset(long committed) {
        var offsets = new OffsetFetchResponseTopic()
                .setName("t")
                .setPartitions(List.of(new OffsetFetchResponsePartition().setCommittedOffset(committed)));
        points.fetchedOffsets("g", RawMessage.of(new OffsetFetchResponseData().setTopics(List.of(offsets)), (short) 1));
    }

    private void askForBothEnds(long start) {
        tell(ListOffsetsRequest.LATEST_TIMESTAMP, END, () -> {});
        tell(ListOffsetsRequest.EARLIEST_TIMESTAMP, start, () -> {});
    }

    private void tell(long time, long offset, Runnable answer) {
        var question = new ListOffsetsCall.Question(
                "t",
                0,
                new ListOffsetsPartition().setTimestamp(time),
                new ListOffsetsPartitionResponse().setOffset(offset));
        send(new ListOffsetsRequestData(), 1, request -> points.told(request, List.of(question), answer));
    }

    private void fetch(long offset) {
        var topic = new FetchTopic().setTopic("t").setPartitions(List.of(new FetchPartition().setFetchOffset(offset)));
        send(new FetchRequestData().setTopics(List.of(topic)), 11, points::fetched);
        answerCommits(Errors.NONE);
    }

    private void heartbeat() {
        owners.nanos += Beginnings.TIME_FOR_FIRST_FETCH.toNanos();
        points.heardFrom(member);
        answerCommits(Errors.NONE);
    }

    private void send(ApiMessage message, int version, Consumer<KafkaRequest> noted) {
        handler = noted.andThen(KafkaRequest::answerNothing);
        client.send(message, (short) version);
        forwarder.poll();
    }

    private void answerCommits(Errors error) {
        for (forwarder.poll(); !unanswered.isEmpty(); forwarder.poll()) {
            unanswered.remove().answered(answerToCommit(error));
        }
    }

    private static RawMessage answerToCommit(Errors error) {
        var topic = new OffsetCommitResponseTopic()
                .setPartitions(List.of(new OffsetCommitResponsePartition().setErrorCode(error.code())));
        return RawMessage.of(new OffsetCommitResponseData().setTopics(List.of(topic)), COMMIT_VERSION);
    }

    private boolean note(RawMessage sent) {
        if (sent.apiKey() == ApiKeys.LEAVE_GROUP.id) {
            return reasonsForLeaving.add(
                    sent.parse(new LeaveGroupRequestData()).members().get(0).reason());
        }
        var offset = sent.parse(new OffsetCommitRequestData())
                .topics()
                .get(0)
                .partitions()
                .get(0);
        return offset.committedMetadata().startsWith("cleave:ends")
                ? endsKept.add(offset.committedMetadata())
                : stored.add(offset.committedOffset());
    }
}
