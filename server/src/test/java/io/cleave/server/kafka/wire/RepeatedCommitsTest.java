package io.cleave.server.kafka.wire;

import static org.apache.kafka.common.protocol.Errors.COORDINATOR_LOAD_IN_PROGRESS;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.apache.kafka.common.protocol.Errors.REBALANCE_IN_PROGRESS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import io.cleave.server.kafka.clients.ClientKind;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.Test;

/** librdkafka's commits on one connection, in the orders in which it has been seen to send them. */
class RepeatedCommitsTest implements ConnectionHandler {
    private static final short VERSION = 7;
    private static final int AFTER_AN_EARLIER_CONNECTION = 15;

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final RepeatedCommits repeats = new RepeatedCommits();
    private final Connection connection;
    private final Queue<RequestHeader> unanswered = new ArrayDeque<>();
    private String software = "librdkafka";
    private String group = "g";
    private String member = "member";
    private int generation = 1;
    private int correlationId = 1;
    private Errors groupsAnswer = NONE;
    private long stored = -1;

    RepeatedCommitsTest() {
        channel.freezeTime();
        connection = new Connection(channel, Limits.SMALL, MemoryPools.of(Limits.SMALL), this);
        channel.pipeline().addLast(connection);
    }

    @Test
    void afterReconnectingAnOlderCommitUndoesNoYoungerOne() {
        correlationId = AFTER_AN_EARLIER_CONNECTION;

        assertThat(List.of(commit(25), commit(17), commit(25))).containsExactly(NONE, REBALANCE_IN_PROGRESS, NONE);
        assertThat(commit(24)).isEqualTo(REBALANCE_IN_PROGRESS);

        assertThat(stored).isEqualTo(25);
    }

    @Test
    void itIsGuardedUnderAnyName() {
        software = "karafka";
        afterReconnectingAnOlderCommitUndoesNoYoungerOne();
    }

    @Test
    void aPartitionThatThereWasNoRoomForIsNotGuessedAt() {
        correlationId = AFTER_AN_EARLIER_CONNECTION;
        for (int partition = 0; partition <= RepeatedCommits.MAX_PARTITIONS; partition++) {
            assertThat(commit(partition, 25)).isEqualTo(NONE);
        }

        assertThat(commit(RepeatedCommits.MAX_PARTITIONS, 17)).isEqualTo(REBALANCE_IN_PROGRESS);
    }

    @Test
    void aRewindIsServedOnceTheRepeatsAreOver() {
        correlationId = AFTER_AN_EARLIER_CONNECTION;
        commit(25);

        channel.advanceTimeBy(RepeatedCommits.AFTER_RECONNECTING.toNanos(), TimeUnit.NANOSECONDS);

        assertThat(commit(17)).isEqualTo(NONE);
    }

    @Test
    void aRewindIsServedOnAFirstConnection() {
        assertThat(List.of(commit(25), commit(17), commit(5))).containsOnly(NONE);
    }

    @Test
    void aLoginIsNoEarlierConnection() {
        connection.afterLogin(ClientKind.Greeted.NOT_AT_ALL);
        correlationId = 4;

        assertThat(List.of(commit(25), commit(17))).containsOnly(NONE);
    }

    @Test
    void anotherPartitionOrGenerationMayBeLower() {
        correlationId = AFTER_AN_EARLIER_CONNECTION;
        commit(25);

        assertThat(commit(1, 17)).isEqualTo(NONE);
        generation++;
        assertThat(commit(17)).isEqualTo(NONE);
    }

    @Test
    void aConsumerThatAssignsItsOwnPartitionsIsGuardedToo() {
        correlationId = AFTER_AN_EARLIER_CONNECTION;
        member = "";

        assertThat(List.of(commit(25), commit(17))).containsExactly(NONE, REBALANCE_IN_PROGRESS);
    }

    @Test
    void anAdminClientMaySetAnotherGroupLower() {
        correlationId = AFTER_AN_EARLIER_CONNECTION;
        member = "";
        commit(25);
        group = "other";

        assertThat(commit(17)).isEqualTo(NONE);
    }

    @Test
    void aClientThatIsKnownToKeepItsOrderMayAlwaysRewind() {
        correlationId = AFTER_AN_EARLIER_CONNECTION;
        software = "apache-kafka-java";

        assertThat(List.of(commit(25), commit(17))).containsOnly(NONE);
    }

    @Test
    void theRepeatOfARefusedCommitUndoesNoYoungerOneNotEvenARewind() {
        isToldToTryAgain(20);
        commit(5);

        assertThat(commit(20)).isEqualTo(REBALANCE_IN_PROGRESS);

        assertThat(stored).isEqualTo(5);
        assertThat(commit(20)).isEqualTo(NONE);
    }

    @Test
    void theRepeatOfTheLastCommitIsServed() {
        isToldToTryAgain(20);
        isToldToTryAgain(21);
        isToldToTryAgain(21);

        assertThat(List.of(commit(20), commit(21))).containsExactly(REBALANCE_IN_PROGRESS, NONE);
    }

    @Test
    void aRewindIsNotConfirmedIfARepeatIsRightBehindIt() {
        correlationId = AFTER_AN_EARLIER_CONNECTION;
        send(0, 5);
        send(1, 7);
        channel.advanceTimeBy(100, TimeUnit.MILLISECONDS);
        send(0, 20);

        assertThat(List.of(nextAnswer(), nextAnswer(), nextAnswer()))
                .containsExactly(REBALANCE_IN_PROGRESS, NONE, NONE);
    }

