package io.cleave.core.coordinator.split;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.coordinator.request.Cut;
import io.cleave.core.load.Load;
import io.cleave.core.protocol.Control.Slice;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TopicNames;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CutPlannerTest {
    private static final HashRange RANGE = new HashRange(0, 59);

    @Test
    void theCutSharesOutLoadRatherThanHashes() {
        CutPlanner planner = planner(40, 10, 20, 10, 10, 10);
        List<Slice> pieces = planner.pieces(new Cut.ByLoad(2));
        assertThat(pieces).map(piece -> piece.load().total()).containsExactly(50.0, 50.0);
        assertThat(planner.staying(pieces).topics())
                .as("a tie keeps the most topics in place")
                .isEqualTo(400);
    }

    @Test
    void oneVeryBusySliceDoesNotSkewTheRest() {
        CutPlanner planner = planner(10, 600, 10, 10, 10, 10);
        List<Slice> pieces = planner.pieces(new Cut.ByLoad(4));
        assertThat(pieces).map(piece -> piece.load().total()).containsExactly(10.0, 600.0, 20.0, 20.0);
        assertThat(planner.staying(pieces).load().total()).isEqualTo(20);
    }

    @Test
    void recordsThatComeInFewBatchesCountForMoreThanTheyCost() {
        List<Slice> slices = IntStream.range(0, 60)
                .mapToObj(i -> new Slice(
                        new HashRange(i, i), 10, i == 0 ? new Load(2300, 300, 0, 0, 0, 0) : Load.ofAppends(65)))
                .toList();
        CutPlanner planner = new CutPlanner(RANGE, slices);

        assertThat(planner.pieces(new Cut.ByLoad(2))).allSatisfy(piece -> {
            assertThat(piece.load().appends())
                    .isLessThan(0.6 * planner.whole().load().appends());
            assertThat(piece.load().total())
                    .isLessThan(0.6 * planner.whole().load().total());
        });
    }

    @Test
    void anIdlePartitionIsCutByTopics() {
        assertThat(planner(0.1, 0, 0, 0, 0, 0).pieces(new Cut.ByLoad(3)))
                .map(Slice::topics)
                .containsExactly(200L, 200L, 200L);
    }

    @Test
    void anEmptyPartitionIsCutByWidthEvenIfItIsTheWholeRing() {
        List<Slice> pieces = new CutPlanner(HashRange.ALL, List.of(new Slice(HashRange.ALL, 0, Load.NONE)))
                .pieces(new Cut.ByLoad(2));
        assertThat(pieces)
                .map(Slice::range)
                .containsExactly(new HashRange(Long.MIN_VALUE, -1), new HashRange(0, Long.MAX_VALUE));
    }

    @Test
    void givenPointsAreSortedAndMustLieInside() {
        CutPlanner planner = planner(10, 10, 10, 10, 10, 10);
        assertThat(planner.pieces(new Cut.At(List.of(45L, 10L))))
                .map(Slice::topics)
                .containsExactly(100L, 350L, 150L);
        assertThatThrownBy(() -> planner.pieces(new Cut.At(List.of(0L)))).hasMessageContaining("doesn't divide");
        assertThatThrownBy(() -> planner.pieces(new Cut.At(List.of(60L)))).hasMessageContaining("doesn't divide");
    }

    @Test
    void anIsolatedTopicGetsARangeOfItsOwn() {
        long hash = TopicNames.hash("orders");
        CutPlanner planner = new CutPlanner(HashRange.ALL, List.of(new Slice(HashRange.ALL, 500, Load.ofAppends(100))));
        assertThat(planner.pieces(new Cut.Isolating("orders")))
                .map(Slice::range)
                .hasSize(3)
                .contains(new HashRange(hash, hash));
    }

    @Test
    void aRangeOfOneHashCannotBeSplit() {
        HashRange one = new HashRange(7, 7);
        assertThatThrownBy(() ->
                        new CutPlanner(one, List.of(new Slice(one, 1, Load.ofAppends(9000)))).pieces(new Cut.ByLoad(2)))
                .hasMessageContaining("move it instead");
    }

    private static CutPlanner planner(double... loads) {
        return new CutPlanner(
                RANGE,
                IntStream.range(0, loads.length)
                        .mapToObj(i -> new Slice(new HashRange(10L * i, 10L * i + 9), 100, Load.ofAppends(loads[i])))
                        .toList());
    }
}
