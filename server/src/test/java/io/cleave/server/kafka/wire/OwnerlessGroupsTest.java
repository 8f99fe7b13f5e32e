package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** librdkafka's producer stops asking for a group's coordinator after three refusals, and its transaction then never ends. */
class OwnerlessGroupsTest {
    private static final FindCoordinatorRequestData QUESTION = new FindCoordinatorRequestData().setKey("group");
    private static final short VERSION = 2;

    private final LoneNode node = new LoneNode();
    private final StockCalls client = new StockCalls(node);

    @BeforeEach
    void evictTheOwner() {
        Member evicted = new Member(LoneNode.INFO, 0, new Incarnation(0, 2), false, false);
        node.tableOfGroups =
                LoneNode.TABLE.apply(new Commit(3, 2, 1, 3, 0, "", "", List.of(new Change.PutMember(evicted))));
    }

    @Test
    void librdkafkasNewestQuestionWaitsForAnOwner() {
        greetAs("librdkafka");
        assertThat(answersAfterAsking()).isEmpty();
        assertThat(answersAfterAsking()).containsExactly(Errors.COORDINATOR_NOT_AVAILABLE);

        node.tableOfGroups = LoneNode.TABLE;

        assertThat(answers()).containsExactly(Errors.NONE);
        assertThat(answers()).isEmpty();
    }

    @Test
    void otherClientsAreRefusedAtOnce() {
        greetAs("apache-kafka-java");

        assertThat(answersAfterAsking()).containsExactly(Errors.COORDINATOR_NOT_AVAILABLE);
    }

    private void greetAs(String software) {
        client.call(new ApiVersionsRequestData().setClientSoftwareName(software).setClientSoftwareVersion("2.14.0"), 3);
    }

    private List<Errors> answersAfterAsking() {
        client.send(QUESTION, VERSION);
        return answers();
    }

    private List<Errors> answers() {
        node.pass(Duration.ofSeconds(1));
        List<Errors> errors = new ArrayList<>();
        for (ByteBuf frame = node.channel.readOutbound(); frame != null; frame = node.channel.readOutbound()) {
            var body = new ByteBufferAccessor(frame.skipBytes(2 * Integer.BYTES).nioBuffer());
            errors.add(Errors.forCode(new FindCoordinatorResponseData(body, VERSION).errorCode()));
            frame.release();
        }
        return errors;
    }
}
