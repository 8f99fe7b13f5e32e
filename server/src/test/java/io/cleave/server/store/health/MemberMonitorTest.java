package io.cleave.server.store.health;

import static io.cleave.server.store.health.MemberHealth.State.OUTSIDE_QUORUM;
import static io.cleave.server.store.health.MemberHealth.State.SERVING;
import static io.cleave.server.store.health.MemberHealth.State.UNREACHABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.config.Config;
import io.cleave.server.store.LocalEnsemble;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberMonitorTest {
    @Test
    void aMemberThatRunsWithoutAQuorumIsNotTakenToServe(@TempDir Path folder) {
        try (LocalEnsemble ensemble = LocalEnsemble.found(folder, 3);
                MemberMonitor monitor = new MemberMonitor(new Config(Map.of("store.members", ensemble.members())))) {
            awaitStates(monitor, SERVING, SERVING, SERVING);

            ensemble.stop(2, 3);
            ensemble.start(2);

            awaitStates(monitor, OUTSIDE_QUORUM, OUTSIDE_QUORUM, UNREACHABLE);
        }
    }

    @Test
    void aMemberThatHasJustStoppedIsMissedByWhoeverAsksAfresh(@TempDir Path folder) {
        try (LocalEnsemble ensemble = LocalEnsemble.found(folder, 1);
                MemberMonitor monitor = new MemberMonitor(new Config(Map.of("store.members", ensemble.members())))) {
            LocalEnsemble.await().until(() -> monitor.membersAfresh().get(0).state() == SERVING);

            ensemble.stopAll();

            assertThat(monitor.membersAfresh().get(0).state()).isEqualTo(UNREACHABLE);
        }
    }

    private static void awaitStates(MemberMonitor monitor, MemberHealth.State... states) {
        LocalEnsemble.await()
                .until(() -> monitor.members().stream().map(MemberHealth::state).toList(), List.of(states)::equals);
    }
}
