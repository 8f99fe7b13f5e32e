package io.cleave.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Examples;
import io.cleave.core.metrics.LatencyTotal;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Generates docs/reference/metrics.md from the code, and fails if the checked-in page differs. */
class MetricsReferenceTest {
    private static final Path PAGE = Path.of("../docs/reference/metrics.md");
    private static final String INTRODUCTION = """
            # Metrics

            <!-- Generated from Metric.java. Run formats/regenerate after changing that. -->

            Every process serves these at `/metrics` on its `metrics.port`. [Monitoring](../operating/monitoring.md) explains how to scrape them.
            Histograms have two buckets for each doubling, from 0.25 ms to 16 s.
            """;

    @Test
    void thePageListsEveryMetric() throws IOException {
        StringBuilder page = new StringBuilder(INTRODUCTION);
        for (Metric.Source source : Metric.Source.values()) {
            page.append("\n## %s\n\n| name | type | labels | meaning |\n| --- | --- | --- | --- |\n"
                    .formatted(heading(source)));
            Stream.of(Metric.values())
                    .filter(metric -> metric.source() == source)
                    .forEach(metric -> page.append("| `%s` | %s | %s | %s |\n"
                            .formatted(
                                    metric.exportedName(),
                                    metric.type().name().toLowerCase(Locale.ROOT),
                                    String.join(", ", metric.labels()),
                                    metric.help())));
        }
        page.append(
                "\n## The JVM\n\nEvery process also has the Prometheus Java client's standard `jvm_memory_*`, `jvm_gc_*`,"
                        + " `jvm_buffer_pool_*` and `process_*` metrics.\n");
        if (Examples.isRegenerating()) {
            Files.writeString(PAGE, page);
        }

        assertThat(PAGE).as("run formats/regenerate").hasContent(page.toString());
    }

    @Test
    void aHistogramKeepsItsCountsAndItsSum() {
        LatencyTotal latency = new LatencyTotal();
        latency.record(100_000, 1);
        latency.record(2_500_000, 10);
        latency.record(Duration.ofMinutes(1).toNanos(), 1);

        byte[] text = PrometheusText.of(samples -> samples.add(Metric.APPEND_LATENCY_SECONDS, latency));

        assertThat(new String(text, StandardCharsets.UTF_8))
                .contains(
                        "_bucket{le=\"2.5E-4\"} 1\n",
                        "_bucket{le=\"0.002\"} 1\n",
                        "_bucket{le=\"0.003\"} 11\n",
                        "_bucket{le=\"16.384\"} 11\n",
                        "_bucket{le=\"+Inf\"} 12\n",
                        "_sum 60.0251\n");
    }

    private static String heading(Metric.Source source) {
        return switch (source) {
            case PROCESS -> "Processes";
            case NODE -> "Nodes";
            case KAFKA_PORT -> "Nodes and gateways";
            case GATEWAY -> "Gateways";
            case STORE -> "Store members";
            case COORDINATOR -> "Coordinators";
            case LEASE_HOLDER -> "The cluster, from the lease holder only";
        };
    }
}
