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
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** What a gateway does when a healthy owner gives no answer. The test plays the owner, and moves the clock. */
class UnansweredCallsTest {
    private static final short VERSION = 5;

    private final Queue<Transport.Reply> asked = new ArrayDeque<>();
    private final ModelOwners owners = new ModelOwners();
    private final Transport transport =
            Reflection.newProxy(Transport.class, (proxy, method, arguments) -> switch (method.getName()) {
                case "send" -> asked.add((Transport.Reply) arguments[3]);
                case "lacks" -> (short) arguments[1] >= ApiKeys.CONSUMER_GROUP_HEARTBEAT.id;
                default -> method.invoke(owners.transport(0), arguments);
            });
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

    @Test
    void aRequestBehindASlowJoinDoesNotCostTheConnection() {
        client.send(new JoinGroupRequestData().setGroupId("g").setRebalanceTimeoutMs(300_000), VERSION);
        client.send(new OffsetFetchRequestData().setGroupId("g"), VERSION);
        for (int i = 0; i < 400; i++) {
            passATenthOfASecond();
        }
        asked.remove().answered(RawMessage.of(new JoinGroupResponseData(), VERSION));

        assertThat(client.receive(new JoinGroupResponseData(), VERSION)).isPresent();
    }

    @Test
    void aRequestBehindAJoinHasItsUsualTimeOnceThatIsAnswered() {
        client.send(new JoinGroupRequestData().setGroupId("g").setRebalanceTimeoutMs(300_000), VERSION);
        client.send(new OffsetFetchRequestData().setGroupId("g"), VERSION);
        pass(400);
        asked.remove().answered(RawMessage.of(new JoinGroupResponseData(), VERSION));

        pass(190);
        assertThat(client.isOpen()).isTrue();
        pass(20);
        assertThat(client.isOpen()).isFalse();
    }

    @Test
    void aRequestOutlastsTheHangUpsOfSeveralRestarts() {
        client.send(new OffsetFetchRequestData().setGroupId("g"), VERSION);
        for (int i = 0; i < 10; i++) {
            pass(10);
            asked.remove().lost();
        }
        pass(10);
        asked.remove().answered(RawMessage.of(new OffsetFetchResponseData(), VERSION));

        assertThat(client.receive(new OffsetFetchResponseData(), VERSION)).isPresent();
    }

    @Test
    void aRequestOnWhichAHealthyNodeAlwaysHangsUpIsSoonGivenUp() {
        client.send(new OffsetFetchRequestData().setGroupId("g"), VERSION);
        int attempts = 0;
        for (int i = 0; i < 300; i++) {
            passATenthOfASecond();
            if (!asked.isEmpty()) {
                asked.remove().lost();
                attempts++;
            }
        }
        int made = attempts;
        assertThat(made).isPositive();

        assertThat(made).isLessThan(20);
    }

    @Test
    void theConsumerProtocolIsRefusedForAnOwnerWhoseBuildWouldHangUpOnIt() {
        client.send(new ConsumerGroupHeartbeatRequestData().setGroupId("g").setMemberEpoch(1), (short) 1);
        client.send(new ConsumerGroupDescribeRequestData().setGroupIds(List.of("g")), (short) 1);
        pass(2);

        assertThat(asked).isEmpty();
        var beat = client.receive(new ConsumerGroupHeartbeatResponseData(), (short) 1);
        var described = client.receive(new ConsumerGroupDescribeResponseData(), (short) 1);
        assertThat(List.of(
                        beat.orElseThrow().errorCode(),
                        described.orElseThrow().groups().get(0).errorCode()))
                .containsOnly(Errors.UNSUPPORTED_VERSION.code());
    }

    private void pass(int tenths) {
        for (int i = 0; i < tenths; i++) {
            passATenthOfASecond();
        }
    }

    private void passATenthOfASecond() {
        nanos += 100_000_000;
        forwarder.poll();
        client.runTasks();
    }
}
