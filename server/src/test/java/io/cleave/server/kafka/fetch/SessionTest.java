package io.cleave.server.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicStateResult;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SessionTest {
    private static final TopicStateResult EMPTY_TOPIC =
            new TopicStateResult(Outcome.OK, Topic.created("any").view());

    private final Watches watches = new Watches();
    private final Session session = new Session(1, false, false, watches, Runnable::run);

    @Test
    void onlyTopicsThatChangedAreDue() {
        IntStream.range(0, 10_000).forEach(i -> session.follow(PartitionRef.named("t" + i), 0, 1));
        assertThat(poll(EMPTY_TOPIC)).hasSize(10_000);
        assertThat(poll(EMPTY_TOPIC)).isEmpty();

        change("t7", "t3", "t7", "unfollowed");

        assertThat(poll(EMPTY_TOPIC)).containsExactly("t7", "t3");
    }

    @Test
    void aReaderThatCaughtUpNeedsNoLookButOneThatMovedDoes() {
        session.follow(PartitionRef.named("a"), 0, 1);
        poll(EMPTY_TOPIC);

        session.follow(PartitionRef.named("a"), 0, 1);
        assertThat(poll(EMPTY_TOPIC)).isEmpty();
        session.follow(PartitionRef.named("a"), 5, 1);
        assertThat(poll(EMPTY_TOPIC)).containsExactly("a");
    }

    @Test
    void aChangeWakesASleeperEvenIfItCameJustBeforeTheSleep() {
        AtomicInteger wakes = new AtomicInteger();
        session.follow(PartitionRef.named("a"), 0, 1);
        poll(EMPTY_TOPIC);

        session.sleep(wakes::incrementAndGet);
        assertThat(wakes).hasValue(0);
        change("a", "a");
        assertThat(wakes).hasValue(1);
        session.sleep(wakes::incrementAndGet);
        assertThat(wakes).hasValue(2);
    }

    @Test
    void aMissingTopicIsReportedOnceAndThenWatched() {
        TopicStateResult missing = new TopicStateResult(Outcome.NO_SUCH_TOPIC, null);
        session.follow(PartitionRef.named("a"), 0, 1);

        assertThat(poll(missing)).containsExactly("a");
        assertThat(poll(missing)).isEmpty();
        change("a");
        assertThat(poll(EMPTY_TOPIC)).containsExactly("a");
    }

    @Test
    void aTopicThatLeftIsReportedUntilItIsForgotten() {
        TopicStateResult gone = new TopicStateResult(Outcome.NOT_OWNER, null);
        session.follow(PartitionRef.named("leaves"), 0, 1);
        session.follow(PartitionRef.named("stays"), 0, 1);
        poll(EMPTY_TOPIC);

        watches.left(new HashRange(TopicNames.hash("leaves"), TopicNames.hash("leaves")));

        assertThat(poll(gone)).containsExactly("leaves");
        assertThat(poll(gone)).containsExactly("leaves");
        session.forget(PartitionRef.named("leaves"));
        assertThat(poll(gone)).isEmpty();
    }

    @Test
    void closingASessionLeavesTheOthersWatching() {
        Session other = new Session(2, false, false, watches, Runnable::run);
        other.follow(PartitionRef.named("a"), 0, 1);
        session.follow(PartitionRef.named("a"), 0, 1);
        poll(EMPTY_TOPIC);

        other.close();
        change("a");

        assertThat(poll(EMPTY_TOPIC)).containsExactly("a");
        assertThat(watches.cursors()).isEqualTo(1);
    }

    @Test
    void aTopicsReadersMayComeAndGoInAnyNumber() {
        List<Session> crowd = IntStream.range(2, 50_000)
                .mapToObj(id -> new Session(id, false, false, watches, Runnable::run))
                .toList();
        for (int round = 0; round < 2; round++) {
            crowd.forEach(other -> other.follow(PartitionRef.named("a"), 0, 1));
            session.follow(PartitionRef.named("a"), 0, 1);
            poll(EMPTY_TOPIC);
            crowd.forEach(other -> other.forget(PartitionRef.named("a")));

            change("a");
            assertThat(poll(EMPTY_TOPIC)).containsExactly("a");
        }
        assertThat(watches.cursors()).isEqualTo(1);
    }

    private void change(String... topics) {
        Arrays.stream(topics).map(TopicNames::hash).forEach(watches::changed);
    }

    private List<String> poll(TopicStateResult result) {
        List<SessionCursor> due = session.takeDue(Integer.MAX_VALUE);
        for (SessionCursor cursor : due) {
            cursor.reported(new PollResult(cursor, result));
            session.enqueue(cursor);
        }
        return due.stream().map(cursor -> cursor.partition().topic()).toList();
    }
}
