package io.cleave.server.log.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.sim.Cluster;
import io.cleave.core.sim.ClusterShape;
import io.cleave.core.sim.Nemesis;
import io.cleave.core.sim.Seeds;
import io.cleave.core.sim.World;
import io.cleave.core.table.Member;
import io.cleave.core.table.Retention;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.retention.CopyReport;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Three of five disks go at once under traffic, while some copies lag. The operator gives them up, and drains the other two. */
@ExtendWith(QuietSimulation.class)
class GivenUpDisksSimulationTest {
    @Test
    void everyEntryThatIsLeftGetsThreeCopiesOnTheNewDisks() throws IOException {
        Seeds.runAll(
                40,
                "mvn -Dquick -pl server -am test -Dtest=GivenUpDisksSimulationTest",
                (seed, trace) -> new Story(new World(seed, trace)).play());
    }

    @Test
    void nothingIsGivenUpThatANodeHasWhichWasAwayAllAlong() throws IOException {
        Seeds.runAll(
                40,
                "mvn -Dquick -pl server -am test -Dtest=GivenUpDisksSimulationTest",
                (seed, trace) -> new Story(new World(seed, trace)).playWithAnAbsentNode(false));
    }

    @Test
    void norIfThatNodeWasDrainedWhileItWasAway() throws IOException {
        Seeds.runAll(
                20,
                "mvn -Dquick -pl server -am test -Dtest=GivenUpDisksSimulationTest",
                (seed, trace) -> new Story(new World(seed, trace)).playWithAnAbsentNode(true));
    }

    private static final class Story {
        private final World world;
        private final RealLogs logs;
        private final Cluster cluster;

        Story(World world) {
            this.world = world;
            ClusterShape shape = Stream.generate(() -> Setup.drawShape(world))
                    .filter(drawn -> drawn.machines() == 5)
                    .findFirst()
                    .orElseThrow();
            Setup setup = Stream.generate(() -> Setup.draw(world))
                    .filter(drawn -> !drawn.hasSmallDisks() && drawn.retention().equals(Retention.of(Setup.LONG_AGE)))
                    .findFirst()
                    .orElseThrow();
            logs = RealLogs.underNewCluster(world, shape, setup);
            cluster = logs.cluster;
        }

        void play() {
            write();
            List<Machine> lost = giveUpThreeDisks();
            drainOthersAndCheck(lost);
        }

        /** Repair makes its copies again, and the chains forget them. */
        void playWithAnAbsentNode(boolean isDrained) {
            write();
            Machine absent = logs.machines().get(4);
            cluster.nemesis.strike(Nemesis.Fault.KILL, absent.host, 80 * SECOND);
            if (isDrained) {
                drain(absent);
            }
            world.runFor(40 * SECOND);
            List<Machine> lost = giveUpThreeDisks();
            world.runFor(40 * SECOND);
            drainOthersAndCheck(lost);
        }

        private void write() {
            await("the ring is dealt out", cluster::isAtRest);
            cluster.traffic.start(world.between(30 * MS, 200 * MS), 0);
            for (int cuts = 0; cuts < 6; cuts++) {
                world.after(
                        world.between(100 * MS, 2 * SECOND),
                        cluster.wire.cut(
                                world.any(cluster.nodes).address(),
                                world.any(cluster.nodes).address()));
                world.runFor(world.between(100 * MS, SECOND));
            }
            cluster.traffic.stop();
            await("every append is acknowledged", cluster.traffic::isDrained);
        }

        private List<Machine> giveUpThreeDisks() {
            List<Machine> lost = logs.machines().subList(0, 3);
            for (Machine machine : lost) {
                logs.audit.giveUp(machine.disk);
                machine.beforeNextStart(() -> machine.disk = logs.newDisk());
                cluster.nemesis.strike(Nemesis.Fault.KILL, machine.host, SECOND);
            }
            world.runFor(5 * SECOND);
            lost.forEach(machine -> insistOn(
                    new OperatorRequest.AcceptLoss(machine.host.id(), "operator"),
                    machine,
                    member -> member.lossAcceptedAt() > 0));
            return lost;
        }

        private void drainOthersAndCheck(List<Machine> lost) {
            logs.machines().subList(3, 5).forEach(this::drain);

            await(
                    "the status is clear",
                    () -> CopyReport.of(logs.audit.allLedgers(), cluster.store.table())
                            .problems()
                            .isEmpty());
            logs.audit.logIds().forEach(logId -> requireCopies(logId, lost));
        }

        private void drain(Machine machine) {
            insistOn(new OperatorRequest.Drain(machine.host.id(), true, "operator"), machine, Member::draining);
        }

        private void requireCopies(long logId, List<Machine> machines) {
            for (Ledger ledger : logs.audit.chainOf(logId).ledgers()) {
                LongStream.range(ledger.first(), ledger.end())
                        .filter(entry -> logs.audit.isOwed(logId, entry))
                        .forEach(entry -> world.require(
                                machines.stream()
                                        .allMatch(machine -> machine.disk
                                                .entriesOf(ledger.id())
                                                .containsKey(entry)),
                                () -> "lost: entry " + entry + " of " + ledger));
            }
        }

        private void insistOn(OperatorRequest request, Machine machine, Predicate<Member> isDone) {
            await(request + " is carried out", () -> {
                boolean done =
                        isDone.test(Objects.requireNonNull(cluster.store.table().member(machine.host.id())));
                if (!done) {
                    cluster.leader().request(request, answer -> {});
                }
                return done;
            });
        }

        private void await(String what, BooleanSupplier condition) {
            LogSimulation.await(cluster, what, condition);
        }
    }
}
