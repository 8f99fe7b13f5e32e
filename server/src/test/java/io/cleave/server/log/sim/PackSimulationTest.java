package io.cleave.server.log.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.sim.Cluster;
import io.cleave.core.sim.Host;
import io.cleave.core.sim.KeptTraffic;
import io.cleave.core.sim.NodeHost;
import io.cleave.core.sim.Operator;
import io.cleave.core.sim.Seeds;
import io.cleave.core.sim.World;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Retention;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.Ledger;
import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Kept topics on the shipped log, with packs and often a {@link FakeBucket}, among the faults of {@link LogSimulation}. Every look at a topic checks its records
 * against what the chains still have.
 */
@ExtendWith(QuietSimulation.class)
class PackSimulationTest {
    @Test
    void packedRecordsSurviveAndLeaveTheDisksOnceNobodyNeedsThem() throws IOException {
        Queue<Reach> runs = new ConcurrentLinkedQueue<>();
        Seeds.runAll(
                60,
                "mvn -Dquick -pl server -am test -Dtest=PackSimulationTest#packed*",
                (seed, trace) -> runs.add(new Story(new World(seed, trace)).play()));
        if (!Seeds.isReplay()) {
            assertThat(runs).filteredOn(Reach::droppedPacks).hasSizeGreaterThan(runs.size() / 2);
            assertThat(runs).filteredOn(Reach::readObjects).hasSizeGreaterThan(runs.size() / 8);
        }
    }

    @Test
    void withoutFaultsNoLedgerLeadsIntoAYoungerPack() throws IOException {
        Seeds.runAll(8, "mvn -Dquick -pl server -am test -Dtest=PackSimulationTest#without*", (seed, trace) -> {
            Story story = new Story(new World(seed, trace));
            story.world.runFor(25 * SECOND);

            assertThat(story.logs.audit.entriesAheadOfTheirLog).isZero();
        });
    }

    private record Reach(boolean droppedPacks, boolean readObjects) {}

    private static final class Story {
        private final World world;
        private final LogSimulation simulation;
        private final RealLogs logs;
        private final Cluster cluster;
        private final KeptTraffic topics;
        private boolean isReading = true;

        Story(World world) {
            this.world = world;
            simulation =
                    new LogSimulation(world, KeptTraffic.withPacks(Setup.drawShape(world), world), Story::drawSetup);
            logs = simulation.logs;
            cluster = logs.cluster;
            await("the ring is dealt out", cluster::isAtRest);
            topics = new KeptTraffic(cluster, logs.setup.retention().ageMs(), logs.audit::starts);
        }

        private static Setup drawSetup(World world) {
            return new Setup(
                    Retention.of(Duration.ofMillis(world.between(2000, 6000))),
                    Duration.ofMillis(world.between(300, 10_000)),
                    1 << 30,
                    world.chance(0.4),
                    FakeDisk.BLOCK_BYTES,
                    world.chance(0.6));
        }

        Reach play() {
            Operator operator = new Operator(cluster, topics.names(), world.between(2 * SECOND, 20 * SECOND));
            keepReading();
            if (world.chance(0.5)) {
                keepBackingUp();
            }
            troubleTheBucket();
            world.runFor(world.between(SECOND, 4 * logs.setup.retention().ageMs() * MS));
            operator.stop();
            do {
                troubleTheBucket();
                simulation.strikeAndRecover();
                if (world.chance(0.1)) {
                    limitTheSize();
                }
            } while (world.chance(0.4));
            topics.stopChanging();
            isReading = false;
            requireReads();
            topics.deleteAll();
            await("every topic is empty", topics::areEmpty);
            await("the retention is short again", this::hasShortRetention);
            await("no pack is left, but for open ledgers", this::areEndedPacksGone);
            cluster.nodes.forEach(Host::crash);
            cluster.nodes.forEach(Host::start);
            await("no chain and no disk has any pack", this::areAllPacksGone);
            await("the bucket is empty", () -> logs.bucket.keys().isEmpty());
            return new Reach(logs.packsDropped > 0, logs.bucket.hasServedRecords());
        }

        /** Reads may fail during faults. What one gives is checked against its checksum and its extent. */
        private void keepReading() {
            world.after(world.between(100 * MS, 2 * SECOND), () -> {
                NodeHost node = world.any(cluster.nodes);
                if (node.isRunning()) {
                    var unused = topics.readAnyArchive(logs.readerOf(node))
                            .whenComplete((read, failure) -> world.require(
                                    failure == null
                                            || !(Throwables.getRootCause(failure) instanceof MalformedException
                                                    || LostEntryException.caused(failure)),
                                    () -> "an archive can't be read: " + failure));
                }
                if (isReading) {
                    keepReading();
                }
            });
        }

        private void requireReads() {
            long now = world.now();
            await("every topic is read", () -> topics.wereAllReadSince(now));
            // A call that the bucket was given during its trouble may still fail, and an old view may have expired.
            AtomicBoolean isRead = new AtomicBoolean();
            await("an archive is read", () -> {
                var unused = topics.readAnyArchive(logs.readerOf(world.any(cluster.nodes)))
                        .thenRun(() -> isRead.set(true));
                return isRead.get();
            });
        }

        private void keepBackingUp() {
            world.after(world.between(SECOND, 12 * SECOND), () -> {
                logs.backUp();
                keepBackingUp();
            });
        }

        private void troubleTheBucket() {
            logs.bucket.setTrouble(world.chance(0.3) ? 0 : world.random.nextDouble(0.05));
            if (world.chance(0.2)) {
                logs.bucket.goAway(world.between(SECOND, 30 * SECOND));
            }
        }

        private void limitTheSize() {
            var limit = new OperatorRequest.SetRetention(null, 64L << 20, true, "operator");
            cluster.leader().request(limit, answer -> {});
        }

        private boolean hasShortRetention() {
            long ageMs = logs.setup.retention().ageMs();
            boolean isShort = cluster.store.table().retention().ageMs() == ageMs;
            if (!isShort) {
                cluster.leader().request(new OperatorRequest.SetRetention(ageMs, null, true, "operator"), answer -> {});
            }
            return isShort;
        }

        private boolean areEndedPacksGone() {
            return logs.audit.allLedgers().stream().noneMatch(ledger -> isPack(ledger.id()) && !ledger.isOpen());
        }

        private boolean areAllPacksGone() {
            return logs.audit.logIds().stream()
                            .filter(PackTiers::isPack)
                            .map(logs.audit::chainOf)
                            .allMatch(chain -> chain.equals(Chain.REMOVED) || chain.equals(Chain.UNWRITTEN))
                    && logs.machines().stream()
                            .flatMap(machine -> machine.disk.files().stream())
                            .allMatch(file -> file.id.tier() == PackTiers.NONE || file.frames.isEmpty());
        }

        private static boolean isPack(long ledgerId) {
            return Ledger.tier(ledgerId) != PackTiers.NONE;
        }

        private void await(String what, BooleanSupplier condition) {
            LogSimulation.await(cluster, what, condition);
        }
    }
}
