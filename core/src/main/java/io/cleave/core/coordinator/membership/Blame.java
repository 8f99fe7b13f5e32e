package io.cleave.core.coordinator.membership;

import io.cleave.core.metrics.ClusterWaits.Cause;
import io.cleave.core.metrics.RoundTrip;
import io.cleave.core.metrics.Slowness;
import io.cleave.core.metrics.Stages;
import io.cleave.core.metrics.Timings;
import io.cleave.core.table.NodeInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Tells the nodes that cause waits from those that suffer them, in one moment's reports.
 *
 * <p>A round trip is slow if either end is. It counts against the far end only by as much as it exceeds the same node's quickest
 * one, and only if most who use that end agree. It counts against the near end if all of that node's round trips are slow, beyond what
 * the far ends admit to. A node's log writes and its appends' latency count against nobody.
 */
final class Blame {
    /** A node's own measure is taken for the cause if it explains this share of what others see. */
    private static final int EXPLAINS_ONE_IN = 4;

    /** @param silent whether its heartbeat is overdue, so that its timings are old */
    record Report(NodeInfo node, Timings timings, boolean silent) {}

    record Measure(Cause cause, long micros, long usualMicros) {
        double slowness() {
            return Slowness.of(micros, usualMicros);
        }

        long excess() {
            return micros - usualMicros;
        }
    }

    /**
     * @param slowness by the worst of its measures; see {@link Slowness#of}
     * @param reason the measure that best explains that
     */
    record Verdict(double slowness, Measure reason) {}

    private final Map<Integer, Report> reports;
    private final Map<Integer, Long> lagByNode = new HashMap<>();
    private final Map<Integer, Long> outboundByNode = new HashMap<>();
    private final Stages usual;
    private final long usualRoundTrip;

    /** A far zone is slow to reach for good, and nothing would be gained by leaving it. */
    private final Map<String, Long> usualLagByZone;

    private final Map<String, Long> usualOutboundByZone;

    Blame(Map<Integer, Report> reports) {
        this.reports = reports;
        usual = new Stages(
                usualOf(Stages::relayMicros),
                usualOf(Stages::queueMicros),
                usualOf(Stages::logWriteMicros),
                usualOf(Stages::syncMicros),
                usualOf(Stages::stallMicros));
        List<Report> fresh =
                reports.values().stream().filter(report -> !report.silent()).toList();
        usualRoundTrip = Slowness.usual(
                fresh.stream().mapToLong(report -> quickest(report.timings().copies())));
        Map<Integer, List<Long>> lags = new HashMap<>();
        for (Report report : fresh) {
            noteLags(report.timings().copies(), lags);
            noteLags(report.timings().relays(), lags);
            outboundByNode.put(report.node().id(), outboundOf(report));
        }
        lags.forEach((node, seen) -> lagByNode.put(node, usualOf(seen)));
        usualLagByZone = usualByZone(lagByNode);
        usualOutboundByZone = usualByZone(outboundByNode);
    }

    Stages usual() {
        return usual;
    }

    /** How much longer others wait for the node than for their quickest, or 0 if nobody uses it. */
    long lagMicros(int node) {
        return lagByNode.getOrDefault(node, 0L);
    }

    Verdict on(Report report) {
        Stages own = report.timings().stages();
        String zone = report.node().zone();
        int id = report.node().id();
        Measure cpu = new Measure(Cause.CPU, own.stallMicros(), usual.stallMicros());
        Measure disk = new Measure(Cause.DISK, own.syncMicros(), usual.syncMicros());
        Cause unexplained = report.silent() ? Cause.SILENCE : Cause.NETWORK;
        Measure inbound = new Measure(
                unexplained, usualRoundTrip + lagMicros(id), usualRoundTrip + usualLagByZone.getOrDefault(zone, 0L));
        Measure outbound = new Measure(
                unexplained,
                outboundByNode.getOrDefault(id, 0L),
                Math.max(usualRoundTrip, usualOutboundByZone.getOrDefault(zone, 0L)));

        Measure admitted = cpu.excess() >= disk.excess() ? cpu : disk;
        Measure seen = inbound.slowness() >= outbound.slowness() ? inbound : outbound;
        return new Verdict(
                Math.max(seen.slowness(), Math.max(cpu.slowness(), disk.slowness())),
                EXPLAINS_ONE_IN * admitted.excess() >= seen.excess() ? admitted : seen);
    }

    private static void noteLags(List<RoundTrip> trips, Map<Integer, List<Long>> lags) {
        long quickest = quickest(trips);
        for (RoundTrip trip : trips) {
            lags.computeIfAbsent(trip.node(), first -> new ArrayList<>()).add(Math.max(1, trip.micros() - quickest));
        }
    }

    private static long quickest(List<RoundTrip> trips) {
        return trips.stream().mapToLong(RoundTrip::micros).min().orElse(0);
    }

    /** The least that any of its copies on other machines leaves unexplained. One copy alone proves nothing. */
    private long outboundOf(Report writer) {
        long least = Long.MAX_VALUE;
        int far = 0;
        for (RoundTrip trip : writer.timings().copies()) {
            Report copy = reports.get(trip.node());
            if (copy != null
                    && !copy.silent()
                    && !copy.node().machine().equals(writer.node().machine())) {
                Stages admitted = copy.timings().stages();
                // An entry waits for the sync that is under way, and then for its own.
                least = Math.min(least, trip.micros() - admitted.stallMicros() - 2 * admitted.syncMicros());
                far++;
            }
        }
        return far < 2 ? 0 : Math.max(1, least);
    }

    private long usualOf(ToLongFunction<Stages> stage) {
        return Slowness.usual(reports.values().stream()
                .map(report -> report.timings().stages())
                .mapToLong(stage));
    }

    private static long usualOf(Collection<Long> micros) {
        return Slowness.usual(micros.stream().mapToLong(Long::longValue));
    }

    private Map<String, Long> usualByZone(Map<Integer, Long> microsByNode) {
        return reports.values().stream()
                .map(Report::node)
                .collect(Collectors.groupingBy(
                        NodeInfo::zone,
                        Collectors.mapping(
                                node -> microsByNode.getOrDefault(node.id(), 0L),
                                Collectors.collectingAndThen(Collectors.toList(), Blame::usualOf))));
    }
}
