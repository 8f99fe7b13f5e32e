package io.cleave.server.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicStateResult;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A crowd of sessions that follow one topic, and don't poll. The parameter says whether they are live. */
class IdleReadersTest {
    private static final PartitionRef TOPIC = PartitionRef.named("a");
    private static final TopicStateResult EMPTY =
            new TopicStateResult(Outcome.OK, Topic.created("a").view());

    private static final int TOO_MANY = 50_001;

    private final Watches watches = new Watches();
    private final Queue<Runnable> readersThread = new ArrayDeque<>();

    /** It takes a second. Telling every session of every change would take hours. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(value = 1, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void theyCostAChangeNothing(boolean live) {
        List<Session> crowd = crowd(100_000, live, TOPIC);
        crowd(100_000, live, TOPIC.inLife(12345));

        for (int i = 0; i < 1_000_000; i++) {
            change();
        }

        assertThat(crowd).allMatch(IdleReadersTest::looks);
    }

    @Test
    @Timeout(value = 1, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void norDoesOneThatLeavesTheViewAsItWasThoughTheReadersThreadKeepsUp() {
        List<Session> crowd = crowd(100_000, true, TOPIC);

        for (int i = 0; i < 1_000_000; i++) {
            watches.durable(Map.of(TOPIC, EMPTY));
            while (!readersThread.isEmpty()) {
                readersThread.remove().run();
            }
        }

        assertThat(crowd).noneMatch(IdleReadersTest::looks);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPollThatOvertakesTheTellingStillLooksAndHearsOfLaterChanges(boolean live) {
        List<Session> crowd = crowd(TOO_MANY, live, TOPIC);
        Session session = crowd.get(0);
        for (int round = 0; round < 3; round++) {
            change();
            assertThat(crowd).allMatch(IdleReadersTest::looks);
            assertThat(crowd).noneMatch(IdleReadersTest::looks);
        }

        boolean[] woken = {false};
        session.sleep(() -> woken[0] = true);
        assertThat(woken[0]).isFalse();
        change();
        readersThread.forEach(Runnable::run);
        assertThat(woken[0]).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theirEndLeavesALaterReaderWatchingAndNothingElse(boolean live) {
        List<Session> crowd = crowd(TOO_MANY, live, TOPIC);
        change();
        Session later = crowd(1, live, TOPIC).get(0);

        crowd.forEach(session -> session.forget(TOPIC));
        assertThat(crowd).noneMatch(IdleReadersTest::looks);

        boolean[] woken = {false};
        later.sleep(() -> woken[0] = true);
        change();
        assertThat(woken[0]).isTrue();
        later.close();
        assertThat(watches.changed(TOPIC.hash())).isFalse();
        assertThat(watches.cursors()).isZero();
    }

    private List<Session> crowd(int count, boolean live, PartitionRef topic) {
        List<Session> crowd = IntStream.rangeClosed(1, count)
                .mapToObj(id -> new Session(id, live, false, watches, readersThread::add))
                .toList();
        crowd.forEach(session -> session.follow(topic, 0, 1));
        assertThat(crowd).allMatch(IdleReadersTest::looks);
        return crowd;
    }

    private void change() {
        if (watches.changed(TOPIC.hash())) {
            watches.durable(Map.of(TOPIC, new TopicStateResult(Outcome.NO_SUCH_TOPIC, null)));
        }
    }

    private static boolean looks(Session session) {
        List<SessionCursor> due = session.takeDue(1);
        due.forEach(cursor -> cursor.reported(new PollResult(cursor, EMPTY)));
        return !due.isEmpty() && due.get(0).unread() == null;
    }
}
