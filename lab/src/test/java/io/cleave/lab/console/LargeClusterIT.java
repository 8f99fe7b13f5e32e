package io.cleave.lab.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.cleave.core.ring.Address;
import io.cleave.lab.Needs;
import io.cleave.lab.os.Programs;
import io.cleave.server.admin.AdminServer;
import io.cleave.server.metrics.Metric;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The console and the alerts, against the admin API of a cluster of the largest size that we aim for. */
class LargeClusterIT {
    private static final Path ALERTS = Path.of("../release/conf/alerts.yaml");

    private final PaperCluster cluster = new PaperCluster();
    private final AdminServer admin = AdminServer.start(new Address("127.0.0.1", 0), cluster, Optional.empty());
    private final String url = "http://127.0.0.1:" + admin.port();

    @AfterEach
    void close() {
        admin.close();
    }

    @Test
    void theHotPartitionStandsOutOfThousands() throws IOException {
        try (Browser browser = new Browser()) {
            cluster.run(Duration.ofMinutes(10));
            browser.open(url);
            browser.awaitText("#figures", "4,096", "400 of 400");
            browser.awaitText("#partitions tbody tr", "1500", "45,000");
            browser.awaitText("#peak", "45,000");
            browser.awaitText("#versions", "266 of 400");
            browser.awaitText("#groups", "2,000,000", "9,994 more", "1 node", "40 s ago");
            browser.screenshot("large");

            assertThat(browser.count(".node")).isEqualTo(400);
            assertThat(browser.count("*"))
                    .as("elements, which mustn't grow with the partitions")
                    .isLessThan(1000);
            browser.click("#map canvas");
            browser.awaitText("#filter", "around");
            assertThat(browser.errors()).isEmpty();

            browser.resizeTo(390, 844);
            assertThat(browser.fitsItsWidth()).isTrue();
            assertLabelsKeepApart(browser);
            browser.awaitCount(".stale", 0);
            admin.close();
            browser.awaitText("#stale", "last updated at");
            browser.awaitCount("#map.stale, #figures.stale, #partitions.stale", 3);
            browser.screenshot("stale");
        }
    }

    /** Forty splits of one range in forty seconds, drawn by the page's own code on a canvas that records its text. */
    private static void assertLabelsKeepApart(Browser browser) {
        assertThat(browser.run("""
                return import('/console/heatmap.js').then(({ HeatMap }) => {
                  const samples = Array.from({ length: 90 }, (_, i) => ({ at_ms: 1000 * i, bands: Array(256).fill(1), loads: Array(256).fill(1) }));
                  const children = [{ first: '6000000000000000', last: '67ffffffffffffff' }, { first: '6800000000000000', last: '6fffffffffffffff' }];
                  const splits = Array.from({ length: 40 }, (_, id) =>
                    ({ id, kind: 'SPLIT', phase: 'DONE', intent_at_ms: 1000 * (id + 30), ended_at_ms: 1000 * (id + 30) + 300, children }));
                  const pen = document.querySelector('#map canvas').getContext('2d');
                  const labels = [];
                  pen.fillText = (text, x, y) => text.startsWith('split') && labels.push({ x, y, right: x + pen.measureText(text).width });
                  new HeatMap(() => {}).draw(samples, splits);
                  delete pen.fillText;
                  const touch = (one, other) => one !== other && one.x < other.right && other.x < one.right && Math.abs(one.y - other.y) < 11;
                  return labels.length > 3 && !labels.some(one => labels.some(other => touch(one, other)));
                });
                """)).isEqualTo("true");
    }

    @Test
    void anotherSitesPageCanNeitherChangeNorReadAnything() throws IOException {
        HttpServer elsewhere = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        elsewhere.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.close();
        });
        elsewhere.start();
        try (Browser browser = new Browser()) {
            browser.open("http://localhost:" + elsewhere.getAddress().getPort());

            // A request that got in would be left waiting for its commit, since this cluster has no store.
            browser.run("return fetch('%s/v1/nodes/1/drain', {method: 'POST', mode: 'no-cors'}).then(() => 0)"
                    .formatted(url));
            assertThat(browser.run("return fetch('%s/v1/status').then(() => 'read', () => 'refused')".formatted(url)))
                    .isEqualTo("refused");
            cluster.whileLeading(coordinator -> assertThat(coordinator.decide()).isEmpty());
        } finally {
            elsewhere.stop(0);
        }
    }

    @Test
    void everyAlertIsOnAMetricThatExists() throws IOException {
        assertThat(Pattern.compile("cleave_\\w+")
                        .matcher(Files.readString(ALERTS))
                        .results()
                        .map(MatchResult::group))
                .isNotEmpty()
                .allSatisfy(name -> assertThat(Metric.values())
                        .extracting(Metric::exportedName)
                        .contains(name.replaceFirst("_(bucket|count|sum)$", "")));
    }

    @Test
    void promtoolAcceptsTheAlertsAndTheMetrics() throws IOException {
        String promtool = Needs.program("promtool", "prometheus");

        Programs.run(List.of(promtool, "check", "rules", ALERTS.toString()), "");
        Programs.run(List.of(promtool, "check", "metrics"), metrics());
    }

    private String metrics() throws IOException {
        cluster.run(Duration.ofSeconds(2));
        try (InputStream in = URI.create(url + "/metrics").toURL().openStream()) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
