package io.cleave.lab.fault;

import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.os.LabException;
import io.cleave.lab.os.Threads;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.admin.api.StatusView;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Restarts the nodes one at a time, as docs/operating/routine.md says to. */
final class RollingRestart {
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(2);

    private final LocalCluster cluster;
    private final AdminClient admin;

    RollingRestart(LocalCluster cluster) {
        this.cluster = cluster;
        admin = cluster.admin();
    }

    Fault fault(Duration gap) {
        int nodes = cluster.nodes().size();
        List<Fault.Repair> steps = IntStream.range(0, nodes)
                .mapToObj(id -> new Fault.Repair(id == 0 ? Duration.ZERO : gap, () -> restart(id)))
                .toList();
        return new Fault(nodes + " processes in turn", () -> {}, steps);
    }

    private void restart(int id) {
        String before = node(admin.status(), id).map(NodeView::incarnation).orElse("");
        cluster.node(id).stop();
        cluster.node(id).start();
        boolean back = Threads.await(LONGEST_WAIT, Duration.ofMillis(500), () -> {
            StatusView status = admin.status();
            return status.healthy()
                    && node(status, id)
                            .filter(node ->
                                    node.writable() && !node.incarnation().equals(before))
                            .isPresent();
        });
        if (!back) {
            throw new LabException(
                    "after node %d's restart: %s".formatted(id, admin.status().problems()));
        }
    }

    private static Optional<NodeView> node(StatusView status, int id) {
        return status.nodes().stream().filter(node -> node.id() == id).findFirst();
    }
}
