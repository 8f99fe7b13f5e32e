package io.cleave.core.sim;

import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.topic.settings.TopicSetting;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The disks of a kept topic's first records are away for many retentions, while it moves on and is written to. */
class UnreadableRecordTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void otherLogsExpireMeanwhileAndNoRecordIsLost(boolean wereArchived) {
        Scenario.idle(s -> {
            FakeLogs logs = s.cluster.fakeLogs();
            ScriptedKeptTopic topic = new ScriptedKeptTopic(s, "slow");
            logs.expiry.start(s.cluster, Duration.ofSeconds(8));
            topic.append(0);
            topic.configure(Map.of(TopicSetting.RETENTION_MS, -1L));
            while (wereArchived && topic.view().archive().archivedTo() == 0) {
                s.world.runFor(SECOND);
            }
            long away = wereArchived ? topic.view().archive().needs().get(0).logId() : topic.ownersLog();
            logs.unreadable.add(away);
            topic.move();
            topic.append(1);
            long ofTail = topic.ownersLog();

            s.world.runFor(40 * SECOND);
            Map<Long, Long> written = logs.durableEnds();
            s.world.runFor(80 * SECOND);

            if (!wereArchived) {
                long endOfTail = Objects.requireNonNull(written.remove(ofTail));
                KnownBug.stillShows(
                        "lost-record-stops-all-expiry",
                        () -> assertThat(logs.expiry.firstKept(ofTail)).isGreaterThanOrEqualTo(endOfTail));
            }
            written.forEach((logId, end) -> assertThat(logs.expiry.firstKept(logId) >= end)
                    .as("whether log %d has expired", logId)
                    .isEqualTo(logId != away));
            assertThat(holdUps(s)).singleElement().asString().contains("topic slow");
            assertThat(topic.countRecords()).isEqualTo(2);

            logs.unreadable.clear();
            s.world.runFor(30 * SECOND);

            written.forEach(
                    (logId, end) -> assertThat(logs.expiry.firstKept(logId)).isGreaterThanOrEqualTo(end));
            assertThat(holdUps(s)).isEmpty();
            assertThat(topic.countRecords()).isEqualTo(2);
        });
    }

    private static List<String> holdUps(Scenario s) {
        return s.cluster.leader().overview().expiry().holdUps();
    }
}
