package io.cleave.server.kafka.common;

import static io.cleave.core.topic.settings.TopicSetting.MESSAGE_TIMESTAMP_AFTER_MAX_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Table;
import io.cleave.core.topic.settings.SettingRules;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ConfigMessagesTest {
    @Test
    void theDefaultLimitOnTimestampsIsShownWhereItApplies() {
        assertThat(shownAt(FormatLevel.SIXTH)).contains(MESSAGE_TIMESTAMP_AFTER_MAX_MS);
        assertThat(shownAt(FormatLevel.FIFTH)).doesNotContain(MESSAGE_TIMESTAMP_AFTER_MAX_MS);
    }

    private static Set<TopicSetting> shownAt(int level) {
        return ConfigMessages.shownFor(TopicSettings.NONE, new SettingRules(Table.UNSEEDED.retention(), level));
    }
}
