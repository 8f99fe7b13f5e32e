package io.cleave.core.topic.settings;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ConcurrentPolicyEditsTest {
    @Test
    void bothCountThoughTheEarlierTicketArrivesLast() {
        TopicSettings settings =
                edit("compact", true).applyTo(edit("delete", false).applyTo(TopicSettings.NONE, 2), 1);

        String policy = CleanupPolicy.describe(settings.valueOf(TopicSetting.CLEANUP_POLICY));
        assertThat(policy).doesNotContain("delete");
        KnownBug.stillShows(
                "concurrent-policy-edit-lost", () -> assertThat(policy).isEqualTo("compact"));
    }

    private static SettingsEdit edit(String word, boolean adds) {
        return new SettingsEdit(
                Map.of(
                        TopicSetting.CLEANUP_POLICY,
                        CleanupPolicy.editOf(CleanupPolicy.parse(word).orElseThrow(), adds)),
                Set.of());
    }
}
