package io.cleave.lab.workload;

import io.cleave.common.TextFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * A cluster, its topics, its traffic, and what happens to it. workloads/README.md describes every key.
 *
 * @param expect upper limits on figures of the report
 * @param expectAtLeast lower limits
 */
public record Workload(
        String name,
        long seed,
        Cluster cluster,
        Topics topics,
        Traffic traffic,
        List<Event> events,
        Map<String, Double> expect,
        Map<String, Double> expectAtLeast) {

    /**
     * @param zones 0 is none
     * @param zoneDelay of each packet from one zone to another
     * @param coordinators how many run as processes of their own, or {@link #ALL}
     * @param coresPerNode 0 leaves the nodes on all cores
     * @param autoSplitAbove 0 leaves the policy off
     */
    public record Cluster(
            int nodes,
            int machines,
            int zones,
            Duration zoneDelay,
            int storeMembers,
            int coordinators,
            int partitions,
            Duration lease,
            Duration gossipDelay,
            int coresPerNode,
            int autoSplitAbove,
            StolenCores stolenCores) {
        /** For coordinators or store members: every node is one, and none has a process of its own. */
        public static final int ALL = 0;
    }

    /**
     * @param count in all, the hot partitions' included
     * @param name a pattern with <code>{n}</code> or <code>{hex}</code>
     * @param compacted how many of the first are compacted. The hot partitions' come first
     * @param reclaimAfter the cluster's reclaim age, or zero to leave that alone
     */
    public record Topics(int count, String name, int history, List<Hot> hot, int compacted, Duration reclaimAfter) {}

    /**
     * @param sizes in place of the traffic's, unless it is empty
     * @param readers further live readers, each of which follows every topic
     * @param focus the sizes and the readers are only for the topics in this first share of the partition's hashes
     */
    public record Hot(int topics, double share, int history, List<Size> sizes, int readers, double focus) {}

    /**
     * @param clientSettings for every stock producer and consumer
     * @param sizes in the file's order, with shares that add up to 1
     */
    public record Traffic(
            double rate,
            Duration warmup,
            Duration duration,
            int producers,
            Client client,
            Map<String, String> clientSettings,
            int writersPerTopic,
            double zipf,
            Duration reshuffleEvery,
            List<Size> sizes,
            double newTopicsPerSecond,
            double deletedTopicsPerSecond,
            List<Burst> bursts,
            int tailedTopics,
            int groupMembers,
            Client groupClient,
            int smallGroups,
            double replayedTopicsPerSecond,
            Backlog backlog,
            int transactionalProducers,
            Duration transactionEvery) {
        public boolean needsGateway() {
            return client.usesGateway() || groupClient.usesGateway();
        }

        /** What the lab must be able to send: the rate in the largest burst, as if that were on all topics. */
        public double peakRate() {
            return rate
                    * Math.max(
                            1, bursts.stream().mapToDouble(Burst::times).max().orElse(1));
        }
    }

    /** What the producers and the live readers are. */
    public enum Client {
        CLEAVE,
        /** Kafka's Java clients with their default settings, connected to the nodes. */
        KAFKA,
        /** The same, connected to a gateway on their machine. */
        GATEWAY,
        /** As {@link #KAFKA}, but the producers write to a carrier, with each topic's name as the key. */
        CARRIER,
        GATEWAY_CARRIER;

        public boolean usesGateway() {
            return this == GATEWAY || this == GATEWAY_CARRIER;
        }

        public boolean usesCarrier() {
            return this == CARRIER || this == GATEWAY_CARRIER;
        }
    }

    /** @param megabytes 0 for none */
    public record Backlog(int megabytes, int topics, int members, Duration at, Duration length) {}

    public record Size(int bytes, double share) {}

    /**
     * @param hotPartition the only one whose traffic it multiplies, or {@link #EVERYWHERE}
     * @param ramp how long the climb to {@code times} takes
     */
    public record Burst(Duration at, Duration length, double times, int hotPartition, Duration ramp) {
        public static final int EVERYWHERE = -1;
    }

    /** Throws {@link WorkloadException}, which names the key that is wrong. */
    public static Workload parse(String yaml) {
        return WorkloadParser.parse(yaml, Path.of(""));
    }

    public static Workload read(Path file) {
        try {
            return WorkloadParser.parse(TextFile.read(file), file);
        } catch (IOException e) {
            throw new WorkloadException("can't read " + file + ": " + e);
        }
    }
}
