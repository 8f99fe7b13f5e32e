package io.cleave.lab.interop;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Topics and their records, through Kafka's Java clients. */
final class TopicScript implements Script {
    private static final Uuid NO_SUCH_ID = new Uuid(42, 42);

    /** Recent, or Kafka's retention would take the records. */
    private final long firstTimestamp = System.currentTimeMillis();

    @Override
    public void before(Session session) throws Exception {
        String topic = session.name("orders");
        session.create(newTopic(topic, 2).configs(Map.of("max.message.bytes", "1000")));
        for (int i : List.of(0, 10, 40, 30, 20)) {
            session.ask(
                    "write at time " + i,
                    () -> session.write(topic, 1, firstTimestamp + i, "v" + i).offset());
        }
        session.ask("write too much", () -> session.write(topic, 0, firstTimestamp, "x".repeat(2000)));

        create(session, "an existing topic", newTopic(topic, 1));
        create(session, "no partitions", newTopic(session.name("none"), 0));
        create(session, "no replicas", new NewTopic(session.name("unreplicated"), 1, (short) 0));
        create(session, "too many replicas", new NewTopic(session.name("replicated"), 1, (short) 50));
        create(session, "a name with a space", newTopic(session.name("a b"), 1));
        create(session, "a name that is too long", newTopic("x".repeat(250), 1));
        create(session, "a name with a slash", newTopic(session.name("a/b"), 1));
        create(session, "an unknown setting", newTopic(session.name("odd"), 1).configs(Map.of("odd", "1")));

        grow(session, "to as many partitions", topic, 2);
        grow(session, "a missing topic", session.name("missing"), 2);

        deleteRecords(session, "up to offset 1", new TopicPartition(topic, 1), 1);
        deleteRecords(session, "that have gone", new TopicPartition(topic, 1), 0);
        deleteRecords(session, "beyond the end", new TopicPartition(topic, 1), 6);
    }

    @Override
    public void after(Session session) throws Exception {
        TopicPartition written = new TopicPartition(session.name("orders"), 1);
        TopicPartition empty = new TopicPartition(session.name("orders"), 0);
        for (TopicPartition partition : List.of(written, empty)) {
            listOffset(session, "earliest", partition, OffsetSpec.earliest());
            listOffset(session, "latest", partition, OffsetSpec.latest());
            listOffset(session, "newest", partition, OffsetSpec.maxTimestamp());
            for (int time : List.of(0, 15, 40, 41)) {
                listOffset(session, "time " + time, partition, OffsetSpec.forTimestamp(firstTimestamp + time));
            }
        }
        read(session, "from the start", written, consumer -> consumer.seekToBeginning(Set.of(written)));
        read(session, "before the start", written, consumer -> consumer.seek(written, 0));
        read(session, "beyond the end", written, consumer -> consumer.seek(written, 6));

        var admin = session.admin;
        List<String> missing = List.of(session.name("missing"));
        var unknownId = TopicCollection.ofTopicIds(List.of(NO_SUCH_ID));
        session.ask("describe a missing topic", admin.describeTopics(missing).allTopicNames()::get);
        session.ask("describe an unknown id", admin.describeTopics(unknownId).allTopicIds()::get);
        session.ask("delete a missing topic", admin.deleteTopics(missing).all()::get);
        session.ask("delete an unknown id", admin.deleteTopics(unknownId).all()::get);
        var settings = List.of(new ConfigResource(ConfigResource.Type.TOPIC, missing.get(0)));
        session.ask(
                "a missing topic's settings", admin.describeConfigs(settings).all()::get);
    }

    @Override
    public List<Difference> differences() {
        return List.of(Difference.of("create a name with a slash", "null"));
    }

    private static NewTopic newTopic(String name, int partitions) {
        return new NewTopic(name, Optional.of(partitions), Optional.empty());
    }

    private static void create(Session session, String what, NewTopic topic) throws Exception {
        session.ask("create " + what, session.admin.createTopics(List.of(topic)).all()::get);
    }

    private static void grow(Session session, String what, String topic, int partitions) throws Exception {
        var grown = session.admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitions)));
        session.ask("grow " + what, grown.all()::get);
    }

    private static void deleteRecords(Session session, String which, TopicPartition partition, long before)
            throws Exception {
        var deleted = session.admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(before)));
        session.ask(
                "delete records " + which,
                () -> deleted.lowWatermarks().values().iterator().next().get().lowWatermark());
    }

    private static void listOffset(Session session, String which, TopicPartition partition, OffsetSpec spec)
            throws Exception {
        var listed = session.admin.listOffsets(Map.of(partition, spec)).partitionResult(partition);
        session.ask(
                "partition %d's offset: %s".formatted(partition.partition(), which),
                () -> listed.get().offset());
    }

    private static void read(
            Session session, String where, TopicPartition partition, Consumer<KafkaConsumer<String, String>> seek)
            throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", session.servers, "auto.offset.reset", "none");
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(partition));
            seek.accept(consumer);
            session.ask("read " + where, () -> {
                var records = consumer.poll(Duration.ZERO);
                while (records.isEmpty()) {
                    records = consumer.poll(Duration.ofSeconds(1));
                }
                return records.iterator().next().value();
            });
        }
    }
}
