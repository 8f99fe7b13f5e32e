package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.FormatLevel;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a full restart in mid-split costs the lease holder, in counts that may grow no faster than the cluster. */
class LargeRestartTest {
    @Test
    void fourTimesTheClusterCostsFourTimesAsMuch() throws ReflectiveOperationException {
        CallCounter counter = new CallCounter();
        Map<String, Long> small = counted(counter, 250, 10_000);
        Map<String, Long> large = counted(counter, 1000, 10_000);

        for (String count : List.of("work", "watchingWork", "messages", "bytes")) {
            assertThat(large.get(count)).as(count).isPositive().isLessThanOrEqualTo((long)
                    (4.4 * small.getOrDefault(count, 0L)));
        }
        for (String count : List.of("commits", "emptyTurnWork", "repeatedStatusWork")) {
            assertThat(large.get(count)).as(count).isPositive().isLessThanOrEqualTo(small.get(count));
        }
        assertThat(large.get("bytes")).as("bytes for 1,000 nodes").isLessThan(200_000);
        assertThat(large.get("servedAfterMs")).isLessThan(4000);
        assertThat(large.get("strayed")).isZero();
    }

    @Test
    void aThousandNodesThatReturnTogetherTakeAFewCommits() {
        Map<String, Long> counts = LargeRestart.play(1000, FormatLevel.SECOND, 0);

        assertThat(counts.get("commits")).isLessThanOrEqualTo(8);
        assertThat(counts.get("strayed")).isZero();
    }

    @Test
    void levelOneGetsThereWithTheOldChanges() {
        Map<String, Long> counts = LargeRestart.play(250, FormatLevel.FIRST, 1000);
        assertThat(counts.get("wholeOwnerChanges")).isZero();

        assertThat(counts.get("strayed")).isZero();
    }

    @Test
    void aRestartThatOutlastsTheLongestGraceEndsAllTheSame() {
        Map<String, Long> counts = LargeRestart.play(100, FormatLevel.SECOND, 75_000);

        assertThat(counts.get("servedAfterMs")).isLessThan(4000);
    }

    @SuppressWarnings("unchecked")
    private static Map<String, Long> counted(CallCounter counter, int nodes, int returnMs)
            throws ReflectiveOperationException {
        return (Map<String, Long>) counter.loadClass(LargeRestart.class.getName())
                .getMethod("play", int.class, int.class, int.class)
                .invoke(null, nodes, FormatLevel.SECOND, returnMs);
    }
}
