package io.cleave.gateway.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.cleave.client.internal.transport.Transport;
import io.cleave.core.Clock;
import io.cleave.core.ring.Address;
import io.cleave.gateway.forward.Forwarder;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.gateway.produce.ModelOwners;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.wire.ClientEnd;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway repeats a member's commits unseen, so its answer must be true of all attempts. The test plays the owner. */
class EarlierAttemptsTest {
    private static final short COMMIT_VERSION = 7;
    private static final short DELETION_VERSION = 0;

    private final Queue<Transport.Reply> asked = new ArrayDeque<>();
    private final ModelOwners owners = new ModelOwners();
    private final Transport transport = Reflection.newProxy(
            Transport.class,
            (proxy, method, arguments) -> method.getName().equals("send")
                    ? asked.add((Transport.Reply) arguments[3])
                    : method.invoke(owners.transport(0), arguments));
    private long nanos;
    private final Forwarder forwarder = new Forwarder(
            transport,
            new Clock() {
                @Override
                public long nanos() {
                    return nanos;
                }

                @Override
                public long wallMillis() {
                    return 0;
                }
            },
            new Random(0),
            Runnable::run);
    private final ClientEnd client = new ClientEnd(
            GroupRequests.routedBy(new GroupRouter(forwarder, new MemoryPool(20_000), new Address("here", 1))));

    @ParameterizedTest
    @CsvSource({"NONE, NONE", "ILLEGAL_GENERATION, REQUEST_TIMED_OUT", "UNKNOWN_MEMBER_ID, REQUEST_TIMED_OUT"})
    void aCommitThatWentUnansweredIsNotRefused(Errors repeatIsTold, Errors clientIsTold) {
        commit();
        next().lost();
        next().answered(toCommit(repeatIsTold));

        assertThat(answerToCommit()).isEqualTo(clientIsTold);
    }

    @Test
    void norIsOneThatWasStoredAndThenSentAgainBehindAFailedOne() {
        commit();
        commit();
        next().answered(toCommit(Errors.NOT_COORDINATOR));
        next().answered(toCommit(Errors.NONE));
        next().answered(toCommit(Errors.ILLEGAL_GENERATION));
        next().answered(toCommit(Errors.ILLEGAL_GENERATION));

        assertThat(answerToCommit()).isEqualTo(Errors.ILLEGAL_GENERATION);
        assertThat(answerToCommit()).isEqualTo(Errors.REQUEST_TIMED_OUT);
    }

    @ParameterizedTest
    @CsvSource({"true, REQUEST_TIMED_OUT", "false, NONE"})
    void aCommitOfNoMemberIsRepeatedOnlyAfterARefusal(boolean firstIsLost, Errors clientIsTold) {
        client.send(commitOf(""), COMMIT_VERSION);
        client.send(commitOf("").setGroupId("next"), COMMIT_VERSION);
        Transport.Reply first = next();
        assertThat(asked)
                .as("one that was sent behind it might have to be repeated")
                .isEmpty();
        if (firstIsLost) {
            first.lost();
        } else {
            first.answered(toCommit(Errors.NOT_COORDINATOR));
            next().answered(toCommit(Errors.NONE));
        }
        next().answered(toCommit(Errors.UNKNOWN_MEMBER_ID));

        assertThat(List.of(answerToCommit(), answerToCommit())).containsExactly(clientIsTold, Errors.UNKNOWN_MEMBER_ID);
    }

    @ParameterizedTest
    @CsvSource({"true, REQUEST_TIMED_OUT", "false, NON_EMPTY_GROUP"})
    void soIsADeletionOfOffsets(boolean firstIsLost, Errors clientIsTold) {
        client.send(new OffsetDeleteRequestData().setGroupId("g"), DELETION_VERSION);
        if (firstIsLost) {
            next().lost();
        } else {
            next().answered(toDeletion(Errors.NOT_COORDINATOR));
            next().answered(toDeletion(Errors.NON_EMPTY_GROUP));
        }

        assertThat(client.receive(new OffsetDeleteResponseData(), DELETION_VERSION)
                        .orElseThrow()
                        .errorCode())
                .isEqualTo(clientIsTold.code());
    }

    private void commit() {
        client.send(commitOf("member"), COMMIT_VERSION);
    }

    private static OffsetCommitRequestData commitOf(String member) {
        var topic = new OffsetCommitRequestTopic().setPartitions(List.of(new OffsetCommitRequestPartition()));
        return new OffsetCommitRequestData().setGroupId("g").setMemberId(member).setTopics(List.of(topic));
    }

    private Transport.Reply next() {
        for (int turn = 0; turn < 10 && asked.isEmpty(); turn++) {
            nanos += 100_000_000;
            forwarder.poll();
            client.runTasks();
        }
        return asked.remove();
    }

    private Errors answerToCommit() {
        var response =
                client.receive(new OffsetCommitResponseData(), COMMIT_VERSION).orElseThrow();
        return Errors.forCode(response.topics().get(0).partitions().get(0).errorCode());
    }

    private static RawMessage toCommit(Errors error) {
        var topic = new OffsetCommitResponseTopic()
                .setPartitions(List.of(new OffsetCommitResponsePartition().setErrorCode(error.code())));
        return RawMessage.of(new OffsetCommitResponseData().setTopics(List.of(topic)), COMMIT_VERSION);
    }

    private static RawMessage toDeletion(Errors error) {
        return RawMessage.of(new OffsetDeleteResponseData().setErrorCode(error.code()), DELETION_VERSION);
    }
}
