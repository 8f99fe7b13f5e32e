package io.cleave.gateway.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.SystemClock;
import io.cleave.core.ring.Address;
import io.cleave.gateway.forward.Forwarder;
import io.cleave.gateway.produce.ModelOwners;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.wire.ClientEnd;
import java.util.Random;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.junit.jupiter.api.Test;

class WaitingSyncsTest {
    private static final short VERSION = 3;

    private final MemoryPool waitingBytes = new MemoryPool(20_000);

    @Test
    void oneTokensWaitingRequestsLeaveRoomForAnothers() {
        for (int i = 0; i < 30; i++) {
            isRefused("a");
        }

        assertThat(isRefused("a")).isTrue();
        assertThat(isRefused("b")).isFalse();
    }

    /** No owner ever answers. */
    private boolean isRefused(String token) {
        Forwarder forwarder =
                new Forwarder(new ModelOwners().transport(0), SystemClock.INSTANCE, new Random(0), Runnable::run);
        ClientEnd client = new ClientEnd(
                token, GroupRequests.routedBy(new GroupRouter(forwarder, waitingBytes, new Address("here", 1))));
        client.send(new SyncGroupRequestData().setGroupId("g"), VERSION);
        return client.receive(new SyncGroupResponseData(), VERSION).isPresent();
    }
}
