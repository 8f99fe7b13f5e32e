package io.cleave.lab.interop;

import static org.awaitility.Awaitility.await;

import io.cleave.lab.kafka.Stock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** What Kafka's Java consumer knows of quiet partitions while it reads a busy one. */
final class JavaClientScript implements Script.Repeated {
    private static final int PARTITIONS = 6;

    @Override
    public void prepare(Session session) throws Exception {
        session.create(new NewTopic(session.name("ends"), Optional.of(PARTITIONS), Optional.empty()));
        for (int partition = 1; partition < PARTITIONS; partition += 2) {
            session.write(session.name("ends"), partition, System.currentTimeMillis(), "quiet");
        }
    }

    @Override
    public void ask(Session session) throws Exception {
        String topic = session.name("ends");
        List<TopicPartition> all = IntStream.range(0, PARTITIONS)
                .mapToObj(i -> new TopicPartition(topic, i))
                .toList();
        List<TopicPartition> quiet = all.subList(1, PARTITIONS);
        Map<String, Object> settings =
                Map.of("bootstrap.servers", session.servers, "isolation.level", "read_committed");
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(all);
            all.forEach(partition -> consumer.seek(partition, 0));
            List<String> read = new ArrayList<>();
            // The metric comes from fetches alone, whereas currentLag would ask for the end.
            await("the lag of every quiet partition")
                    .pollInSameThread()
                    .pollDelay(Duration.ZERO)
                    .pollInterval(Duration.ofMillis(10))
                    .atMost(Stock.TIMEOUT)
                    .until(() -> {
                        session.write(topic, 0, System.currentTimeMillis(), "busy");
                        consumer.poll(Duration.ofMillis(20)).forEach(record -> {
                            if (record.partition() != 0) {
                                read.add("%d@%d, %s"
                                        .formatted(record.partition(), record.offset(), record.timestampType()));
                            }
                        });
                        return read.size() >= PARTITIONS / 2 && lags(consumer).size() == quiet.size();
                    });
            session.ask("Java reads", () -> read.stream().sorted().toList());
            session.ask("Java's lags", () -> lags(consumer));
            session.ask(
                    "Java's ends",
                    () -> quiet.stream().map(consumer.endOffsets(quiet)::get).toList());
        }
    }

    private static List<Object> lags(KafkaConsumer<String, String> consumer) {
        return consumer.metrics().values().stream()
                .filter(metric -> metric.metricName().name().equals("records-lag")
                        && !"0".equals(metric.metricName().tags().get("partition")))
                .map(metric -> metric.metricValue())
                .toList();
    }
}
