package io.cleave.core.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.log.RecordPosition;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** An APPEND record has only its topic's highest timestamp, which another producer may have set. */
class RenumberedAfterReplayTest {
    @Test
    void anHeirTakesANewBatchThatEqualsAnEarlierOneBesideAFastClock() {
        Topic topic = Topic.created("t");
        topic.applyAppend(new AppendRecord(topic.hash(), 0, 1, 7, 0, 30_000, 11), 8, new RecordPosition(1, 0, 20), 10);

        Appended answer =
                topic.answerWithoutStoring(new Append(topic.ref(), false, 7, 1, 0, 1, 30, 11, ByteBuffer.allocate(8)));

        assertThat(answer).isIn(null, Appended.UNPROVABLE_RETRY);
        KnownBug.stillShows(
                "new-record-called-renumbered", () -> assertThat(answer).isNull());
    }
}
