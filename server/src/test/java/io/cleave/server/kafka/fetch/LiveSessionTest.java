package io.cleave.server.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.SystemClock;
import io.cleave.core.log.Logs;
import io.cleave.core.log.OwnLog;
import io.cleave.core.node.warmup.MemoryLogs;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.TopicView;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Which of a live reader's answers may do without a look. */
class LiveSessionTest {
    private static final String TOPIC = "a";
    private static final TopicStateResult MISSING = new TopicStateResult(Outcome.NO_SUCH_TOPIC, null);

    private final Watches watches = new Watches();
    private final Session session = new Session(1, true, false, watches, Runnable::run);
    private final OwnLog log = new OwnLog(1, new MemoryLogs().open(1, new Deaf()), SystemClock.INSTANCE, Duration.ZERO);

    private static final class Deaf implements Logs.Listener {
        @Override
        public void durable(long entries) {}

        @Override
        public void fenced() {}
    }

    @Test
    void durableRecordsGoOutWithoutALookAndWithoutAnEnd() {
        caughtUpAt(2);

        assertThat(watches.changed(TopicNames.hash(TOPIC))).isTrue();
        assertThat(poll(endingAt(3))).isEqualTo("nothing");

        show(endingAt(3));
        assertThat(poll(endingAt(4))).isEqualTo("records up to 3, end -1");
        session.follow(PartitionRef.named(TOPIC), 3, 1);
        assertThat(poll(endingAt(4))).isEqualTo("nothing");
    }

    @Test
    void theFirstAnswerTakesALookButTheRestOfABacklogDoesNot() {
        session.follow(PartitionRef.named(TOPIC), 0, 1);
        show(endingAt(8));
        assertThat(poll(endingAt(9))).isEqualTo("records up to 9, end 9");

        session.follow(PartitionRef.named(TOPIC), 4, 1);
        assertThat(poll(endingAt(9))).isEqualTo("records up to 9, end -1");
    }

    @Test
    void aQuietTopicIsListedOnlyOnceAndItsNextRecordNeedsNoLook() {
        session.follow(PartitionRef.named(TOPIC), 2, 1);
        assertThat(poll(endingAt(2))).isEqualTo("NONE");
        assertThat(poll(endingAt(2))).isEqualTo("nothing");

        show(endingAt(3));
        assertThat(poll(endingAt(4))).isEqualTo("records up to 3, end -1");
    }

    @Test
    void aTopicThatLeavesHandsOutItsLastRecordsOnce() {
        TopicStateResult gone = new TopicStateResult(Outcome.NOT_OWNER, null);
        caughtUpAt(2);
        show(endingAt(5));
        watches.left(HashRange.ALL);

        assertThat(poll(gone)).isEqualTo("records up to 5, end -1");
        session.follow(PartitionRef.named(TOPIC), 4, 1);
        assertThat(poll(gone)).isEqualTo("NOT_LEADER_OR_FOLLOWER");
    }

    @Test
    void aDeletionEndsABacklog() {
        session.follow(PartitionRef.named(TOPIC), 0, 1);
        poll(endingAt(9));
        session.follow(PartitionRef.named(TOPIC), 4, 1);

        show(MISSING);

        assertThat(poll(MISSING)).isEqualTo("UNKNOWN_TOPIC_OR_PARTITION");
    }

    @Test
    void aTopicThatHasShrunkTakesALook() {
        caughtUpAt(5);

        show(endingAt(1));

        assertThat(poll(endingAt(1))).isEqualTo("OFFSET_OUT_OF_RANGE");
    }

    private void caughtUpAt(int end) {
        session.follow(PartitionRef.named(TOPIC), end, 1);
        poll(endingAt(end));
    }

    private void show(TopicStateResult result) {
        watches.durable(Map.of(PartitionRef.named(TOPIC), result));
    }

    private TopicStateResult endingAt(int end) {
        Topic topic = Topic.created(TOPIC);
        topic.store(new Append(TOPIC, topic.hash(), Append.NO_PRODUCER, 0, 0, end, 0, ByteBuffer.allocate(1)), log, 0);
        return new TopicStateResult(Outcome.OK, topic.view());
    }

    private String poll(TopicStateResult ifLookedAt) {
        for (SessionCursor cursor : session.takeDue(1)) {
            TopicView unread = cursor.unread();
            PollResult finding = unread == null ? new PollResult(cursor, ifLookedAt) : new PollResult(cursor, unread);
            boolean news = cursor.isNews(finding);
            cursor.reported(finding);
            if (!news) {
                break;
            }
            session.enqueue(cursor);
            return finding.hasBacklog()
                    ? "records up to " + finding.end() + ", end "
                            + finding.describe((short) 12).highWatermark()
                    : finding.error().name();
        }
        return "nothing";
    }
}
