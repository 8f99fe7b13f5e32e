package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.protocol.Transacted;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.ring.TransactionalIds;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Transactions through splits and failures, in both of Kafka's protocols. The checks are that
 *
 * <ol>
 *   <li>a transaction has one decision, which agrees with what its producer was told;
 *   <li>a committed reader gets every batch and offset of a committed transaction once, and no other;
 *   <li>the coordinator lists whatever is open at a participant. Participants' inquiries are lost, so that anything else stays open;
 *   <li>a stable offset never falls, and reaches the end once the faults and the producers stop;
 *   <li>no fenced producer commits, and no fault fails the transaction of another.
 * </ol>
 */
class TransactionSimulationTest {
    private static final int LAST_EPOCH = 3;

    /** More than the messages and the log's writes of two transactions. */
    private static final int STEPS = 40;

    private enum Fault {
        KILL,
        PAUSE,
        MOVE
    }

    @Test
    void transactionsAreAtomicWhateverFails() throws IOException {
        Seeds.runAll(
                300,
                "mvn -pl core test -Dtest=TransactionSimulationTest#transactionsAre*",
                TransactionSimulationTest::runWithRandomFaults);
    }

    @Test
    void nothingAbortsWhenEachPartyIsMovedOrKilledAfterEachStep() throws IOException {
        Seeds.runAll(
                2L * 3 * Fault.values().length * STEPS,
                "mvn -pl core test -Dtest=TransactionSimulationTest#nothingAborts*",
                TransactionSimulationTest::runWithOneFault);
    }

    private static void runWithRandomFaults(long seed, @Nullable Consumer<String> trace) {
        World world = new World(seed, trace);
        Cluster cluster = found(world, ClusterShape.draw(world));
        var clients = new TransactionClients(
                cluster,
                IntStream.range(0, 4).mapToObj(i -> "account-" + seed + "-" + i).toList(),
                "transfers-" + seed);
        clients.breadth = world.random.nextDouble(0.2, 0.8);
        clients.abortChance = 0.25;
        clients.gap = world.between(10 * MS, SECOND);
        // In the other runs an inquiry must never abort what is listed.
        Runnable loseInquiries = world.chance(0.5) ? () -> loseInquiries(cluster) : () -> {};
        loseInquiries.run();
        for (int writer = 0; writer < 4; writer++) {
            clients.startWriter("writer-" + seed + "-" + writer, writer % 2 == 0, writer < 2);
        }
        clients.follow();
        cluster.traffic.touchAll();
        Operator operator = new Operator(cluster, clients.topics, world.between(100 * MS, SECOND));
        cluster.wire.setWeather(BackgroundFaults.draw(world));
        cluster.nemesis.start(world.between(300 * MS, 3 * SECOND));
        world.runFor(world.between(3 * SECOND, 15 * SECOND));

        operator.stop();
        cluster.heal();
        loseInquiries.run();
        long committed = clients.history.committed();
        cluster.await(
                "transactions are committed again",
                () -> clients.history.committed() > committed,
                Cluster.RECOVERY_BOUND);
        clients.stopAndCheck();
        cluster.settleAndReadBack();
        cluster.restartEverything();
        loseInquiries.run();
        clients.stopAndCheck();
    }

    /** The seed chooses the protocol, the party, the fault and the step. */
    private static void runWithOneFault(long seed, @Nullable Consumer<String> trace) {
        World world = new World(seed, trace);
        Cluster cluster = found(world, ClusterShape.plain());
        String name = "transfers-" + seed;
        var clients = new TransactionClients(cluster, List.of(name, name + "-other"), name);
        long party = List.of(TransactionalIds.hash(name), TopicNames.hash(name), GroupIds.hash(name))
                .get((int) (seed / 2 % 3));
        Fault fault = Fault.values()[(int) (seed / 6 % 3)];
        int[] steps = {0};
        cluster.wire.tap(packet -> steps[0] += packet.message() instanceof Transacted ? 1 : 0);
        countWrites(cluster, steps);
        clients.startWriter(name, seed % 2 == 0, true);
        cluster.await("the step is reached", () -> steps[0] > seed / 18 % STEPS, SECOND);

        // The protocol stands still until the party has its new owner, who then gets the messages too.
        List<SimulatedNetwork.Packet> held = new ArrayList<>();
        cluster.wire.drop(packet -> packet.message() instanceof Transacted && held.add(packet));
        Partition home = cluster.store.table().partitionOf(party);
        if (fault == Fault.MOVE) {
            cluster.leader()
                    .request(
                            new OperatorRequest.Move(
                                    home.id(), List.of(), new Split.Terms(0, false, -1, "operator", ""), false),
                            answer -> {});
        } else {
            cluster.nemesis.strike(Nemesis.Fault.valueOf(fault.name()), cluster.hostOf(home.owner()), 4 * SECOND);
        }
        cluster.await(
                "the party has another owner",
                () -> {
                    Partition now = cluster.store.table().partitionOf(party);
                    return now.isSettled() && !now.owner().equals(home.owner());
                },
                Cluster.RECOVERY_BOUND);
        loseInquiries(cluster);
        held.forEach(cluster.wire::send);

        long committed = clients.history.committed();
        cluster.await(
                "two more are committed", () -> clients.history.committed() >= committed + 2, Cluster.RECOVERY_BOUND);
        clients.stopAndCheck();
    }

    private static void countWrites(Cluster cluster, int[] steps) {
        cluster.moments.atNext(ProtocolStep.LOG_WRITTEN, writers -> {
            steps[0]++;
            countWrites(cluster, steps);
        });
    }

    private static Cluster found(World world, ClusterShape shape) {
        Cluster cluster = new Cluster(world, shape.withLimits(shape.limits().withLastEpoch(LAST_EPOCH)));
        cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        return cluster;
    }

    private static void loseInquiries(Cluster cluster) {
        cluster.wire.drop(packet -> packet.message() instanceof Transacted.Inquiries);
    }
}
