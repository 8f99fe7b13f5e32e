package io.cleave.server.log.sim;

import io.cleave.core.sim.Seeds;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(QuietSimulation.class)
class ZoneSimulationTest {
    private static final String REPLAY = "mvn -Dquick -pl server -am test -Dtest=ZoneSimulationTest#";

    @Test
    void aLostZoneCostsNoRecordAndItsCopiesComeBack() throws IOException {
        Seeds.runAll(100, REPLAY + "aLost*", (seed, trace) -> new ZoneLoss(seed, trace).run());
    }

    @Test
    void anHeirDoesNotWaitForTheCopyInTheFailedWritersZone() throws IOException {
        Seeds.runAll(6, REPLAY + "anHeir*", (seed, trace) -> new ZoneLoss(seed, trace).runWithAReadAfterTheLoss());
    }

    @Test
    void everyOtherFaultEndsWithCopiesInThreeZones() throws IOException {
        Seeds.runAll(300, REPLAY + "every*", LogSimulation::runInZones);
    }

    @Test
    void restartsNeedNoThirdZoneAndOneOfTwoLostZonesIsEnough() throws IOException {
        Seeds.runAll(20, REPLAY + "restarts*", (seed, trace) -> new ZoneLoss(seed, trace).runWithFurtherFaults());
    }

    @Test
    void logsThatBeganWithTwoZonesDownNeedOnlyOneOfThem() throws IOException {
        Seeds.runAll(
                8, REPLAY + "logs*", (seed, trace) -> new ZoneLoss(seed, trace, 4, 4).runWithRestartsInTheLastZone());
    }
}
