package io.cleave.lab.audit;

import io.cleave.client.CleaveClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Creates, writes, grows and deletes topics of several partitions with Kafka's Java clients, and uses their names again.
 * Each change must be whole once it is confirmed, and no life of a name may show anything of an earlier one.
 */
final class PartitionedTopics {
    private static final int CREATED = 5;
    private static final int GROWN = 9;
    private static final int REQUEST_TIMEOUT_MS = 3000;
    private static final int TIMEOUT_MS = 120_000;

    private final String name;
    private final StockClients way;
    private final CleaveClient witness;
    private final Evidence evidence;
    private final AdminSession session;

    private final Set<Uuid> ids = new HashSet<>();
    private int names;
    private String topic;

    /** An unanswered request may be carried out at any later time, so the name isn't used again after one. */
    private boolean inDoubt;

    private PartitionedTopics(String name, StockClients way, CleaveClient witness, Evidence evidence)
            throws IOException {
        this.name = name;
        this.way = way;
        this.witness = witness;
        this.evidence = evidence;
        topic = name + "-0";
        session = new AdminSession(way);
    }

    static void start(Workers workers, List<StockClients> ways, OwnClients own, Evidence evidence) throws IOException {
        CleaveClient witness = own.connect("witness", OwnClients.PATIENT);
        for (int i = 0; i < 2 * ways.size(); i++) {
            var topics = new PartitionedTopics("parted" + i, ways.get(i % ways.size()), witness, evidence);
            workers.repeat(topics.name, 100, topics::liveOnce, topics::report);
        }
    }

    private void liveOnce() throws Exception {
        if (inDoubt) {
            topic = name + "-" + ++names;
            inDoubt = false;
        }
        TopicDescription created = create();
        expect("id reused", ids.add(created.topicId()), true);
        expect("offsets inherited", committed(), Map.of());
        writeToEach(created.partitions().size(), 0);

        change(
                InvalidPartitionsException.class,
                admin -> admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(GROWN)))
                        .all());
        awaitGrowth(created);
        writeToEach(GROWN, created.partitions().size());
        commitToEach();

        change(
                UnknownTopicOrPartitionException.class,
                admin -> admin.deleteTopics(List.of(topic)).all());
        checkDeleted(created.topicId());
    }

    private TopicDescription create() throws Exception {
        boolean confirmed = change(
                TopicExistsException.class,
                admin -> admin.createTopics(List.of(new NewTopic(topic, CREATED, (short) 3)))
                        .all());
        TopicDescription created = describe();
        // A request for metadata that the last life's producer gave up on creates a topic too, with one partition.
        if (confirmed || created.partitions().size() != 1) {
            expect("half created", created.partitions().size(), CREATED);
        }
        return created;
    }

    /** A retry is also refused while an unanswered attempt is still at work, and the old count stands until that ends. */
    private void awaitGrowth(TopicDescription created) throws Exception {
        long deadline = System.nanoTime() + Duration.ofMillis(TIMEOUT_MS).toNanos();
        TopicDescription grown = describe();
        while (inDoubt
                && grown.partitions().size() == created.partitions().size()
                && deadline - System.nanoTime() > 0) {
            Workers.rest(100);
            grown = describe();
        }
        expect("half grown", grown.partitions().size(), GROWN);
        expect("id changed", grown.topicId(), created.topicId());
    }

    /** A producer lasts for one round, since it would create the topic again if it outlived it. */
    private void writeToEach(int partitions, int writtenBefore) throws Exception {
        Properties settings = settings(Map.of("delivery.timeout.ms", TIMEOUT_MS, "max.block.ms", TIMEOUT_MS));
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            List<Future<RecordMetadata>> sent = new ArrayList<>();
            for (int partition = 0; partition < partitions; partition++) {
                sent.add(producer.send(new ProducerRecord<>(topic, partition, null, new byte[1])));
            }
            for (int partition = 0; partition < partitions; partition++) {
                expect("wrong offset", sent.get(partition).get().offset(), partition < writtenBefore ? 1L : 0L);
            }
        }
    }

    private void commitToEach() throws Exception {
        Map<TopicPartition, Long> offsets = IntStream.range(0, GROWN)
                .boxed()
                .collect(Collectors.toMap(partition -> new TopicPartition(topic, partition), Long::valueOf));
        var commit = offsets.keySet().stream()
                .collect(Collectors.toMap(partition -> partition, each -> new OffsetAndMetadata(each.partition())));
        boolean confirmed = change(
                UnknownTopicOrPartitionException.class,
                admin -> admin.alterConsumerGroupOffsets(name, commit).all());
        expect("partition missing", confirmed, true);
        expect("commit lost", committed(), offsets);
    }

    private void checkDeleted(Uuid id) throws Exception {
        boolean listed = session.ask(admin -> admin.listTopics().listings()).stream()
                .anyMatch(listing -> listing.topicId().equals(id));
        expect("listed though deleted", listed, false);
        expect("offsets inherited", inDoubt ? Map.of() : committed(), Map.of());
        // Cleave's client goes straight to each partition's owner, without asking whether the topic exists.
        for (int partition = 0; partition < GROWN; partition++) {
            expect("half deleted", witness.endOffset(topic, partition).get(), 0L);
        }
    }

    private TopicDescription describe() throws Exception {
        return Objects.requireNonNull(
                session.ask(admin -> admin.describeTopics(List.of(topic)).allTopicNames())
                        .get(topic));
    }

    private Map<TopicPartition, Long> committed() throws Exception {
        return session
                .ask(admin -> admin.listConsumerGroupOffsets(name).partitionsToOffsetAndMetadata())
                .entrySet()
                .stream()
                .filter(each -> each.getKey().topic().equals(topic))
                .collect(Collectors.toMap(
                        Map.Entry::getKey, each -> each.getValue().offset()));
    }

    /** Returns false if the last answer was {@code refusal}. */
    private boolean change(Class<? extends Exception> refusal, Function<Admin, Future<Void>> request) throws Exception {
        int unanswered = session.unanswered();
        try {
            session.change(request);
            return true;
        } catch (ExecutionException e) {
            if (refusal.isInstance(e.getCause())) {
                return false;
            }
            throw e;
        } finally {
            inDoubt |= session.unanswered() > unanswered;
        }
    }

    private void expect(String breach, Object found, Object expected) {
        if (!found.equals(expected)) {
            evidence.complain("%s: %s gave %s instead of %s".formatted(breach, topic, found, expected));
        }
    }

    private void report() {
        evidence.tell("%s had %d lives under %d names".formatted(name, ids.size(), names + 1));
    }

    private Properties settings(Map<String, Object> extra) throws IOException {
        Properties settings = way.settings();
        settings.put("request.timeout.ms", REQUEST_TIMEOUT_MS);
        settings.putAll(extra);
        return settings;
    }
}
