package io.cleave.server.log.sim;

import io.cleave.core.sim.NodeHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Where one node runs: the disk that it will start on, and its newest bookie. */
final class Machine {
    final NodeHost host;
    FakeDisk disk;

    @Nullable
    SimulatedBookie bookie;

    /** The name of another node's machine, if this node's volume has been moved there. */
    @Nullable
    String movedTo;

    private final List<Runnable> beforeStart = new ArrayList<>();

    Machine(NodeHost host, FakeDisk disk) {
        this.host = host;
        this.disk = disk;
    }

    void beforeNextStart(Runnable change) {
        beforeStart.add(change);
    }

    /** Does to the disks whatever happened while the node was down. */
    void prepareStart() {
        if (bookie != null) {
            bookie.store.afterCrash();
        }
        beforeStart.forEach(Runnable::run);
        beforeStart.clear();
    }

    Optional<SimulatedBookie> livingBookie() {
        return Optional.ofNullable(bookie).filter(newest -> newest.process.isAlive());
    }
}
