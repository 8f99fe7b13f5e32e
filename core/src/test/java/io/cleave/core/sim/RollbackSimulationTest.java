package io.cleave.core.sim;

import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.sim.StoreSimulation.Absence;
import io.cleave.core.table.Partition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The store restarts from an older snapshot. {@link Stores} and {@link TableMeanings} check every step. */
class RollbackSimulationTest {
    private static final long PATIENCE = 12 * SECOND;

    @Test
    void ordinaryFaultsCauseNoObjection() throws IOException {
        Mistakes.playAll("RollbackSimulationTest#ordinary*", sim -> {
            sim.world.runFor(sim.world.between(3 * SECOND, 12 * SECOND));
            return true;
        });
    }

    @Test
    void puttingTheNewerDataBackLosesNothing() throws IOException {
        Mistakes.playAll("RollbackSimulationTest#putting*", sim -> {
            boolean wentBack = goBack(sim).isPresent();
            sim.restartStoreWith(sim.cluster.store);
            sim.runForUpTo(3 * SECOND);
            return wentBack;
        });
    }

    @Test
    void acceptingTheLossUsesNoNumberAgain() throws IOException {
        Mistakes.playAll("RollbackSimulationTest#acceptingTheLossUses*", sim -> {
            FakeStore snapshot = goBack(sim).orElse(null);
            if (snapshot == null) {
                return false;
            }
            Absence missesTheNews = sim.sendAway(sim.some(sim.cluster.nodes, 1));
            FakeStore sameAgain = snapshot.copy();
            acceptLoss(sim, snapshot);
            sim.runForUpTo(6 * SECOND);
            if (sim.world.chance(0.3) && sim.world.runUntil(() -> isEvidenceEnough(sim, sameAgain), PATIENCE)) {
                sim.stores.stop(Stores.Location.FIRST);
                FakeStore again = sim.stores.watched(sameAgain);
                sim.restartStoreWith(again);
                if (sim.world.runUntil(() -> again.record().newestMissing().tableEpoch() > 0, PATIENCE)) {
                    acceptLoss(sim, again);
                } else {
                    sim.restartStoreWith(sim.cluster.store);
                }
            }
            missesTheNews.end();
            sim.resumeInNewEpoch();
            return true;
        });
    }

    /** Splits go on for long enough that their sources write checkpoints without the ranges that they gave away. */
    @Test
    void acceptingTheLossKeepsWhatWasSavedBeforeTheSnapshot() throws IOException {
        Mistakes.playAll("RollbackSimulationTest#acceptingTheLossKeeps*", sim -> {
            Cluster cluster = sim.cluster;
            FakeStore snapshot = sim.stores.watched(cluster.store.copy());
            Map<String, Long> savedBefore = cluster.history.knownEnds();
            sim.runForUpTo(15 * SECOND);
            if (!sim.world.runUntil(() -> isEvidenceEnough(sim, snapshot), PATIENCE)) {
                return false;
            }
            sim.restartStoreWith(snapshot);
            sim.runForUpTo(4 * SECOND);
            acceptLoss(sim, snapshot);
            sim.runForUpTo(6 * SECOND);
            sim.resumeInNewEpoch();

            cluster.settleAndReadBack();
            cluster.traffic.readBackUpTo(savedBefore, Cluster.RECOVERY_BOUND);
            return true;
        });
    }

    /** Everything has stopped, and each log has lost some of the ledgers that are newer than the backup. */
    @Test
    void restoringABackupKeepsWhatWasSavedBeforeIt() throws IOException {
        Mistakes.playAll("RollbackSimulationTest#restoring*", sim -> {
            Cluster cluster = sim.cluster;
            if (sim.world.chance(0.7)) {
                sim.world.runUntil(
                        () -> !cluster.store.table().partitions().stream().allMatch(Partition::isSettled), PATIENCE);
            }
            FakeStore backup = cluster.store.copy();
            Map<String, Long> savedBefore = cluster.history.knownEnds();
            Map<Long, Integer> logsBefore = cluster.fakeLogs().lengths();
            sim.runForUpTo(15 * SECOND);

            sim.stopFaults();
            Absence stopped = sim.switchOff(sim.hosts());
            sim.world.runFor(5 * SECOND);
            sim.hosts().forEach(Host::crash);
            sim.stores.stop(Stores.Location.FIRST);
            cluster.fakeLogs().loseLedgersSince(logsBefore);
            acceptLoss(sim, backup);
            stopped.end();
            sim.resumeInNewEpoch();

            cluster.settleAndReadBack();
            cluster.traffic.readBackUpTo(savedBefore, Cluster.RECOVERY_BOUND);
            return true;
        });
    }

    /** The known limit: whoever saw the lost versions is away, and half of the nodes confirm the store without them. */
    @Test
    void lateEvidenceStopsASecondHistory() throws IOException {
        Mistakes.playAll("RollbackSimulationTest#late*", RollbackSimulationTest::playSecondHistory);
    }

