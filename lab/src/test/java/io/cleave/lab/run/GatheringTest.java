package io.cleave.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Phase;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.history.RunRecord.Happening;
import java.util.List;
import org.junit.jupiter.api.Test;

class GatheringTest {
    private static final String VICTIMS = "store-1, store-2";

    @Test
    void partsThatStruckInAPhaseAgreeThoughEachHadItsOwnMargin() {
        Happening early = struck(EventState.withMargin(VICTIMS, 3_200, Phase.CUTOVER), 1_000);
        Happening late = struck(EventState.withMargin(VICTIMS, 2_900, Phase.CUTOVER), 1_300);

        assertThat(Gathering.together(List.of(late, early)).firedAt()).isEqualTo(1_000);
    }

    @Test
    void aFaultNeverFiredIfPartsChoseOtherVictimsOrOneMissedItsPhase() {
        Happening first = struck(EventState.withMargin(VICTIMS, 3_200, Phase.CUTOVER), 1_000);
        List<Happening> others = List.of(
                struck(EventState.withMargin("store-1, store-3", 3_200, Phase.CUTOVER), 1_000),
                struck(VICTIMS, RunRecord.NEVER));

        assertThat(others)
                .noneMatch(other -> Gathering.together(List.of(first, other)).fired());
    }

    @Test
    void partsThatStruckSecondsApartAreReported() {
        assertThat(Gathering.together(List.of(struck(VICTIMS, 1_000), struck(VICTIMS, 5_000_000)))
                        .struckApart())
                .isTrue();
        assertThat(Gathering.together(List.of(struck(VICTIMS, 1_000), struck(VICTIMS, 500_000)))
                        .struckApart())
                .isFalse();
    }

    private static Happening struck(String detail, long at) {
        return new Happening("kill", detail, true, at, RunRecord.NEVER);
    }
}
