package io.cleave.lab.cluster;

import io.cleave.core.table.EngineKind;
import io.cleave.lab.os.LabException;
import io.cleave.lab.workload.Workload;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.security.KeyFolder;
import io.cleave.server.util.ConfigException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a local cluster.
 *
 * @param zones machines, store members and coordinators are each dealt over them in turn; 0 is none
 * @param storeMembers how many run as processes of their own; with 0, every founding node is a member
 * @param coordinators how many run as processes of their own; with 0, every node is a candidate
 * @param coresPerNode how many each node will be held to; 0 is all of the machine's
 * @param settings given to every process, over the lab's own choices
 * @param keys null for a cluster without security
 */
public record ClusterSpec(
        int nodes,
        int machines,
        int zones,
        int storeMembers,
        int coordinators,
        int partitions,
        int coresPerNode,
        Map<Setting, String> settings,
        @Nullable KeyFolder keys) {

    /**
     * On three machines, with three store members, one coordinator and sixteen partitions. No owner is relieved, since tests share
     * a machine on which any node may be slow, and most say themselves where partitions go.
     */
    public static ClusterSpec ofNodes(int nodes) {
        return new ClusterSpec(nodes, 3, 0, 3, 1, 16, 0, Map.of(), null).withRelief(false);
    }

    /** The layout of docs/operating/deploying.md: three processes, each a node, a coordinator and a store member. */
    public static ClusterSpec ofAllRoles() {
        return ofNodes(3).withStoreMembers(0).withCoordinators(0);
    }

    public static ClusterSpec of(Workload.Cluster cluster) {
        return new ClusterSpec(
                        cluster.nodes(),
                        cluster.machines(),
                        cluster.zones(),
                        cluster.storeMembers(),
                        cluster.coordinators(),
                        cluster.partitions(),
                        cluster.coresPerNode(),
                        Map.of(),
                        null)
                .with(Setting.LEASE, cluster.lease().toMillis() + "ms")
                .with(Setting.GOSSIP_DELAY, cluster.gossipDelay().toMillis() + "ms");
    }

    /** With it, the servers' own default applies, so builds that don't know the setting can run. */
    public ClusterSpec withRelief(boolean on) {
        Map<Setting, String> others = new HashMap<>(settings);
        others.compute(Setting.RELIEF_ABOVE, (setting, was) -> on ? null : "0");
        return new ClusterSpec(
                nodes, machines, zones, storeMembers, coordinators, partitions, coresPerNode, Map.copyOf(others), keys);
    }

    public ClusterSpec withMachines(int count) {
        return new ClusterSpec(
                nodes, count, zones, storeMembers, coordinators, partitions, coresPerNode, settings, keys);
    }

    public ClusterSpec withZones(int count) {
        return new ClusterSpec(
                nodes, machines, count, storeMembers, coordinators, partitions, coresPerNode, settings, keys);
    }

    public ClusterSpec withStoreMembers(int count) {
        return new ClusterSpec(nodes, machines, zones, count, coordinators, partitions, coresPerNode, settings, keys);
    }

    public ClusterSpec withCoordinators(int count) {
        return new ClusterSpec(nodes, machines, zones, storeMembers, count, partitions, coresPerNode, settings, keys);
    }

    public ClusterSpec withPartitions(int count) {
        return new ClusterSpec(nodes, machines, zones, storeMembers, coordinators, count, coresPerNode, settings, keys);
    }

    /** With the BookKeeper engine the lab also runs bookies and auto-recovery, unless the settings name a cluster of those. */
    public ClusterSpec withEngine(EngineKind engine) {
        return with(Setting.LOG_ENGINE, engine.key());
    }

    boolean needsBookies() {
        return EngineKind.BOOKKEEPER.key().equalsIgnoreCase(settings.get(Setting.LOG_ENGINE))
                && !settings.containsKey(Setting.BOOKKEEPER_URI);
    }

    /** With security on. The keys are made if the folder has none. */
    public ClusterSpec securedBy(Path folder) {
        KeyFolder kept = new KeyFolder(folder);
        return new ClusterSpec(
                nodes,
                machines,
                zones,
                storeMembers,
                coordinators,
                partitions,
                coresPerNode,
                settings,
                kept.exists() ? kept : kept.create());
    }

    /** By their keys, as on a command line. Throws a {@link LabException} for one that a server would refuse. */
    public ClusterSpec withSettings(Map<String, String> byKey) {
        Map<Setting, String> more = new HashMap<>(settings);
        try {
            more.putAll(new Config(byKey).given());
        } catch (ConfigException e) {
            throw new LabException(String.valueOf(e.getMessage()));
        }
        return new ClusterSpec(
                nodes, machines, zones, storeMembers, coordinators, partitions, coresPerNode, Map.copyOf(more), keys);
    }

    public ClusterSpec with(Setting setting, String value) {
        Map<Setting, String> more = new HashMap<>(settings);
        more.put(setting, value);
        return new ClusterSpec(
                nodes, machines, zones, storeMembers, coordinators, partitions, coresPerNode, Map.copyOf(more), keys);
    }
}
