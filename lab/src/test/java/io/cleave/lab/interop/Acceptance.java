package io.cleave.lab.interop;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.server.admin.api.SplitOrder;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What interop/accept runs. The build leaves it out. */
@Timeout(value = 1, unit = TimeUnit.HOURS)
class Acceptance {
    private static final int PERIODS = 10;
    private static final int STEPS_PER_PERIOD = 10;
    private static final int PERIOD_OF_FULL_RESTART = 6;
    private static final Duration FREEZE = Duration.ofSeconds(5);

    private final Deque<AutoCloseable> opened = new ArrayDeque<>();
    private final Map<String, Application> applications = new LinkedHashMap<>();
    private final long beganAtNanos = System.nanoTime();
    private final Path folder = Path.of(System.getProperty("accept.folder"));
    private final Duration retention = Duration.ofSeconds(Long.getLong("accept.seconds"));
    private final ClusterSpec spec =
            ClusterSpec.ofAllRoles().withPartitions(3).with(Setting.RETENTION, retention.toSeconds() + "s");
    private final LocalCluster cluster = keep(LocalCluster.start(
            folder.resolve("cluster"), spec.with(Setting.LOG_ENGINE, System.getProperty("accept.engine"))));
    private final Site site = keep(new Site(
            System.getProperty("accept.via").equals("gateway")
                    ? cluster.startGateway().address().toString()
                    : cluster.bootstrapServers()));
    private int steps;

    @AfterEach
    void closeAll() throws Exception {
        for (AutoCloseable each : opened) {
            each.close();
        }
    }

    private Application start(String name) throws Exception {
        return switch (name) {
            case "streams" -> new StreamsApplication(folder, site);
            case "connect" -> new ConnectApplication(folder, site, false);
            case "connect-once" -> new ConnectApplication(folder, site, true);
            case "streams-bank" -> new Bank(Bank.Kind.STREAMS, folder, site.servers);
            case "flink-bank" -> new Bank(Bank.Kind.FLINK, folder, site.servers);
            case "confluent-bank" -> new Bank(Bank.Kind.CONFLUENT, folder, site.servers);
            case "migrate" -> new MirrorApplication(folder, name, startKafka(), site);
            case "mirror" -> {
                LocalCluster second = keep(LocalCluster.start(folder.resolve("second-site"), spec));
                yield new MirrorApplication(folder, name, site, keep(new Site(second.bootstrapServers())));
            }
            default -> throw new IllegalArgumentException("there is no application " + name);
        };
    }

    /** MirrorMaker's own topics have three copies by default. */
    private Site startKafka() throws Exception {
        RealKafka kafka = keep(new RealKafka(folder.resolve("kafka"), ""));
        kafka.addBroker(host -> "");
        kafka.addBroker(host -> "");
        Site source = keep(new Site(kafka.servers()));
        Service.await("Kafka has its brokers")
                .until(() -> source.admin.describeCluster().nodes().get().size() == 3);
        return source;
    }

    @Test
    void applicationsRestoreTheirStateAfterTenRetentions() throws Exception {
        for (String name : Splitter.on(',').split(System.getProperty("accept.applications"))) {
            applications.put(name, keep(start(name)));
            say(name + " has started");
        }
        for (int period = 1; period <= PERIODS; period++) {
            for (int step = 0; step < STEPS_PER_PERIOD; step++) {
                feed();
                Thread.sleep(retention.toMillis() / STEPS_PER_PERIOD);
            }
            disturb(period);
        }
        check("is right");
        for (Application application : applications.values()) {
            application.stopAndWipe();
        }
        site.awaitExpiryOfAllSoFar();
        say("all that they wrote is past the retention, and their local state is wiped");
        for (Application application : applications.values()) {
            application.start();
        }
        feed();
        check("has restored its state");
        assertThat(cluster.processes()).noneMatch(ServerProcess::hasCrashed);
        Service.await("the cluster is healthy")
                .untilAsserted(
                        () -> assertThat(cluster.admin().status().problems()).isEmpty());
        say("passed");
    }

    private void disturb(int period) throws IOException, InterruptedException {
        Service.await("a split begins").untilAsserted(() -> cluster.admin().startSplit(SplitOrder.of("busiest", 2, 0)));
        String more = "";
        if (period == PERIOD_OF_FULL_RESTART) {
            cluster.processes().forEach(ServerProcess::kill);
            more = ", and every process was killed";
        } else if (period % 2 == 0) {
            ServerProcess victim = cluster.node(period / 2 % cluster.nodes().size());
            victim.kill();
            more = ", and " + victim + " was killed";
        } else if (period % 4 == 1) {
            ServerProcess victim = cluster.node(period / 4 % cluster.nodes().size());
            victim.pause();
            Thread.sleep(FREEZE.toMillis());
            victim.resume();
            more = ", and " + victim + " was frozen";
        } else {
            applications.values().forEach(Application::disturb);
            more = ", and any banks were killed";
        }
        cluster.processes().forEach(ServerProcess::start);
        say("period " + period + " ended with a split" + more);
    }

    private void feed() throws Exception {
        for (Application application : applications.values()) {
            application.feed(steps);
        }
        steps++;
    }

    private void check(String verdict) throws Exception {
        for (Map.Entry<String, Application> each : applications.entrySet()) {
            each.getValue().check();
            say(each.getKey() + " " + verdict);
        }
    }

    private <T extends AutoCloseable> T keep(T resource) {
        opened.addFirst(resource);
        return resource;
    }

    private void say(String text) throws IOException {
        long seconds = Duration.ofNanos(System.nanoTime() - beganAtNanos).toSeconds();
        Files.writeString(
                folder.resolve("progress.txt"),
                "%4d s  %s%n".formatted(seconds, text),
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
    }
}
