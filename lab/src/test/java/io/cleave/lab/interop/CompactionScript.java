package io.cleave.lab.interop;

import static org.awaitility.Awaitility.await;

import io.cleave.lab.kafka.Stock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** What is left of a compacted topic, and which settings a topic may be given. */
final class CompactionScript implements Script.Repeated {
    /** Each is a batch, and each letter a key. A capital is a tombstone. */
    private static final List<String> BATCHES = List.of("abcd", "aa", "ebf", "Cga", "fg");

    private static final int END = 15;
    private static final int LEFT = 8;
    private static final long TIME = 1_700_000_000_000L;
    private static final String DELETION = "delete the records of a topic that is only compacted";
    private static final List<String> SETTINGS = List.of(
            "cleanup.policy=compact,delete",
            "cleanup.policy=shred",
            "retention.ms=-1",
            "retention.ms=-2",
            "retention.ms=9223372036854775807",
            "retention.bytes=1073741824",
            "segment.bytes=52428800",
            "segment.bytes=1",
            "segment.ms=600000",
            "segment.ms=0",
            "segment.index.bytes=52428800",
            "segment.jitter.ms=10",
            "compression.type=zstd",
            "compression.type=uncompressed",
            "compression.type=none",
            "compression.zstd.level=7",
            "message.timestamp.type=LogAppendTime",
            "message.timestamp.type=never",
            "delete.retention.ms=0",
            "delete.retention.ms=-1",
            "min.compaction.lag.ms=60000",
            "max.compaction.lag.ms=0",
            "min.cleanable.dirty.ratio=0.01",
            "min.cleanable.dirty.ratio=2",
            "flush.messages=100",
            "flush.ms=1000",
            "file.delete.delay.ms=1",
            "index.interval.bytes=8192",
            "preallocate=true");

    @Override
    public void prepare(Session session) throws Exception {
        String topic = session.name("state");
        session.create(newTopic(
                topic, Map.of("cleanup.policy", "compact", "segment.ms", "1000", "min.cleanable.dirty.ratio", "0")));
        session.create(newTopic(session.name("stamped"), Map.of("message.timestamp.type", "LogAppendTime")));
        Map<String, Object> settings =
                Map.of("bootstrap.servers", session.servers, "linger.ms", 60_000, "compression.type", "lz4");
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            int offset = 0;
            for (String batch : BATCHES) {
                for (char key : batch.toCharArray()) {
                    var unused = producer.send(new ProducerRecord<>(
                            topic,
                            0,
                            TIME + offset,
                            String.valueOf(Character.toLowerCase(key)),
                            Character.isUpperCase(key) ? null : "v" + offset));
                    offset++;
                }
                producer.flush();
            }
            // Kafka compacts a segment only once the next has begun.
            var unused = producer.send(new ProducerRecord<>(topic, 0, TIME + 5000, "z", "last"));
        }
        session.ask(
                "a record without a key",
                () -> session.write(topic, 0, TIME, "keyless").offset());
        long stamp = session.write(session.name("stamped"), 0, TIME, "stamped").timestamp();
        session.ask(
                "a stamped record",
                () -> read(session, "stamped", 0, 1).stream()
                        .map(record -> record.timestampType() + " " + (record.timestamp() == stamp && stamp > TIME))
                        .toList());
        askAboutSettings(session);
        await().atMost(Stock.TIMEOUT)
                .pollInterval(Duration.ofMillis(500))
                .until(() -> read(session, "state", 0, END).size() <= LEFT);
    }

    @Override
    public void ask(Session session) throws Exception {
        TopicPartition partition = Stock.partition(session.name("state"));
        for (int from : List.of(0, 4, 8, 10)) {
            session.ask(
                    "read from " + from,
                    () -> read(session, "state", from, END).stream()
                            .map(record -> record.offset() + ":" + record.key() + "=" + record.value())
                            .toList());
            session.ask(
                    "the first record from the time " + from,
                    () -> offsetOf(session, partition, OffsetSpec.forTimestamp(TIME + from)));
        }
        session.ask("the start", () -> offsetOf(session, partition, OffsetSpec.earliest()));
        session.ask("the latest record", () -> offsetOf(session, partition, OffsetSpec.maxTimestamp()));
        session.ask(
                DELETION,
                () -> session.admin
                        .deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(0)))
                        .all()
                        .get());
    }

    @Override
    public List<Difference> differences() {
        return List.of(Difference.of(DELETION, "null"));
    }

    private static void askAboutSettings(Session session) throws Exception {
        for (String setting : SETTINGS) {
            String[] parts = setting.split("=", -1);
            NewTopic topic = newTopic(session.name("set-" + SETTINGS.indexOf(setting)), Map.of(parts[0], parts[1]));
            session.ask(
                    setting,
                    () -> session.admin
                            .createTopics(List.of(topic))
                            .config(topic.name())
                            .get()
                            .get(parts[0])
                            .value());
        }
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, session.name("stamped"));
        editPolicy(session, resource, OpType.APPEND, "compact", Set.of("compact", "delete"));
        editPolicy(session, resource, OpType.SUBTRACT, "delete", Set.of("compact"));
    }

    private static void editPolicy(
            Session session, ConfigResource topic, OpType operation, String word, Set<String> expected)
            throws Exception {
        var edit = new AlterConfigOp(new ConfigEntry("cleanup.policy", word), operation);
        session.admin
                .incrementalAlterConfigs(Map.of(topic, List.of(edit)))
                .all()
                .get();
        await().atMost(Stock.TIMEOUT)
                .until(() -> session.admin.describeConfigs(List.of(topic)).all().get().values().stream()
                        .allMatch(config -> Set.of(
                                        config.get("cleanup.policy").value().split(",", -1))
                                .equals(expected)));
    }

    private static String offsetOf(Session session, TopicPartition partition, OffsetSpec spec) throws Exception {
        var found = session.admin
                .listOffsets(Map.of(partition, spec))
                .partitionResult(partition)
                .get();
        return found.offset() + " at " + found.timestamp();
    }

    private static List<ConsumerRecord<String, String>> read(Session session, String topic, long from, long end) {
        TopicPartition partition = Stock.partition(session.name(topic));
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(
                Map.<String, Object>of("bootstrap.servers", session.servers, "fetch.max.wait.ms", 10),
                new StringDeserializer(),
                new StringDeserializer())) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, from);
            await().atMost(Stock.TIMEOUT)
                    .pollInSameThread()
                    .pollDelay(Duration.ZERO)
                    .until(() -> {
                        consumer.poll(Duration.ofMillis(500)).forEach(records::add);
                        return consumer.position(partition) >= end;
                    });
        }
        return records;
    }

    private static NewTopic newTopic(String name, Map<String, String> settings) {
        return new NewTopic(name, Optional.of(1), Optional.empty()).configs(settings);
    }
}