    @Test
    void aStallAfterReconnectingDoesNotUseUpTheGuard() {
        connection.clientKind().note(ApiKeys.API_VERSIONS, (short) 3, AFTER_AN_EARLIER_CONNECTION, connection.nanos());
        channel.advanceTimeBy(RepeatedCommits.AFTER_RECONNECTING.toSeconds() + 1, TimeUnit.SECONDS);

        assertThat(List.of(commit(25), commit(17))).containsExactly(NONE, REBALANCE_IN_PROGRESS);
    }

    @Test
    void aRepeatThatThereWasNoRoomToAwaitUndoesNoYoungerCommit() {
        for (int offset = 0; offset <= RepeatedCommits.MAX_AWAITED; offset++) {
            isToldToTryAgain(offset);
        }

        assertThat(List.of(commit(1000), commit(0))).containsExactly(NONE, REBALANCE_IN_PROGRESS);
    }

    /** The commit of 20 was lost with the earlier connection, and the client waits for over a second before it repeats one. Its repeat is the same request as a new commit of 20. */
    @Test
    void afterReconnectingAHigherCommitIsTakenForProgressEvenAfterARewind() {
        correlationId = AFTER_AN_EARLIER_CONNECTION;
        assertThat(commit(5)).isEqualTo(NONE);

        commit(20);

        KnownBug.stillShows(
                "rdkafka-repeats-older-commit", () -> assertThat(stored).isEqualTo(5));
        assertThat(stored).isEqualTo(20);
    }

    /** The commit of 17 was lost with the earlier connection. Its repeat is the same request as a rewind. */
    @Test
    void aRepeatThatComesAfterTheGuardUndoesNoYoungerCommit() {
        correlationId = AFTER_AN_EARLIER_CONNECTION;
        assertThat(commit(25)).isEqualTo(NONE);
        channel.advanceTimeBy(RepeatedCommits.AFTER_RECONNECTING.toNanos(), TimeUnit.NANOSECONDS);

        commit(17);

        KnownBug.stillShows(
                "rdkafka-repeats-older-commit", () -> assertThat(stored).isEqualTo(25));
    }

    @Test
    void aRealRewindIsServedJustAfterReconnecting() {
        correlationId = AFTER_AN_EARLIER_CONNECTION;
        assertThat(commit(20)).isEqualTo(NONE);
        var rewind = commit(5);

        KnownBug.stillShows(
                "rdkafka-repeats-older-commit", () -> assertThat(rewind).isEqualTo(NONE));
    }

    private void isToldToTryAgain(long offset) {
        groupsAnswer = COORDINATOR_LOAD_IN_PROGRESS;
        assertThat(commit(offset)).isEqualTo(groupsAnswer);
        groupsAnswer = NONE;
    }

    private Errors commit(long offset) {
        return commit(0, offset);
    }

    private Errors commit(int partition, long offset) {
        send(partition, offset);
        return nextAnswer();
    }

    private void send(int partition, long offset) {
        var position =
                new OffsetCommitRequestPartition().setPartitionIndex(partition).setCommittedOffset(offset);
        var commit = new OffsetCommitRequestData()
                .setGroupId(group)
                .setMemberId(member)
                .setGenerationIdOrMemberEpoch(generation)
                .setTopics(List.of(new OffsetCommitRequestTopic().setName("t").setPartitions(List.of(position))));
        RequestHeader header = new RequestHeader(ApiKeys.OFFSET_COMMIT, VERSION, "test", correlationId++);
        ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), commit, VERSION);
        channel.writeInbound(Unpooled.buffer().writeInt(body.remaining()).writeBytes(body));
        unanswered.add(header);
    }

    private Errors nextAnswer() {
        RequestHeader header = unanswered.remove();
        channel.runPendingTasks();
        if (channel.outboundMessages().isEmpty()) {
            channel.advanceTimeBy(RepeatedCommits.FIRST_COMMITS_WAIT.toNanos(), TimeUnit.NANOSECONDS);
            channel.runPendingTasks();
            channel.runPendingTasks();
        }
        ByteBuf frame = channel.readOutbound();
        ByteBuffer response = ByteBuffer.wrap(ByteBufUtil.getBytes(frame.skipBytes(Integer.BYTES)));
        frame.release();
        return AbstractResponse.parseResponse(response, header)
                .errorCounts()
                .keySet()
                .iterator()
                .next();
    }

    @Override
    public void handle(KafkaRequest request) {
        request.connection.noteSoftware(software, "");
        OffsetCommitRequestData commit = request.parse(new OffsetCommitRequestData());
        repeats.admit(request, commit)
                .ifPresent(admission -> request.after(admission.stands(), Runnable::run, () -> {
                    if (!admission.stands().join()) {
                        RepeatedCommits.refuse(request, commit);
                        return;
                    }
                    if (groupsAnswer == NONE) {
                        stored = commit.topics().get(0).partitions().get(0).committedOffset();
                    } else {
                        admission.expectRepeat().run();
                    }
                    var answer = new OffsetCommitResponsePartition().setErrorCode(groupsAnswer.code());
                    request.answer(new OffsetCommitResponseData()
                            .setTopics(List.of(
                                    new OffsetCommitResponseTopic().setName("t").setPartitions(List.of(answer)))));
                }));
    }

    @Override
    public void end() {}
}
