package io.cleave.lab.history;

import io.cleave.core.metrics.ClusterWaits;
import io.cleave.core.metrics.Stages;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What was seen of the hosts and of the servers' stages, from the clock's start to the end of traffic.
 *
 * @param waits in order of time, about one a second; none if the servers are too old to tell
 */
public record Observations(List<HostTime> hosts, List<WaitsSeen> waits) {
    public static final Observations NONE = new Observations(List.of(), List.of());

    /**
     * One real machine. All amounts are means over the time for which it was watched.
     *
     * @param cores by what the kernel says that they did, other programs' use included
     * @param starved for each of the workload's machines on it, the share of the time for which the lab stopped it
     * @param roundTrips bare ones to servers, in microseconds
     * @param syncs bare ones of a block on the servers' disk, in microseconds
     */
    public record HostTime(
            Map<CoreUse, Double> cores,
            List<ThreadTime> threads,
            Map<String, Double> starved,
            List<Long> roundTrips,
            List<Long> syncs) {}

    public enum CoreUse {
        BUSY,
        DISK,
        STOLEN,
        IDLE
    }

    /** @param queued cores that threads of this kind would have used, had one been free */
    public record ThreadTime(String kind, double running, double queued) {}

    /**
     * What the lease holder said of the last second.
     *
     * @param nodes for each its id and then its {@link Stages}, as bare numbers since there are so many
     */
    public record WaitsSeen(long at, Stages usual, List<ClusterWaits.Culprit> culprits, List<long[]> nodes) {
        public static WaitsSeen of(ClusterWaits waits, long at) {
            List<long[]> nodes = waits.nodes().stream()
                    .map(node -> new long[] {
                        node.id(),
                        node.stages().relayMicros(),
                        node.stages().queueMicros(),
                        node.stages().logWriteMicros(),
                        node.stages().syncMicros(),
                        node.stages().stallMicros()
                    })
                    .toList();
            return new WaitsSeen(at, waits.usual(), waits.culprits(), nodes);
        }

        public Stages stagesOf(int node) {
            return nodes.stream()
                    .filter(row -> row[0] == node)
                    .map(row -> new Stages(row[1], row[2], row[3], row[4], row[5]))
                    .findFirst()
                    .orElse(Stages.UNKNOWN);
        }
    }

    /** For the parts of one run, of which only one asks the lease holder. */
    public Observations plus(Observations other) {
        return new Observations(
                Stream.concat(hosts.stream(), other.hosts.stream()).toList(),
                Stream.concat(waits.stream(), other.waits.stream()).toList());
    }
}
