package io.cleave.core.node.serve;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.load.Load;
import io.cleave.core.log.ListWriter;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Control;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadSurveyorTest {
    private static final long MILLI = 1_000_000;

    private final LoadSurveyor askedAt100 = new LoadSurveyor(
            new Address("asker", 1),
            new Control.Survey(0, 0, HashRange.ALL),
            new OwnerState(new Incarnation(0, 1), ListWriter.log(1, new ArrayList<>())),
            Load.NONE,
            100 * MILLI);

    @ParameterizedTest
    @CsvSource({"0, 100, 1", "102, 102, 1", "102, 105, 4", "102, 900, 8"})
    void onlyALateStepDoesMoreAndNeverAllAtOnce(long dueAtMillis, long nowMillis, int stretches) {
        assertThat(askedAt100.stretchesAt(nowMillis * MILLI, dueAtMillis * MILLI))
                .isEqualTo(stretches);
    }
}
