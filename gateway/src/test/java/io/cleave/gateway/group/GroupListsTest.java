package io.cleave.gateway.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.kafka.wire.ClientEnd;
import java.util.Optional;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** The client hasn't said what it is, as Sarama doesn't. */
class GroupListsTest {
    private static final short VERSION = 0;

    @Test
    void aWholeListIsSent() {
        assertThat(answerTo(Errors.NONE)).isPresent();
    }

    @Test
    void anErrorThatCouldPassForAnEmptyListIsNot() {
        assertThat(answerTo(Errors.COORDINATOR_LOAD_IN_PROGRESS)).isEmpty();
    }

    private static Optional<ListGroupsResponseData> answerTo(Errors error) {
        ClientEnd client = new ClientEnd(
                request -> GroupRouter.answerIfWhole(request, new ListGroupsResponseData().setErrorCode(error.code())));
        client.send(new ListGroupsRequestData(), VERSION);
        return client.receive(new ListGroupsResponseData(), VERSION);
    }
}
