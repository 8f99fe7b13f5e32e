package io.cleave.core.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.archive.Archive;
import io.cleave.core.archive.Cleaned;
import io.cleave.core.archive.Extent;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.topic.CompactionState;
import io.cleave.core.topic.KeptView;
import io.cleave.core.topic.TopicRetention;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** How much a rewrite copies, and when a time asks for one. */
class RewriteScopeTest {
    private static final long SECOND = 1_000_000_000;

    private final LoneTopic lone = new LoneTopic();

    @Test
    void onFullDisksOnlyWhatLiesInTheCutIsCopied() {
        lone.limits = new RewriteLimits(2, 1, 100, 200, 2, 1000, 1, 100, 1);
        lone.scope = RewritePlan.Scope.CUT;
        lone.append(40);

        lone.rewrite(0, null, 2);
        Extent first = lone.topic.keptView().archive().root();
        lone.rewrite(0, new RewritePlan.Pass(40, 0, 0), 5);

        Archive archive = lone.topic.keptView().archive();
        assertThat(archive.archivedTo()).isEqualTo(5);
        assertThat(archive.cleaned().to()).isZero();
        assertThat(segments()).startsWith(first);
        assertThat(LoneTopic.read(lone.topic.view(), lone)).hasSize(40);
    }

    @Test
    void aTimedPassLeavesWhatItDoesNotChangeWhereItIs() {
        lone.append(40);
        lone.rewrite(0, null);
        List<Extent> before = segments();
        lone.append(1);

        lone.scope = RewritePlan.Scope.CHANGES;
        lone.rewrite(0, new RewritePlan.Pass(41, 0, 0), 0);

        assertThat(segments()).containsAll(before);
        assertThat(lone.topic.keptView().archive().cleaned().to()).isEqualTo(41);
        assertThat(LoneTopic.read(lone.topic.view(), lone)).hasSize(41);
    }

    @Test
    void theLongestLagHoldsForALargeTopicWhileTheBudgetLasts() {
        lone.topic.configure(new TopicSettings(
                1, Map.of(TopicSetting.CLEANUP_POLICY, 1L, TopicSetting.MAX_COMPACTION_LAG_MS, 5000L)));
        lone.append(2);
        Extent large = new Extent(Extent.DIRECTORY, new RecordPosition(LoneTopic.LOG, 0, 0), 0, 1, 0, 8 << 20);
        CompactionState state =
                new CompactionState(lone.topic, new Archive(0, 1, 1, Cleaned.NOTHING, large, List.of()));

        assertThat(state.isPassDue(1 << 20, true, 0)).isFalse();
        assertThat(state.isPassDue(1 << 20, true, 4 * SECOND)).isFalse();
        KnownBug.stillShows(
                "max-lag-is-no-limit",
                () -> assertThat(state.isPassDue(1 << 20, false, 5 * SECOND)).isTrue());
        assertThat(state.isPassDue(1 << 20, true, 5 * SECOND)).isTrue();
    }

    @Test
    void aKeptTopicThatAMisreadLimitEmptiedIsSecuredAgainWithItsRecords() {
        lone.topic.configure(
                new TopicSettings(1, Map.of(TopicSetting.RETENTION_BYTES, 0L, TopicSetting.RETENTION_MS, -1L)));
        lone.append(20);
        lone.topic.deleteBefore(20);
        lone.append(2);

        assertThat(TopicRetention.undelete(lone.topic)).isTrue();

        assertThat(RewritePlan.Standing.of(lone.topic, 0, true).needsSecuring()).isTrue();
        lone.rewrite(0, null);
        assertThat(LoneTopic.read(lone.topic.view(), lone)).hasSize(22);
        lone.topic.deleteBefore(5);
        assertThat(TopicRetention.undelete(lone.topic))
                .as("with live records that only its archive may have")
                .isFalse();
    }

    private List<Extent> segments() {
        KeptView view = lone.topic.keptView();
        return view.archiveIn(lone)
                .segmentsOf(Objects.requireNonNull(view.archive().root()))
                .join();
    }
}
