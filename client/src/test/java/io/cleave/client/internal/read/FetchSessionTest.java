package io.cleave.client.internal.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.CleaveException;
import io.cleave.client.RecordHandler;
import io.cleave.client.TopicRecord;
import io.cleave.core.ring.PartitionRef;
import org.apache.kafka.common.message.FetchRequestData;
import org.junit.jupiter.api.Test;

class FetchSessionTest implements RecordHandler {
    private static final PartitionRef TOPIC = PartitionRef.named("quiet");

    private final FetchSession session = new FetchSession(0);

    @Override
    public void onRecord(TopicRecord record) {}

    @Override
    public void onFailure(String topic, CleaveException failure) {}

    /** Otherwise the node wouldn't tell the new follower which topic of that name its offset belongs to. */
    @Test
    void theNodeForgetsATopicBeforeItIsFollowedAgain() {
        TailCursor first = new TailCursor(TOPIC, 5, this);
        session.join(first);
        poll();
        session.leave(first);
        session.join(new TailCursor(TOPIC, 5, this));

        FetchRequestData forgetting = poll();
        assertThat(forgetting.forgottenTopicsData()).hasSize(1);
        assertThat(forgetting.topics()).isEmpty();
        assertThat(forgetting.maxWaitMs()).isZero();
        assertThat(session.awaiting(TOPIC)).isNull();

        FetchRequestData naming = poll();
        assertThat(naming.forgottenTopicsData()).isEmpty();
        assertThat(naming.topics()).hasSize(1);
        assertThat(session.awaiting(TOPIC)).isNotNull();
    }

    private FetchRequestData poll() {
        FetchRequestData request = session.nextRequest();
        session.accepted(1);
        return request;
    }
}
