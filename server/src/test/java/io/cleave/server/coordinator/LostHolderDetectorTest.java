package io.cleave.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Table;
import io.cleave.server.log.Members;
import io.cleave.server.peer.MachineProbes;
import io.cleave.server.peer.SilentZoneWatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The ports 1 and 4 are in the holder's zone. Its connection has had no acknowledgement for a second, and hasn't timed out. */
class LostHolderDetectorTest {
    private static final Address HOLDER = new Address("holder", 9);

    private final List<Long> lostFences = new ArrayList<>();
    private Runnable timeOut = () -> {};

    @Test
    void aHolderWhoseWholeZoneIsSilentIsGivenUpAtOnce() {
        LostHolderDetector detector = watchWithSilent(9, 1, 4);

        assertThat(lostFences).containsExactly(1L);
        assertThat(detector.lostWith(1)).map(Address::port).containsExactly(9, 1, 4);
    }

    @Test
    void aHolderThatIsSilentAloneIsGivenUpOnlyOnceItsConnectionHasTimedOut() {
        watchWithSilent(9, 1);
        assertThat(lostFences).isEmpty();

        timeOut.run();
        assertThat(lostFences).containsExactly(1L);
    }

    @Test
    void aCandidateThatHearsOnlyOneZoneOrStillHearsTheHolderWaits() {
        watchWithSilent(9, 1, 4, 2, 5);
        watchWithSilent(1, 4);

        assertThat(lostFences).isEmpty();
    }

    @Test
    void aSilentHolderMakesAProcessLookAtItsStoreMemberIfAZoneCanBeSpared() {
        List<String> suspecting = new ArrayList<>();
        new SilentZoneWatch(probesWithSilent(9), () -> ledIn("a", "b", "c"), () -> suspecting.add("three zones"))
                .look();
        new SilentZoneWatch(probesWithSilent(9), () -> ledIn("a", "b", "b"), () -> suspecting.add("two zones")).look();

        assertThat(suspecting).containsExactly("three zones");
    }

    private LostHolderDetector watchWithSilent(Integer... ports) {
        Table table = ledIn("a", "b", "c", "a", "b", "c");
        LostHolderDetector detector = new LostHolderDetector(probesWithSilent(ports), () -> table, lostFences::add);
        detector.watch();
        return detector;
    }

    private static Table ledIn(String... zones) {
        Table nodes = Members.inZones(zones).table();
        List<Change> lead = List.of(new Change.Lead(new Leader(1, "", HOLDER, HOLDER)));
        return nodes.apply(new Commit(nodes.version() + 1, nodes.ringVersion(), 1, 0, 0, "", "", lead));
    }

    private MachineProbes probesWithSilent(Integer... ports) {
        return new MachineProbes() {
            @Override
            public Address self() {
                return new Address("candidate", 9);
            }

            @Override
            public void watch(Address peer, Runnable ifLost) {
                timeOut = ifLost;
            }

            @Override
            public void ifSilentFor(Address peer, Duration time, Runnable task) {
                if (time.compareTo(Duration.ofSeconds(1)) <= 0) {
                    task.run();
                }
            }

            @Override
            public CompletableFuture<Boolean> machineAnswers(Address peer) {
                return CompletableFuture.completedFuture(!Set.of(ports).contains(peer.port()));
            }
        };
    }
}
