package io.cleave.core.topic.settings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ConcurrentPolicyEditsTest {
    @Test
    void twoEditsGiveWhatSomeOrderOfThemGives_thoughTheEarlierTicketArrivesLast() {
        List<SettingsEdit> edits = new ArrayList<>(List.of(
                edit("compact", true),
                edit("compact", false),
                edit("delete", true),
                edit("delete", false),
                new SettingsEdit(Map.of(), Set.of(TopicSetting.CLEANUP_POLICY))));
        for (long policy = 0; policy < 4; policy++) {
            edits.add(new SettingsEdit(Map.of(TopicSetting.CLEANUP_POLICY, policy), Set.of()));
        }
        for (SettingsEdit first : edits) {
            TopicSettings start = first.applyTo(TopicSettings.NONE);
            edits.forEach(slow -> edits.forEach(quick -> race(start, slow, quick)));
        }
    }

    private static void race(TopicSettings start, SettingsEdit slow, SettingsEdit quick) {
        TopicSettings between = quick.applyTo(start, 2);
        TopicSettings end = slow.applyTo(between, slow.wouldBeLost(between, 1) ? 3 : 1);

        assertThat(policyOf(end))
                .isIn(policyOf(slow.applyTo(quick.applyTo(start))), policyOf(quick.applyTo(slow.applyTo(start))));
    }

    private static String policyOf(TopicSettings settings) {
        return CleanupPolicy.describe(settings.valueOf(TopicSetting.CLEANUP_POLICY));
    }

    private static SettingsEdit edit(String word, boolean adds) {
        return new SettingsEdit(
                Map.of(
                        TopicSetting.CLEANUP_POLICY,
                        CleanupPolicy.editOf(CleanupPolicy.parse(word).orElseThrow(), adds)),
                Set.of());
    }
}
