package io.cleave.lab.run;

import io.cleave.core.table.Table;
import io.cleave.lab.agent.Gates;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.JvmOptions;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.LoopbackHosts;
import io.cleave.lab.fault.Faults;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.net.VirtualNetwork;
import io.cleave.lab.os.LabException;
import io.cleave.lab.workload.Event;
import io.cleave.lab.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A workload's cluster while it runs, with the means to watch it and to break it. */
public final class RunningCluster implements AutoCloseable {
    private final LocalCluster cluster;
    private final Faults faults;
    private final TableHistory history;

    private RunningCluster(LocalCluster cluster, @Nullable VirtualNetwork network) {
        this.cluster = cluster;
        this.faults = new Faults(cluster, network);
        this.history = new TableHistory(cluster.storeConfig());
    }

    /** Whether it has to be run inside a {@link Sandbox}. */
    public static boolean needsSandbox(Workload workload) {
        return !workload.cluster().zoneDelay().isZero()
                || workload.events().stream().map(Event::action).anyMatch(Faults::needsSandbox);
    }

    /** What its servers must be started with. Files that they need go into {@code folder}. */
    static JvmOptions jvmOptions(Workload workload, Path folder) {
        return new JvmOptions(
                Faults.jvmOptions(workload.events(), folder),
                MidSplit.isAwaitedIn(workload.events()) ? Gates.jvmOptions(folder) : List.of());
    }

    /** Returns once the cluster serves. */
    public static RunningCluster start(Workload workload, ClusterSpec spec, Path folder) throws IOException {
        JvmOptions options = jvmOptions(workload, folder);
        if (!needsSandbox(workload)) {
            return new RunningCluster(LocalCluster.start(folder, spec, new LoopbackHosts(), options), null);
        }
        VirtualNetwork network = new VirtualNetwork(workload.seed());
        RunningCluster started = new RunningCluster(LocalCluster.start(folder, spec, network, options), network);
        if (!workload.cluster().zoneDelay().isZero()) {
            started.faults.delayBetweenZones(workload.cluster().zoneDelay());
        }
        return started;
    }

    public static RunningCluster start(Workload workload, Path folder, LoopbackHosts hosts) {
        return new RunningCluster(LocalCluster.start(folder, ClusterSpec.of(workload.cluster()), hosts), null);
    }

    /** For a cluster that runs already, such as one machine's part of a run. Its network can't be disturbed. */
    public static RunningCluster of(LocalCluster cluster) {
        return new RunningCluster(cluster, null);
    }

    public LocalCluster cluster() {
        return cluster;
    }

    /** The first table in which every partition had an owner. */
    public Table dealtTable() throws InterruptedException {
        return history.awaitDealt(LabClock.now() + 60 * LabClock.SECOND)
                .orElseThrow(
                        () -> new LabException("the cluster serves, but the lab can't read its table from the store"));
    }

    /** The lines of all the servers' logs that contain {@code text}. */
    List<String> logged(String text) {
        return cluster.processes().stream()
                .flatMap(process -> process.folder().logged(text).stream())
                .toList();
    }

    Faults faults() {
        return faults;
    }

    TableHistory history() {
        return history;
    }

    @Override
    public void close() {
        history.close();
        cluster.close();
    }
}