    private static boolean playSecondHistory(StoreSimulation sim) {
        Cluster cluster = sim.cluster;
        CoordinatorHost objector = cluster.leader();
        List<FollowingHost> unaware = new ArrayList<>(sim.some(cluster.nodes, (cluster.nodes.size() + 1) / 2));
        cluster.coordinators.stream().filter(other -> other != objector).forEach(unaware::add);
        Absence unawareAway = sim.switchOff(unaware);
        FakeStore snapshot = cluster.store.copy();
        MarkDisk evidence = VerifyingStoreClient.of(objector).disk;
        if (cluster.coordinators.size() == 1 || !sim.world.runUntil(() -> evidence.isAheadOf(snapshot), PATIENCE)) {
            unawareAway.end();
            return false;
        }

        Absence othersAway = sim.switchOff(
                cluster.nodes.stream().filter(node -> !unaware.contains(node)).toList());
        Absence objectorAway = sim.isolate(List.of(objector));
        long lostVersion = cluster.store.table().version();
        cluster.meanings.allowSecondHistoryFrom(snapshot.table());
        cluster.fakeLogs().forgetAfter(snapshot.table().version());
        sim.stores.expectObjection(true);
        sim.goOnFrom(snapshot);
        unawareAway.end();
        // Once it is longer than the first, only the commits' ids tell the two histories apart.
        boolean overtook = sim.world.runUntil(() -> cluster.store.table().version() > lostVersion, PATIENCE);

        sim.stopFaults();
        if (overtook && sim.world.chance(0.5)) {
            // It hears of the second history from a peer before it reaches the store.
            sim.world.runFor(2 * SECOND);
            objector.execute(() -> objector.follower().learn(cluster.store.table()));
            sim.world.runUntil(objector::isRunning, PATIENCE);
            sim.world.runFor(SECOND / 10);
        } else {
            objector.crash();
            objector.start();
        }
        objectorAway.end();
        cluster.await("the evidence arrives", () -> cluster.store.record().hasObjection(), Cluster.RECOVERY_BOUND);

        // The store fails the run if it takes a commit now, whether or not the objector is still there.
        Absence objectorLeaves = sim.switchOff(List.of(objector));
        sim.runForUpTo(6 * SECOND);
        sim.beginEpoch(cluster.meanings.highestVersion());
        objectorLeaves.end();
        othersAway.end();
        sim.resumeInNewEpoch();
        return overtook;
    }

    /**
     * Returns the snapshot that the store has gone back to, or nothing if the cluster didn't get far enough beyond it.
     * Some hosts miss all that happens after the snapshot, and are often the first to meet it again.
     */
    private static Optional<FakeStore> goBack(StoreSimulation sim) {
        Cluster cluster = sim.cluster;
        List<FollowingHost> unaware =
                new ArrayList<>(sim.some(cluster.nodes, sim.world.random.nextInt((cluster.nodes.size() + 1) / 2)));
        if (cluster.coordinators.size() > 1 && sim.world.chance(0.8)) {
            unaware.add(sim.world.chance(0.5) ? cluster.leader() : sim.world.any(cluster.coordinators));
        }
        Absence first = sim.sendAway(unaware);
        if (sim.world.chance(0.5)) {
            sim.runForUpTo(4 * SECOND);
        }
        FakeStore snapshot = sim.stores.watched(cluster.store.copy());
        sim.runForUpTo(4 * SECOND);
        if (!sim.world.runUntil(() -> isEvidenceEnough(sim, snapshot), PATIENCE)) {
            first.end();
            return Optional.empty();
        }
        List<FollowingHost> late = sim.world.chance(0.6)
                ? sim.hosts().stream().filter(host -> !unaware.contains(host)).toList()
                : List.of();
        Absence second = sim.world.chance(0.7) ? sim.sendAway(late) : sim.cutFromStore(late);
        sim.restartStoreWith(snapshot);
        first.end();
        sim.world.runFor(sim.world.between(SECOND / 2, 5 * SECOND));
        second.end();
        if (sim.hasFaults) {
            sim.runForUpTo(4 * SECOND);
        } else {
            cluster.await("a host objects", () -> snapshot.record().hasObjection(), Cluster.RECOVERY_BOUND);
        }
        return Optional.of(snapshot);
    }

    /** The promise holds if more than half of the nodes that the snapshot counts on have something that it lacks. */
    private static boolean isEvidenceEnough(StoreSimulation sim, FakeStore snapshot) {
        List<NodeHost> countedOn = sim.nodesCountedOnBy(snapshot.table());
        long ahead = countedOn.stream()
                .filter(node -> VerifyingStoreClient.of(node).disk.isAheadOf(snapshot))
                .count();
        return 2 * ahead > countedOn.size();
    }

    /** With the smallest margin that covers what no objector has reported. */
    private static void acceptLoss(StoreSimulation sim, FakeStore snapshot) {
        long reported = Math.max(
                snapshot.table().version(), snapshot.record().newestMissing().version());
        sim.goOnFrom(snapshot);
        sim.beginEpoch(sim.cluster.meanings.highestVersion() - reported + 1);
    }
}
