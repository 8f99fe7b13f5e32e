package io.cleave.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FutureTimestampTest {
    private static final PartitionRef TOPIC = PartitionRef.named("timed");
    private static final long SOUND = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();
    private static final long IN_MICROSECONDS = 1000 * SOUND;

    @Test
    void aTimeInTheWrongUnitIsRefusedUnlessTheTopicAllowsOrReplacesIt() {
        assertOutcome(TopicSettings.NONE, SOUND, Outcome.OK);
        assertOutcome(TopicSettings.NONE, IN_MICROSECONDS, Outcome.TOO_FAR_AHEAD);
        assertOutcome(with(TopicSetting.MESSAGE_TIMESTAMP_AFTER_MAX_MS, Long.MAX_VALUE), IN_MICROSECONDS, Outcome.OK);
        assertOutcome(with(TopicSetting.MESSAGE_TIMESTAMP_TYPE, 1), IN_MICROSECONDS, Outcome.OK);
    }

    @Test
    void onlyATopicsOwnLimitDependsOnTheClockBeingRight() {
        TopicSettings strict = with(TopicSetting.MESSAGE_TIMESTAMP_AFTER_MAX_MS, 1000);

        assertThat(TopicSettings.NONE.refusesTimestamp(SOUND, 0)).isFalse();
        assertThat(strict.refusesTimestamp(SOUND + 1000, SOUND)).isFalse();
        assertThat(strict.refusesTimestamp(SOUND + 1001, SOUND)).isTrue();
        assertThat(strict.refusesTimestamp(Long.MIN_VALUE, SOUND)).isFalse();
    }

    private static TopicSettings with(TopicSetting setting, long value) {
        return TopicSettings.NONE.changedTo(Map.of(setting, value));
    }

    private static void assertOutcome(TopicSettings settings, long timestamp, Outcome expected) {
        Scenario.idle(s -> {
            NodeHost owner = s.ownerOf(TOPIC.topic());
            s.order(owner, TopicOrder.of(TopicAction.CREATE, TOPIC).with(settings));
            Append append = new Append(TOPIC, false, 1, 0, 0, 1, timestamp, ByteBuffer.allocate(8));

            assertThat(s.appendAll(owner, List.of(append)).get(0).outcome()).isEqualTo(expected);
        });
    }
}
