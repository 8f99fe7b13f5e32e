package io.cleave.core.sim;

import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.rewrite.RewriteLimits;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.settings.TopicSetting;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a pass that takes long, or comes late, must still achieve. */
class SlowRewriteTest {
    private static final int RECORDS = 12;
    private static final int MAX_LAG_SECONDS = 60;

    /** Its first blocks reach a cut, while the topic itself needs only a log that doesn't age. */
    @Test
    void aRoundWaitsForIt() throws IOException {
        Seeds.runAll(1, "mvn -pl core test -Dtest=SlowRewriteTest", (seed, trace) -> {
            ClusterShape shape = ClusterShape.plain();
            RewriteLimits oneBatchAtATime = new RewriteLimits(1, 1, 1, 1 << 20, 2, 1, 1, 100, 1 << 30);
            Scenario.idle(shape.withLimits(shape.limits().withRewrites(oneBatchAtATime)), SlowRewriteTest::play);
        });
    }

    @Test
    void itBeginsEarlyEnoughForTheLongestLag() {
        Scenario.idle(0, null, ClusterShape.plain(), s -> {
            ScriptedKeptTopic topic = withLags(s, 0);
            s.cluster.fakeLogs().stalledReads = 1;
            secondsUntilCompacted(s, topic, 0);

            assertThat(secondsUntilCompacted(s, topic, 1)).isLessThanOrEqualTo(MAX_LAG_SECONDS);
        });
    }

    @Test
    void theShortestLagIsAPartOfTheLongestAndIsKept() {
        Scenario.idle(
                0,
                null,
                ClusterShape.plain(),
                s -> assertThat(secondsUntilCompacted(s, withLags(s, 20), 0)).isBetween(21, MAX_LAG_SECONDS));
    }

    private static ScriptedKeptTopic withLags(Scenario s, int minSeconds) {
        ScriptedKeptTopic topic = new ScriptedKeptTopic(s, "timed");
        s.cluster.fakeLogs().expiry.start(s.cluster, Duration.ofDays(1));
        s.manage(s.ownerOf("timed"), TopicAction.CREATE, "timed");
        topic.configure(Map.of(
                TopicSetting.CLEANUP_POLICY,
                1L,
                TopicSetting.MIN_COMPACTION_LAG_MS,
                minSeconds * 1000L,
                TopicSetting.MAX_COMPACTION_LAG_MS,
                MAX_LAG_SECONDS * 1000L));
        s.world.runFor(5 * SECOND);
        return topic;
    }

    /** Rounded up, for a record that it appends. */
    private static int secondsUntilCompacted(Scenario s, ScriptedKeptTopic topic, int offset) {
        topic.append(offset);
        long from = s.world.now();
        while (topic.view().archive().cleaned().to() <= offset && s.world.now() - from < 300 * SECOND) {
            s.world.runFor(SECOND / 4);
        }
        return (int) ((s.world.now() - from) / SECOND) + 1;
    }

    private static void play(Scenario s) {
        FakeLogs logs = s.cluster.fakeLogs();
        ScriptedKeptTopic topic = new ScriptedKeptTopic(s, "slow");
        logs.expiry.spare(topic.ownersLog());
        logs.expiry.start(s.cluster, Duration.ofSeconds(1));
        for (int key = 0; key < RECORDS; key++) {
            topic.append(key);
        }
        topic.move();

        logs.stalledReads = 1;
        topic.configure(Map.of(TopicSetting.CLEANUP_POLICY, 1L, TopicSetting.RETENTION_MS, -1L));
        s.world.runFor(200 * SECOND);
        logs.stalledReads = 0;

        assertThat(topic.view().archive().cleaned().to()).isEqualTo(RECORDS);
        assertThat(topic.countRecords()).isEqualTo(RECORDS);
    }
}
