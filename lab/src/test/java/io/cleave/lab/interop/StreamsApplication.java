package io.cleave.lab.interop;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.lab.os.Folders;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;

/** The Kafka Streams application in interop/streams. */
final class StreamsApplication implements Application {
    private static final String INPUT = "events";
    private static final int QUIET_ACCOUNTS = 200;
    private static final int BUSY_ACCOUNTS = 20;

    private final Path folder;
    private final Site site;
    private final Map<String, BigInteger> model = new TreeMap<>();
    private Service service;

    StreamsApplication(Path folder, Site site) throws Exception {
        this.folder = folder;
        this.site = site;
        site.create(INPUT, Map.of("retention.ms", "3600000"));
        start();
    }

    @Override
    public void feed(int step) {
        for (int i = 0; i < (step == 0 ? QUIET_ACCOUNTS : BUSY_ACCOUNTS); i++) {
            String account = (step == 0 ? "quiet-" : "busy-") + i;
            site.send(INPUT, account, Integer.toString(step));
            model.merge(account, BigInteger.ONE.shiftLeft(step), BigInteger::or);
        }
        site.send(INPUT, "quiet-" + step, "close");
        model.remove("quiet-" + step);
    }

    @Override
    public void check() throws Exception {
        site.awaitAnswers();
        Service.await("Streams has the model's state")
                .untilAsserted(() -> assertThat(order("state")).isEqualTo(model.toString()));
    }

    @Override
    public void stopAndWipe() throws Exception {
        assertThat(order("stop")).isEqualTo("NOT_RUNNING");
        service.kill();
        Folders.delete(folder.resolve("streams-state"));
        for (String topic : site.admin.listTopics().names().get()) {
            for (int i = 0; i < Site.PARTITIONS && (topic.equals(INPUT) || topic.endsWith("-repartition")); i++) {
                site.admin
                        .deleteRecords(Map.of(new TopicPartition(topic, i), RecordsToDelete.beforeOffset(-1)))
                        .all()
                        .get();
            }
        }
    }

    @Override
    public void start() {
        service = Service.java(
                folder.resolve("streams.log"),
                "streams",
                "io.cleave.interop.Accounts",
                site.servers,
                folder.resolve("streams-state").toString());
    }

    @Override
    public void close() {
        service.kill();
    }

    private String order(String line) throws IOException {
        service.process().outputWriter().append(line).append('\n').flush();
        return service.process().inputReader().readLine();
    }
}
