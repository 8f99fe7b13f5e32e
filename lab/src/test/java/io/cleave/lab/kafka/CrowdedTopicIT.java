package io.cleave.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.TopicMemory;
import io.cleave.lab.Needs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Stock producers on a topic that has forgotten some, and again has all the producers that it can remember. */
@Timeout(180)
class CrowdedTopicIT {
    private static final String TOPIC = "crowded";
    private static final String FILLER = "-";
    private static final int AT_ONCE = 100;
    private static final Duration SILENCE = Append.SURELY_REMEMBERED.plusMinutes(1);

    private final HurriedNode node = new HurriedNode(SILENCE.multipliedBy(2), TopicMemory.ofHeap(1 << 30));
    private final List<Process> started = new ArrayList<>();
    private long strangers;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @AfterEach
    void stop() {
        started.forEach(Process::destroyForcibly);
        node.close();
    }

    @Test
    void inJavaANewcomerAndAForgottenProducerWaitForRoomAndOldTimestampsGetIn() throws Exception {
        try (var forgotten = producer();
                var newcomer = producer();
                var backfill = producer()) {
            forgotten.send(new ProducerRecord<>(TOPIC, "before")).get();
            forgetAllAndFillAgain();
            var held = newcomer.send(new ProducerRecord<>(TOPIC, "held"));
            var after = forgotten.send(new ProducerRecord<>(TOPIC, "after"));
            await().atMost(Stock.TIMEOUT).until(() -> retries(newcomer) > 3 && retries(forgotten) > 3);

            node.skip(SILENCE);
            held.get();
            after.get();
            backfill.send(new ProducerRecord<>(TOPIC, 0, 1L, "key", "old")).get();

            assertThat(stored()).containsExactlyInAnyOrder("before", "held", "after", "old");
        }
    }

    @Test
    void aForgottenProducersNextRecordsGetInThoughTheyAreOld() throws Exception {
        // At later levels a full topic has more producers than it keeps traces of.
        node.raiseFormatLevel(FormatLevel.SIXTH);
        try (var forgotten = producer();
                var newcomer = producer()) {
            forgotten.send(new ProducerRecord<>(TOPIC, "before")).get();
            fill();
            node.skip(SILENCE);
            newcomer.send(new ProducerRecord<>(TOPIC, "new")).get();

            forgotten.send(new ProducerRecord<>(TOPIC, 0, 1L, "key", "old")).get();
            forgotten.send(new ProducerRecord<>(TOPIC, 0, 2L, "key", "next")).get();

            assertThat(stored()).containsExactly("before", "new", "old", "next");
        }
    }

    @Test
    void inKcatANewcomerAndAForgottenProducerWaitForRoom() throws Exception {
        Map<String, List<String>> written = Map.of("forgotten", new ArrayList<>(), "newcomer", new ArrayList<>());
        Process forgotten = kcat("forgotten");
        write(forgotten, "forgotten", written);
        await().atMost(Stock.TIMEOUT).until(() -> stored().equals(written.get("forgotten")));
        forgetAllAndFillAgain();
        Process newcomer = kcat("newcomer");
        write(newcomer, "newcomer", written);
        write(forgotten, "forgotten", written);
        await().atMost(Stock.TIMEOUT).until(() -> refusals("newcomer") > 3 && refusals("forgotten") > 3);

        node.skip(SILENCE);
        for (Process writer : started) {
            writer.outputWriter().close();
            assertThat(writer.waitFor()).isZero();
        }

        assertThat(stored().stream().collect(Collectors.groupingBy(line -> line.substring(0, line.indexOf(' ')))))
                .isEqualTo(written);
    }

    private void forgetAllAndFillAgain() throws IOException {
        fill();
        node.skip(SILENCE);
        fill();
    }

    /** Until a whole round of strangers finds no room. */
    private void fill() throws IOException {
        Set<Errors> answers = new HashSet<>();
        try (RawClient client = new RawClient(node.address)) {
            while (!answers.equals(Set.of(Errors.NOT_ENOUGH_REPLICAS))) {
                for (int i = 0; i < AT_ONCE; i++) {
                    MemoryRecords records = MemoryRecords.withIdempotentRecords(
                            Compression.NONE, strangers++, (short) 1, 0, new SimpleRecord(Utils.utf8(FILLER)));
                    client.send(RawClient.frame(RawClient.produceRequest(TOPIC, records)));
                }
                answers.clear();
                for (int i = 0; i < AT_ONCE; i++) {
                    answers.add(Errors.forCode(RawClient.onlyAnswer(client.receive(new ProduceResponseData()))
                            .errorCode()));
                }
                assertThat(strangers).isLessThan(30_000);
            }
        }
    }

    private List<String> stored() {
        return node.values(TOPIC).stream()
                .filter(value -> !value.equals(FILLER))
                .toList();
    }

    private KafkaProducer<String, String> producer() {
        return new KafkaProducer<>(
                Map.of("bootstrap.servers", node.address.toString()), new StringSerializer(), new StringSerializer());
    }

    private static double retries(KafkaProducer<?, ?> producer) {
        return producer.metrics().values().stream()
                .filter(metric -> metric.metricName().name().equals("record-retry-total"))
                .mapToDouble(metric -> (double) metric.metricValue())
                .max()
                .orElse(0);
    }

    private Process kcat(String name) throws IOException {
        List<String> command = new ArrayList<>(List.of(Needs.program("kcat", "kcat"), "-b", node.address.toString()));
        command.addAll(List.of("-P", "-t", TOPIC, "-X", "enable.idempotence=true", "-X", "batch.num.messages=10"));
        command.addAll(List.of("-d", "msg,eos"));
        Process process = new ProcessBuilder(command)
                .redirectError(folder.resolve(name).toFile())
                .start();
        started.add(process);
        return process;
    }

    private long refusals(String name) throws IOException {
        return Files.readAllLines(folder.resolve(name)).stream()
                .filter(line -> line.contains("Not enough in-sync replicas"))
                .count();
    }

    /** Exactly 8 KiB, since kcat sends nothing of a block that it has read only in part. */
    private static void write(Process writer, String name, Map<String, List<String>> written) throws IOException {
        List<String> lines = Objects.requireNonNull(written.get(name));
        for (int i = 0; i < 128; i++) {
            lines.add("%-53s%10d".formatted(name, lines.size()));
            writer.outputWriter().write(lines.get(lines.size() - 1) + "\n");
        }
        writer.outputWriter().flush();
    }
}
