package io.cleave.lab.interop;

import static org.awaitility.Awaitility.await;

import io.cleave.core.ring.Address;
import io.cleave.lab.cluster.Host;
import io.cleave.lab.cluster.LoopbackHosts;
import io.cleave.lab.kafka.Stock;
import io.cleave.lab.os.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.common.Uuid;

/** Apache Kafka. Its brokers are numbered from 1, and the first is also the controller. */
final class RealKafka implements AutoCloseable {
    private static final String SETTINGS = """
            process.roles=%s
            node.id=%d
            listeners=PLAINTEXT://127.0.0.1:%d%s
            controller.listener.names=CONTROLLER
            controller.quorum.voters=1@127.0.0.1:%d
            log.dirs=%s
            offsets.topic.replication.factor=1
            offsets.topic.num.partitions=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            transaction.state.log.num.partitions=1
            transaction.abort.timed.out.transaction.cleanup.interval.ms=500
            broker.session.timeout.ms=600000
            log.cleaner.dedupe.buffer.size=2097152
            log.cleaner.backoff.ms=500
            %s
            """;

    private final LoopbackHosts claims = new LoopbackHosts();
    private final Path folder;
    private final String moreSettings;
    private final Host first = claims.claim("kafka-1");
    private final List<Process> processes = new ArrayList<>();
    private Uuid cluster;

    /** @param moreSettings lines for every broker, which take precedence */
    RealKafka(Path folder, String moreSettings) throws IOException {
        this.folder = folder;
        this.moreSettings = moreSettings;
        foundAnew();
    }

    /** Kills the cluster, if it runs, and starts another of one broker at its address. */
    void foundAnew() throws IOException {
        kill();
        cluster = Uuid.randomUuid();
        start(first, "");
    }

    /** Returns where it will listen. */
    Address addBroker(Function<Host, String> ownSettings) throws IOException {
        Host host = claims.claim("kafka-" + (processes.size() + 1));
        start(host, ownSettings.apply(host));
        return new Address("127.0.0.1", host.kafkaPort());
    }

    /** The first broker's address. */
    String servers() {
        int port = first.kafkaPort();
        await().atMost(Stock.TIMEOUT).until(() -> !LoopbackHosts.isFree(port));
        return "127.0.0.1:" + port;
    }

    long pidOf(int broker) {
        return processes.get(broker - 1).pid();
    }

    @Override
    public void close() {
        kill();
        claims.close();
    }

    private void start(Host host, String ownSettings) throws IOException {
        int id = processes.size() + 1;
        Path home = Files.createDirectories(folder.resolve("%s-broker-%d".formatted(cluster, id)));
        int controller = first.metricsPort();
        Path settings = Files.writeString(
                home.resolve("server.properties"),
                SETTINGS.formatted(
                        id == 1 ? "broker,controller" : "broker",
                        id,
                        host.kafkaPort(),
                        id == 1 ? ",CONTROLLER://127.0.0.1:" + controller : "",
                        controller,
                        home.resolve("data"),
                        moreSettings + ownSettings));
        // That feature would add a setting to every topic.
        String format = "format --cluster-id=%s --config %s --feature eligible.leader.replicas.version=0"
                .formatted(cluster, settings);
        Programs.run(KafkaTool.command("kafka.tools.StorageTool", List.of(format.split(" "))), "");
        processes.add(
                Programs.startTied(new ProcessBuilder(KafkaTool.command("kafka.Kafka", List.of(settings.toString())))
                        .redirectErrorStream(true)
                        .redirectOutput(home.resolve("log").toFile())));
    }

    private void kill() {
        processes.forEach(process -> Programs.exitCodeOf(process.destroyForcibly()));
        processes.clear();
    }
}
