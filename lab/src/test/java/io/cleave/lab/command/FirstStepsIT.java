package io.cleave.lab.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.lab.Needs;
import io.cleave.lab.docs.MarkdownPage;
import io.cleave.lab.os.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a newcomer types first. */
class FirstStepsIT {
    private static final Map<String, Object> LOCALHOST = Map.of("bootstrap.servers", "localhost:9092");

    @TempDir
    Path folder;

    @Test
    void theDemoSplitsAndLeavesNothingRunning() throws Exception {
        // The demo's folder goes inside this test's, which tells its processes from those of any other demo.
        Invocation demo = Invocation.of(List.of("-Djava.io.tmpdir=" + folder), "demo");

        assertThat(demo.succeeded().output()).contains("100%", "DONE", "before", "during", "after");
        assertThat(Invocation.runningIn(folder.toRealPath().toString())).isEmpty();
    }

    @Test
    void theReleaseArchiveRunsTheDemoAndServesTheExampleProject() throws Exception {
        Needs.freePort(9092);
        Path archive = Needs.releaseArchive();
        assertThat(Files.size(archive)).isLessThan(70_000_000);
        run("tar", "-xf", archive.toString(), "-C", folder.toString(), "--strip-components=1");
        String cleave = folder.resolve("bin/cleave").toString();
        String dir = folder.resolve("cluster").toString();
        String example = folder.resolve("source/examples/java-client/src/main/java/example/Orders.java")
                .toString();

        assertThat(run(cleave, "demo")).contains("Every promise was kept");
        // As a resource, a failure of "down" doesn't hide why "up" failed.
        AutoCloseable down = () -> run(cleave, "down", "--dir", dir);
        try (down) {
            run(cleave, "up", "--dir", dir, "--nodes", "3", "--partitions", "4");
            assertThat(run(Programs.java(), "-cp", folder + "/lib/*", example)).contains("0 placed\n1 shipped\n");
        }
        assertThat(Invocation.runningIn(dir)).isEmpty();
    }

    private String run(String... command) throws IOException, InterruptedException {
        Path output = folder.resolve("output");
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output.toFile());
        // A demo that fails then leaves its logs where they are found.
        builder.environment().put("CLEAVE_JAVA_OPTS", "-Djava.io.tmpdir=" + folder);
        Process process = Programs.startTied(builder);
        return new Invocation(process.waitFor(), Files.readString(output))
                .succeeded()
                .output();
    }

    @Test
    void theTourInTheReadmeWorksAsWritten() throws Exception {
        Needs.freePort(9092);
        String dir = folder.toString();
        StringBuilder output = new StringBuilder();
        try {
            for (String line : MarkdownPage.read(Path.of("../README.md")).codeUnder("try-it")) {
                assertThat(line).startsWith("./cleave ");
                String[] arguments = line.substring("./cleave ".length())
                        .replaceFirst("#.*", "")
                        .replace("/tmp/cleave", dir)
                        .split(" +", 0);
                output.append(Invocation.of(arguments).succeeded().output());
            }
            assertThat(output).contains("hello", "billing", "is done");
            assertThat(Invocation.runningIn(dir)).isEmpty();
        } finally {
            Invocation.of("down", "--dir", dir);
        }
    }

    private void interruptTheFirstUp(String dir) throws Exception {
        Process first = Invocation.start(Path.of("/dev/null"), "up", "--dir", dir, "--nodes", "3", "--partitions", "4");
        Awaitility.await()
                .pollInterval(Duration.ofMillis(5))
                .atMost(Duration.ofMinutes(2))
                .until(() -> Files.exists(folder.resolve("coordinator-1/pid")));
        first.destroy();
        first.waitFor();
        Invocation.of("down", "--dir", dir).succeeded();
    }

    @Test
    void aSecondUpBringsTheSameDataBack() throws Exception {
        Needs.freePort(9092);
        String dir = folder.toString();
        try {
            interruptTheFirstUp(dir);
            Invocation.of("up", "--dir", dir, "--nodes", "3", "--partitions", "4")
                    .succeeded();
            Invocation.of("topic", "produce", "diary", "first").succeeded();
            Invocation.of("down", "--dir", dir).succeeded();
            assertThat(Invocation.runningIn(dir)).isEmpty();

            assertThat(Invocation.of("up", "--dir", dir, "--gateway")
                            .succeeded()
                            .output())
                    .contains("through a gateway");
            Invocation.of("status").succeeded();
            Invocation.of("up", "--dir", dir, "--nodes", "4").succeeded();
            assertThat(Invocation.of("status").output()).contains("4 of 4 live, on 4 machines");
            assertThat(append("second")).isOne();
            assertThat(read(2)).containsExactly("first", "second");
            assertThat(Invocation.of("topic", "consume", "diary").succeeded().output())
                    .isEqualTo("first\nsecond\n");
            assertThat(Invocation.of("topic", "list").succeeded().output()).isEqualToIgnoringWhitespace("diary");
            assertThat(Invocation.start(Path.of("/dev/full"), "topic", "list").waitFor())
                    .isOne();
        } finally {
            Invocation.of("down", "--dir", dir);
        }
    }

    @Test
    void aClusterOnStockBookiesComesBackToo() throws Exception {
        Needs.freePort(9092);
        String dir = folder.toString();
        try {
            Invocation.of("up", "--dir", dir, "--nodes", "3", "--engine", "bookkeeper")
                    .succeeded();
            assertThat(append("first")).isZero();
            Invocation.of("down", "--dir", dir).succeeded();
            assertThat(Invocation.runningIn(dir)).isEmpty();

            assertThat(Invocation.of("up", "--dir", dir, "--engine", "builtin").output())
                    .contains("founded with --engine bookkeeper");
            Invocation.of("up", "--dir", dir).succeeded();
            assertThat(read(1)).containsExactly("first");
        } finally {
            Invocation.of("down", "--dir", dir);
        }
    }

    private static long append(String value) throws Exception {
        try (var producer = new KafkaProducer<>(LOCALHOST, new StringSerializer(), new StringSerializer())) {
            return producer.send(new ProducerRecord<>("diary", value))
                    .get(1, TimeUnit.MINUTES)
                    .offset();
        }
    }

    private static List<String> read(int count) {
        List<String> values = new ArrayList<>();
        List<TopicPartition> diary = List.of(new TopicPartition("diary", 0));
        try (var consumer = new KafkaConsumer<>(LOCALHOST, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(diary);
            consumer.seekToBeginning(diary);
            for (int polls = 0; polls < 60 && values.size() < count; polls++) {
                consumer.poll(Duration.ofSeconds(1)).forEach(record -> values.add(record.value()));
            }
        }
        return values;
    }
}
