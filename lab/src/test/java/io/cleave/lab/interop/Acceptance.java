package io.cleave.lab.interop;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.server.admin.api.SplitOrder;
import io.cleave.server.config.Setting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/** What interop/accept runs. Its arguments are a folder, the applications, the retention in seconds and the log engine. */
final class Acceptance {
    private static final int PERIODS = 10;
    private static final int STEPS_PER_PERIOD = 10;
    private static final int PERIOD_OF_FULL_RESTART = 6;

    private final Deque<AutoCloseable> opened = new ArrayDeque<>();
    private final Map<String, Application> applications = new LinkedHashMap<>();
    private final long beganAtNanos = System.nanoTime();
    private final Path folder;
    private final Duration retention;
    private final ClusterSpec spec;
    private final LocalCluster cluster;
    private final Site site;
    private int steps;

    private Acceptance(Path folder, Duration retention, String engine) {
        this.folder = folder;
        this.retention = retention;
        spec = ClusterSpec.ofAllRoles().withPartitions(3).with(Setting.RETENTION, retention.toSeconds() + "s");
        cluster = keep(LocalCluster.start(folder.resolve("cluster"), spec.with(Setting.LOG_ENGINE, engine)));
        site = keep(new Site(cluster.bootstrapServers()));
    }

    public static void main(String[] args) throws Exception {
        Acceptance run = new Acceptance(Path.of(args[0]), Duration.ofSeconds(Long.parseLong(args[2])), args[3]);
        int exitCode = 1;
        try {
            for (String name : Splitter.on(',').split(args[1])) {
                run.applications.put(name, run.keep(run.start(name)));
                run.say(name + " has started");
            }
            run.play();
            exitCode = 0;
        } catch (Exception | AssertionError failure) {
            failure.printStackTrace(System.out);
        }
        for (AutoCloseable each : run.opened) {
            each.close();
        }
        System.exit(exitCode);
    }

    private Application start(String name) throws Exception {
        return switch (name) {
            case "streams" -> new StreamsApplication(folder, site);
            case "connect" -> new ConnectApplication(folder, site);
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

    private void play() throws Exception {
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

    private void disturb(int period) {
        Service.await("a split begins").untilAsserted(() -> cluster.admin().startSplit(SplitOrder.of("busiest", 2, 0)));
        String more = "";
        if (period == PERIOD_OF_FULL_RESTART) {
            cluster.processes().forEach(ServerProcess::kill);
            more = ", and every process was killed";
        } else if (period % 2 == 0) {
            ServerProcess victim = cluster.node(period / 2 % cluster.nodes().size());
            victim.kill();
            more = ", and " + victim + " was killed";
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

    private void say(String text) {
        System.out.printf(
                "%4d s  %s%n",
                Duration.ofNanos(System.nanoTime() - beganAtNanos).toSeconds(), text);
    }
}
