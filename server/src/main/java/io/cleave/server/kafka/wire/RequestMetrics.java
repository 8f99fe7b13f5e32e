package io.cleave.server.kafka.wire;

import io.cleave.core.metrics.LatencyTotal;
import io.cleave.server.metrics.Metric;
import io.cleave.server.metrics.Samples;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.common.protocol.Errors;

/** What is counted of clients' requests. It is static because a process has one Kafka port. Thread-safe. */
public final class RequestMetrics {
    public static final LatencyTotal READS = new LatencyTotal();
    public static final LatencyTotal GATEWAY_APPENDS = new LatencyTotal();

    public static final LongAdder THROTTLED = new LongAdder();
    public static final LongAdder SHARED_BYTES = new LongAdder();
    public static final ErrorCounts PRODUCE_ERRORS = new ErrorCounts("produce");
    public static final ErrorCounts FETCH_ERRORS = new ErrorCounts("fetch");

    /** Exported while still 0, since Prometheus sees no rise in a counter that first appears above 0. */
    private static final Set<Errors> EXPECTED = Set.of(
            Errors.NOT_LEADER_OR_FOLLOWER,
            Errors.KAFKA_STORAGE_ERROR,
            Errors.POLICY_VIOLATION,
            Errors.REQUEST_TIMED_OUT);

    private RequestMetrics() {}

    public static final class ErrorCounts {
        private static final int CODES = 256;

        private final String api;

        /** By Kafka's error code, of which the lowest is -1. */
        private final AtomicLongArray counts = new AtomicLongArray(CODES);

        private ErrorCounts(String api) {
            this.api = api;
        }

        public void count(short code) {
            if (code != Errors.NONE.code()) {
                counts.incrementAndGet(Math.floorMod(code, CODES));
            }
        }

        public void collect(Samples samples) {
            for (Errors error : Errors.values()) {
                long count = counts.get(Math.floorMod(error.code(), CODES));
                if (count > 0 || EXPECTED.contains(error)) {
                    samples.add(Metric.REQUEST_ERRORS_TOTAL, count, api, error.name());
                }
            }
        }
    }
}
