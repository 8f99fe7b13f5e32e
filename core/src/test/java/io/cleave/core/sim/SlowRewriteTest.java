package io.cleave.core.sim;

import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.rewrite.RewriteLimits;
import io.cleave.core.topic.settings.TopicSetting;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A pass takes so long that its first blocks reach a cut, while the topic itself needs only a log that doesn't age. */
class SlowRewriteTest {
    private static final int RECORDS = 12;

    @Test
    void aRoundWaitsForIt() throws IOException {
        Seeds.runAll(1, "mvn -pl core test -Dtest=SlowRewriteTest", (seed, trace) -> {
            ClusterShape shape = ClusterShape.plain();
            RewriteLimits oneBatchAtATime = new RewriteLimits(1, 1, 1, 1 << 20, 2, 1, 1, 100, 1 << 30);
            Scenario.idle(shape.withLimits(shape.limits().withRewrites(oneBatchAtATime)), SlowRewriteTest::play);
        });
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
