package io.cleave.core.sim;

import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.sim.Stores.Location;
import io.cleave.core.table.Table;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The table is moved to a second store while the cluster is stopped, and some hosts keep the old settings. */
class SecondStoreSimulationTest {
    @Test
    void nobodyUsesARetiredStore() throws IOException {
        Mistakes.playAll("SecondStoreSimulationTest#nobody*", sim -> {
            List<FollowingHost> missed = sim.some(
                    sim.hosts(), sim.world.random.nextInt(1, sim.hosts().size() + 1));
            StoreSimulation.Absence stopped = sim.switchOff(sim.hosts());
            FakeStore old = move(sim, missed);
            old.replaceRecord(old.record().afterRetiring());
            stopped.end();
            sim.runForUpTo(8 * SECOND);
            for (FollowingHost host : missed) {
                sim.world.require(host.table().version() == 0, () -> host + " took a table with a retired store");
            }
            correct(sim, Location.SECOND);
            return true;
        });
    }

    /** The old store was down during the move, so it wasn't retired, and somebody has started it again. */
    @Test
    void onlyOneOfTwoStoresChanges() throws IOException {
        Mistakes.playAll("SecondStoreSimulationTest#only*", sim -> {
            List<FollowingHost> missed = sim.some(
                    sim.hosts(), sim.world.random.nextInt(1, sim.hosts().size()));
            StoreSimulation.Absence stopped = sim.switchOff(sim.hosts());
            // The backup has the old store ask for as many witnesses as the new one does.
            sim.cluster.store.restoreFromBackup();
            List<NodeHost> countedOn = sim.nodesCountedOnAroundAMove(sim.cluster.store.table());
            long lead = leadOf(missed, countedOn);
            boolean oldOneGoesOn = lead > 0 || (lead == 0 && leadOf(missed, undrained(sim, countedOn)) > 0);
            if (oldOneGoesOn) {
                FakeStore restored = sim.stores.watched(sim.cluster.store.copy());
                restored.restoreFromBackup();
                sim.stores.restart(Location.FIRST);
                sim.stores.start(Location.SECOND, restored);
                configureAllBut(sim, missed);
            } else {
                move(sim, missed);
            }
            stopped.end();
            sim.runForUpTo(8 * SECOND);
            correct(sim, oldOneGoesOn ? Location.FIRST : Location.SECOND);
            return true;
        });
    }

    private static long leadOf(List<FollowingHost> side, List<NodeHost> all) {
        return 2 * all.stream().filter(side::contains).count() - all.size();
    }

    private static List<NodeHost> undrained(StoreSimulation sim, List<NodeHost> nodes) {
        Table table = sim.cluster.store.table();
        return table.members().stream()
                .filter(member -> !member.draining() || table.reliesOnLogOf(member.incarnation()))
                .map(member -> sim.cluster.nodes.get(member.id()))
                .filter(nodes::contains)
                .toList();
    }

    /** Returns the old store, which goes on running. */
    private static FakeStore move(StoreSimulation sim, List<FollowingHost> missed) {
        FakeStore old = sim.stores.watched(sim.cluster.store.copy());
        sim.cluster.store.restoreFromBackup();
        sim.stores.start(Location.FIRST, old);
        sim.stores.start(Location.SECOND, sim.cluster.store);
        configureAllBut(sim, missed);
        return old;
    }

    private static void configureAllBut(StoreSimulation sim, List<FollowingHost> missed) {
        sim.hosts().stream()
                .filter(host -> !missed.contains(host))
                .forEach(host -> VerifyingStoreClient.of(host).configure(Location.SECOND));
    }

    /** One host at a time, each with a restart. */
    private static void correct(StoreSimulation sim, Location right) {
        for (FollowingHost host : sim.some(sim.hosts(), sim.hosts().size())) {
            VerifyingStoreClient client = VerifyingStoreClient.of(host);
            if (client.location() != right) {
                host.crash();
                client.configure(right);
                host.start();
                sim.runForUpTo(2 * SECOND);
            }
        }
    }
}
