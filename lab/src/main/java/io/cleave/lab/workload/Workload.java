package io.cleave.lab.workload;

import java.io.IOException;
import java.nio.file.Files;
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

    /** @param coordinators how many run as processes of their own, or {@link #ALL} */
    public record Cluster(
            int nodes,
            int machines,
            int storeMembers,
            int coordinators,
            int partitions,
            Duration lease,
            Duration gossipDelay) {
        /** Every node is a candidate, and there are no coordinators of their own. */
        public static final int ALL = 0;
    }

    /**
     * @param count in all, the hot partitions' included
     * @param name a pattern with <code>{n}</code> or <code>{hex}</code>
     */
    public record Topics(int count, String name, int history, List<Hot> hot) {}

    public record Hot(int topics, double share, int history) {}

    /** @param sizes in the file's order, with shares that add up to 1 */
    public record Traffic(
            double rate,
            Duration warmup,
            Duration duration,
            int producers,
            int writersPerTopic,
            double zipf,
            Duration reshuffleEvery,
            List<Size> sizes,
            double newTopicsPerSecond,
            List<Burst> bursts,
            int tailedTopics,
            double replayedTopicsPerSecond) {}

    public record Size(int bytes, double share) {}

    public record Burst(Duration at, Duration length, double times) {}

    /** Throws {@link WorkloadException}, which names the key that is wrong. */
    public static Workload parse(String yaml) {
        return WorkloadParser.parse(yaml);
    }

    public static Workload read(Path file) {
        try {
            return parse(Files.readString(file));
        } catch (IOException e) {
            throw new WorkloadException("can't read " + file + ": " + e);
        }
    }
}
