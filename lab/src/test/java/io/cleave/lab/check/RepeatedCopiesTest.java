package io.cleave.lab.check;

import static io.cleave.lab.check.Script.*;
import static io.cleave.lab.check.Violation.SPLIT_OVERDUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Change;
import io.cleave.core.table.Child;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A split has copied 600 topics at 10 a second, and gets a new destination. Its count next rises some seconds later. */
class RepeatedCopiesTest {
    private static final Incarnation EARLIER = new Incarnation(4, 4);
    private static final Incarnation ALSO_EARLIER = new Incarnation(5, 4);

    private final Script run;

    RepeatedCopiesTest(@TempDir Path folder) {
        run = new Script(folder);
        run.commit(0, ofEarlierBuild(EARLIER), ofEarlierBuild(ALSO_EARLIER));
    }

    @ParameterizedTest
    @CsvSource({"104, false", "106, true"})
    void anEarlierBuildGetsTheTimeThatThePaceDemandsAndNoMore(int seconds, boolean isOverdue) {
        replace(TWO, EARLIER, 10);
        goOnAfter(seconds, EARLIER, isOverdue);
    }

    @ParameterizedTest
    @CsvSource({"44, false", "46, true"})
    void thisBuildGetsNone(int seconds, boolean isOverdue) {
        replace(TWO, THREE, 10);
        goOnAfter(seconds, THREE, isOverdue);
    }

    @ParameterizedTest
    @CsvSource({"44, false", "46, true"})
    void norDoesOneThatCanTakeUpTheCopyOfItsOwnBuild(int seconds, boolean isOverdue) {
        replace(ALSO_EARLIER, EARLIER, 10);
        goOnAfter(seconds, EARLIER, isOverdue);
    }

    @ParameterizedTest
    @CsvSource({"44, false", "46, true"})
    void norOneWithoutAPace(int seconds, boolean isOverdue) {
        replace(TWO, EARLIER, 0);
        goOnAfter(seconds, EARLIER, isOverdue);
    }

    @ParameterizedTest
    @CsvSource({"69, false", "71, true"})
    void aFasterPaceShortensWhatIsLeft(int seconds, boolean isOverdue) {
        replace(TWO, EARLIER, 10);
        run.commit(21_000, paced(EARLIER, 600, 80));
        goOnAfter(seconds, EARLIER, isOverdue);
    }

    @ParameterizedTest
    @CsvSource({"64, false", "66, true"})
    void theTimeEndsWhenThisBuildTakesOver(int seconds, boolean isOverdue) {
        replace(TWO, EARLIER, 10);
        run.commit(21_000, paced(THREE, 600, 10));
        goOnAfter(seconds, THREE, isOverdue);
    }

    @ParameterizedTest
    @CsvSource({"54, false", "56, true"})
    void orWhenTheCountRises(int seconds, boolean isOverdue) {
        replace(TWO, EARLIER, 10);
        run.commit(11_000, paced(EARLIER, 601, 10));
        goOnAfter(seconds, EARLIER, isOverdue);
    }

    private void replace(Incarnation first, Incarnation second, int pace) {
        run.commit(10, paced(first, 0, pace)).commit(990, paced(first, 600, pace));
        run.commit(1000, paced(second, 600, pace));
    }

    private void goOnAfter(int seconds, Incarnation destination, boolean isOverdue) {
        long millis = 1000 + 1000L * seconds;
        run.commit(millis, paced(destination, 700, 10)).commit(millis + 10, paced(TWO, 700, 10));
        assertThat(run.cutover(millis + 20).done(millis + 30).violations())
                .isEqualTo(isOverdue ? List.of(SPLIT_OVERDUE) : List.of());
    }

    private static Change paced(Incarnation destination, long copied, int pace) {
        List<Child> children = List.of(
                new Child(2, LOWER, destination, Incarnation.NONE, 1000, copied, 1),
                new Child(3, UPPER, Incarnation.NONE, Incarnation.NONE, 1000, 0, 1));
        Split.Terms terms = new Split.Terms(pace, false, -1, "", "");
        return new Change.PutSplit(
                new Split(1, 0, ONE, Phase.INTENT, children, terms, 0, new Split.Timeline(0, 0, 0, 0, "")));
    }

    private static Change ofEarlierBuild(Incarnation node) {
        NodeInfo info = new NodeInfo(node.node(), "m", NOWHERE, NOWHERE, NOWHERE, FormatLevel.SIXTH, "");
        return new Change.PutMember(new Member(info, 0, node, true, false));
    }
}
