package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import java.util.List;

/** Transactions in both protocols and a group of the consumer protocol, beside whatever else a run has. Each brings its own checks. */
final class Applications {
    private final TransactionClients transactions;
    private final AssignedGroup readers;

    Applications(Cluster cluster) {
        World world = cluster.world;
        List<String> topics = List.of("account-0", "account-1", "account-2");
        transactions = new TransactionClients(cluster, topics, "transfers");
        transactions.breadth = world.random.nextDouble(0.2, 0.8);
        transactions.abortChance = 0.25;
        transactions.gap = world.between(100 * MS, SECOND);
        for (int writer = 0; writer < 4; writer++) {
            transactions.startWriter("writer-" + writer, writer % 2 == 0, writer < 2);
        }
        transactions.follow();
        readers = new AssignedGroup(cluster, "readers", topics, 3);
        readers.changeChance = world.random.nextDouble(0.01, 0.15);
    }

    /** After the faults, and again after each restart. */
    void settle() {
        transactions.stopAndCheck();
        readers.changeChance = 0;
        readers.awaitWork();
    }
}
