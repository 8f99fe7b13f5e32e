package io.cleave.core.topic.settings;

import static io.cleave.core.topic.settings.TopicSetting.RETENTION_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Retention;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SizeLimitTest {
    private static final SettingRules RULES = new SettingRules(Retention.DEFAULT, FormatLevel.newest());

    @Test
    void anEditThatTheFirstReleaseParsedSetsNoLimit() {
        TopicSettings settings = given(0);
        assertThat(settings.retentionBytes()).isEqualTo(TopicSettings.UNLIMITED);
        assertThat(RULES.valueOf(RETENTION_BYTES, settings)).isEqualTo("-1");
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 0, 1, 2, Long.MAX_VALUE})
    void aLimitIsShownAndAppliedAsGiven(long bytes) throws Exception {
        TopicSettings settings = given(RULES.parse(RETENTION_BYTES, Long.toString(bytes)));
        assertThat(settings.retentionBytes()).isEqualTo(bytes < 0 ? TopicSettings.UNLIMITED : bytes);
        assertThat(RULES.valueOf(RETENTION_BYTES, settings)).isEqualTo(Long.toString(bytes));
        assertThat(settings.hasAmbiguousSizeLimit()).isFalse();
    }

    @Test
    void aLimitOfZeroWaitsUntilEveryNodeReadsItRightly() {
        assertThatThrownBy(() -> new SettingRules(Retention.DEFAULT, FormatLevel.FOURTH).parse(RETENTION_BYTES, "0"))
                .hasMessageContaining("retention.bytes=0 needs format level 5");
    }

    private static TopicSettings given(long stored) {
        return new SettingsEdit(Map.of(RETENTION_BYTES, stored), Set.of()).applyTo(TopicSettings.NONE);
    }
}
