package io.cleave.lab.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.lab.Needs;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a newcomer types first. */
class FirstStepsIT {
    private static final Map<String, Object> LOCALHOST = Map.of("bootstrap.servers", "localhost:9092");

    @TempDir
    Path folder;

    @Test
    void theDemoSplitsAndLeavesNothingRunning() throws Exception {
        List<ProcessHandle> before = Invocation.runningIn("cleave-demo-");
        assertThat(Invocation.of("demo").succeeded().output()).contains("100%", "DONE", "before", "during", "after");
        assertThat(before).containsAll(Invocation.runningIn("cleave-demo-"));
    }

    @Test
    void aSecondUpBringsTheSameDataBack() throws Exception {
        Needs.freePort(9092);
        String dir = folder.toString();
        try {
            Invocation.of("up", "--dir", dir, "--nodes", "3", "--partitions", "4")
                    .succeeded();
            assertThat(append("first")).isZero();
            Invocation.of("down", "--dir", dir).succeeded();
            assertThat(Invocation.runningIn(dir)).isEmpty();

            Invocation.of("up", "--dir", dir).succeeded();
            Invocation.of("status").succeeded();
            Invocation.of("up", "--dir", dir, "--nodes", "4").succeeded();
            assertThat(Invocation.of("status").output()).contains("4 of 4 live, on 4 machines");
            assertThat(append("second")).isOne();
            assertThat(read(2)).containsExactly("first", "second");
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
