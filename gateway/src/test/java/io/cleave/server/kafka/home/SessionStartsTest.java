package io.cleave.server.kafka.home;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.ClientEnd;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A connection to a node that has ceased to be its client's home. */
class SessionStartsTest {
    private static final short VERSION = 3;

    private final List<Api> served = new ArrayList<>();
    private boolean hasAnotherHome = true;
    private long nanos;
    private final SessionStarts starts =
            new SessionStarts(request -> CompletableFuture.completedFuture(hasAnotherHome), () -> nanos);
    private final ClientEnd client = new ClientEnd(asked -> starts.serveUnlessMoved(asked, request -> {
        served.add(request.api());
        request.answerNothing();
    }));

    @Test
    void aMemberIsSentOnUnlessItKeepsComingBack() {
        client.send(new SyncGroupRequestData(), VERSION);
        client.send(new OffsetFetchRequestData(), VERSION);
        client.send(new ListOffsetsRequestData(), VERSION);
        assertThat(served).containsExactly(Api.SYNC_GROUP);
        assertThat(client.receive(new OffsetFetchResponseData(), VERSION)
                        .orElseThrow()
                        .errorCode())
                .isEqualTo(Errors.NOT_COORDINATOR.code());

        nanos += SessionStarts.LONGEST_REFUSAL.toNanos();
        client.send(new ListOffsetsRequestData(), VERSION);

        assertThat(served).endsWith(Api.LIST_OFFSETS);
    }

    @Test
    void aSessionThatHasBegunHereIsNotInterrupted() {
        hasAnotherHome = false;
        client.send(new SyncGroupRequestData(), VERSION);
        client.send(new OffsetFetchRequestData(), VERSION);
        hasAnotherHome = true;

        client.send(new ListOffsetsRequestData(), VERSION);

        assertThat(served).hasSize(3);
    }

    /** kafkajs's admin client would show its caller the refusal. */
    @Test
    void aClientThatIsNoMemberIsServed() {
        client.send(new ListOffsetsRequestData(), VERSION);

        assertThat(served).containsExactly(Api.LIST_OFFSETS);
    }
}
