package io.cleave.core.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.table.FormatLevel;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every batch here is stamped as it is sent, as kafkajs's retries are. */
class PushedOutTest {
    private static final int CROWD = 9000;

    private Topic topic = Topic.created("t");
    private long now = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();

    @Test
    void noRetryIsStoredWithinADayHoweverManyCrowdsFollow() {
        long first = forgetCrowd();
        long last = first;
        for (int forgotten = CROWD; forgotten <= PushedOut.MAX_TRACES; forgotten += CROWD) {
            assertThat(topic.doubtAfterACrowd(batch(first, 0, 3).resuming(), now))
                    .isNull();
            last = forgetCrowd();
            assertThat(topic.doubtAfterACrowd(batch(first, 0, 2).resuming(), now))
                    .isEqualTo(Appended.UNPROVABLE_RETRY);
        }

        assertThat(topic.doubtAfterACrowd(batch(first, 0, 0), now))
                .isEqualTo(Appended.without(Outcome.UNKNOWN_PRODUCER));
        assertThat(topic.doubtAfterACrowd(batch(first, 1, 0), now)).isNull();
        assertThat(topic.doubtAfterACrowd(batch(last, 0, 3).resuming(), now)).isNull();
        assertThat(topic.doubtAfterACrowd(batch(ProducerIds.issuedAt(now, -1), 0, 0), now))
                .isNull();
        assertThat(topic.heapBytes()).isBetween(400_000, 600_000);
    }

    @Test
    void ofACrowdThatIsLargerThanItsTracesTheLatestWritersKeepTheirs() {
        long first = ProducerIds.issuedAt(now, 0);
        long began = now;
        topic.end = 3;
        for (long id = first; id < first + 100_000; id++) {
            TopicProducers.noteWrite(topic, new AppendRecord(topic.hash(), 0, 3, id, 0, now, 11, 0), now, now / 1000);
            now++;
        }
        forgetIdle();
        now += Append.SURELY_REMEMBERED.plusMinutes(2).toMillis();
        assertThat(forgetIdle()).isTrue();

        for (long latest : List.of(first + 41_000, first + 99_999)) {
            assertThat(topic.isOldButNext(batch(latest, 0, 3, began), now)).isTrue();
            assertThat(topic.doubtAfterACrowd(batch(latest, 0, 3, began).resuming(), now))
                    .isNull();
        }
        assertThat(topic.doubtAfterACrowd(batch(first, 0, 3, began), now)).isEqualTo(Appended.UNPROVABLE_RETRY);
    }

    @Test
    void theTracesGoAfterADay() {
        long producer = forgetCrowd();
        now += Duration.ofDays(1).toMillis();

        assertThat(forgetIdle()).isTrue();
        assertThat(topic.heapBytes()).isLessThan(1000);
        assertThat(topic.doubtAfterACrowd(batch(producer, 0, 0), now)).isNull();
    }

    /** Each writes three records. Returns the first one's id, and leaves the topic as an heir would read it. */
    private long forgetCrowd() {
        long first = ProducerIds.issuedAt(now, 0);
        topic.end = 3;
        for (long id = first; id < first + CROWD; id++) {
            AppendRecord record = new AppendRecord(topic.hash(), 0, 3, id, 0, now, 11, 0);
            TopicProducers.noteWrite(topic, record, now, now / 1000);
        }
        forgetIdle();
        now += Append.SURELY_REMEMBERED.plusMinutes(2).toMillis();
        assertThat(forgetIdle()).isTrue();
        ByteWriter out = new ByteWriter(64);
        int flags = topic.flags(FormatLevel.SIXTH);
        topic.writeBody(out, flags, FormatLevel.SIXTH);
        topic = TopicCodec.read(topic.hash(), "t", flags, new ByteReader(out.toBytes()));
        return first;
    }

    private boolean forgetIdle() {
        return topic.forgetIdleProducers(now, Duration.ofMillis(now).toNanos());
    }

    private Append batch(long producer, int epoch, int sequence) {
        return batch(producer, epoch, sequence, now);
    }

    private Append batch(long producer, int epoch, int sequence, long timestamp) {
        return new Append(topic.ref(), true, producer, epoch, sequence, 1, timestamp, 11, ByteBuffer.allocate(8));
    }
}
