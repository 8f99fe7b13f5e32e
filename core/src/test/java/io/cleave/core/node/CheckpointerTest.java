package io.cleave.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Clock;
import io.cleave.core.log.ListWriter;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Topic;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class CheckpointerTest implements Clock {
    private static final Duration HOUR = Duration.ofHours(1);

    private final List<byte[]> entries = new ArrayList<>();
    private final Estate estate = new Estate(new Incarnation(0, 1), ListWriter.log(1, entries));
    private Duration now = Duration.ZERO;

    @Test
    void anIdleNodeForgetsAProducerAfterADayAndSoDoesItsHeir() {
        Checkpointer checkpointer = new Checkpointer(estate, this, NodeSettings.of(Duration.ZERO, HOUR));
        Topic topic = Topic.created("orders");
        Append append = new Append(topic.name(), topic.hash(), 7, 0, 0, 1, 0, ByteBuffer.allocate(1));
        topic.store(append, estate.log, wallMillis());
        estate.topics.put(topic, estate.log.stamp());

        for (int hour = 1; hour <= 26; hour++) {
            now = now.plus(HOUR);
            checkpointer.cutEntry();

            Appended retried = hour < 26 ? new Appended(Outcome.OK, 0) : Appended.without(Outcome.UNKNOWN_PRODUCER);
            assertThat(topic.answerWithoutStoring(append)).isEqualTo(retried);
            assertThat(replayed(topic).answerWithoutStoring(append)).isEqualTo(retried);
        }
    }

    @Override
    public long nanos() {
        return now.toNanos();
    }

    @Override
    public long wallMillis() {
        return now.toMillis();
    }

    private Topic replayed(Topic topic) {
        Replay replay = new Replay(1);
        for (int entry = 0; entry < entries.size(); entry++) {
            replay.apply(entry, entries.get(entry));
        }
        return Objects.requireNonNull(replay.takeTopics(HashRange.ALL).get(topic.hash()));
    }
}
