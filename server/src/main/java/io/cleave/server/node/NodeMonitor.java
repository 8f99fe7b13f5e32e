package io.cleave.server.node;

import io.cleave.core.metrics.NodeStatus;
import io.cleave.core.node.Node;
import io.cleave.server.kafka.memory.AppendGate;
import io.cleave.server.metrics.Metric;
import io.cleave.server.metrics.Samples;
import java.time.Duration;
import java.util.Optional;

/** A node's readiness and metrics. The node's thread publishes its status, so that nobody has to wait for that thread. */
final class NodeMonitor {
    private static final long PUBLISH_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

    /** The thread runs at least once a second, for its heartbeats. */
    private static final long STALE_NANOS = Duration.ofSeconds(5).toNanos();

    private final Node node;
    private final AppendGate gate;
    private volatile NodeStatus status = NodeStatus.NOT_JOINED;
    private volatile long publishedAtNanos = System.nanoTime();

    NodeMonitor(Node node, AppendGate gate) {
        this.node = node;
        this.gate = gate;
    }

    /** Call it on the node's thread. */
    void afterTick() {
        long now = System.nanoTime();
        if (now - publishedAtNanos >= PUBLISH_INTERVAL_NANOS) {
            status = node.status();
            publishedAtNanos = now;
        }
    }

    Optional<String> readinessProblem() {
        return System.nanoTime() - publishedAtNanos > STALE_NANOS
                ? Optional.of("its thread is stuck")
                : status.problem();
    }

    void collect(Samples samples) {
        samples.add(Metric.APPEND_LATENCY_SECONDS, node.latencies().appends());
        samples.add(Metric.RELAY_WAIT_SECONDS, node.latencies().relayWaits());
        samples.add(Metric.RELAY_ROUND_TRIP_SECONDS, node.latencies().relayRoundTrips());
        samples.add(Metric.APPEND_QUEUE_SECONDS, node.latencies().queue());
        samples.add(Metric.STALL_SECONDS, node.stages().lastReported().stallMicros() / 1e6);
        samples.add(Metric.LOG_WRITE_LATENCY_SECONDS, node.latencies().logWrites());
        samples.add(Metric.HAND_OVER_LATENCY_SECONDS, node.latencies().handOvers());
        samples.add(Metric.LOG_STALLED_SECONDS, status.logStalledMs() / 1e3);
        samples.add(Metric.BACKPRESSURE_SECONDS_TOTAL, gate.shutNanos() / 1e9);
    }
}
