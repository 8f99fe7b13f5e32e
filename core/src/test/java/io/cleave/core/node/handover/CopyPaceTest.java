package io.cleave.core.node.handover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Child;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyPaceTest {
    private static final int CHUNK_TOPICS = 512;
    private static final CopyPace FULL_SPEED = CopyPace.fullSpeed(CHUNK_TOPICS);

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 8})
    void aBusySourcesDestinationsShareOnePace(int ways) {
        assertThat((ways - 1) * topicsPerSecond(paceOf(ways, 40_000, 50_000), true))
                .isCloseTo(140_000, withinPercentage(1));
    }

    @Test
    void aQuietOrVeryLargePartitionIsCopiedAtFullSpeed() {
        assertThat(topicsPerSecond(paceOf(2, 40_000, 500), true)).isEqualTo(topicsPerSecond(FULL_SPEED, true));
        assertThat(topicsPerSecond(paceOf(2, 1_000_000, 50_000), true)).isEqualTo(topicsPerSecond(FULL_SPEED, true));
    }

    @Test
    void laterPassesGetFasterUpToFullSpeed() {
        CopyPace pace = paceOf(2, 40_000, 50_000);
        double first = topicsPerSecond(pace, true);
        pace.passEnded();
        assertThat(topicsPerSecond(pace, false)).isStrictlyBetween(first, 2 * first);

        for (int pass = 0; pass < 10_000; pass++) {
            pace.passEnded();
        }
        assertThat(topicsPerSecond(pace, false)).isEqualTo(topicsPerSecond(FULL_SPEED, false));
    }

    private static double topicsPerSecond(CopyPace pace, boolean isFirstPass) {
        return CopyPass.TARGET_FILL * pace.limit(isFirstPass) * 1e9 / pace.gapNanos();
    }

    private static CopyPace paceOf(int ways, int topics, double load) {
        List<Child> children = IntStream.range(0, ways)
                .mapToObj(i -> new Child(
                        i + 1,
                        HashRange.evenShare(i, ways),
                        i == 0 ? Incarnation.NONE : new Incarnation(i, 1),
                        Incarnation.NONE,
                        topics / ways,
                        0,
                        load / ways))
                .toList();
        Split.Terms terms = new Split.Terms(0, false, Split.Terms.NO_NEIGHBOUR, "", "");
        Split split = new Split(
                1, 0, new Incarnation(0, 1), Phase.INTENT, children, terms, 0, new Split.Timeline(0, 0, 0, 0, ""));
        return CopyPace.of(split, children.get(1), CHUNK_TOPICS);
    }
}
