package io.cleave.lab.interop;

import static org.awaitility.Awaitility.await;

import io.cleave.lab.interop.KafkaProxy.Held;
import io.cleave.lab.kafka.Stock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * What real clients do to themselves when a message is lost or late, as docs/reference/client-faults.md describes it. Each case
 * names its outcome on Kafka, and on Cleave if that is better.
 */
enum ClientFault implements Script {
    KAFKAJS_SENDS_THE_SAME_AFTER_A_FAILURE("failed, sent: [first, lost]") {
        @Override
        String play(Session session, KafkaProxy proxy, String topic) throws Exception {
            return afterAFailedSendOfKafkajs(session, proxy, topic, "lost");
        }
    },

    KAFKAJS_SENDS_SOMETHING_ELSE_AFTER_A_FAILURE("failed, sent: [first, lost]", "failed, failed: [first, lost]") {
        @Override
        String play(Session session, KafkaProxy proxy, String topic) throws Exception {
            return afterAFailedSendOfKafkajs(session, proxy, topic, "other");
        }
    },

    KAFKAJS_WRITES_TO_A_TOPIC_THAT_NO_LONGER_KNOWS_IT("sent, sent, sent: [another's 0, second, third]") {
        @Override
        String play(Session session, KafkaProxy proxy, String topic) throws Exception {
            return afterBeingForgotten(session, topic, Program::kafkajs);
        }
    },

    SARAMA_WRITES_TO_A_TOPIC_THAT_NO_LONGER_KNOWS_IT("sent, sent, sent: [another's 0, second, third]") {
        @Override
        String play(Session session, KafkaProxy proxy, String topic) throws Exception {
            return afterBeingForgotten(session, topic, Program::sarama);
        }
    },

    LIBRDKAFKA_HAS_A_RECORD_REFUSED_WHILE_AN_ANSWER_IS_LOST(
            "first, valid: [first, valid, valid]", "first, : [first, valid]") {
        @Override
        String play(Session session, KafkaProxy proxy, String topic) throws Exception {
            String small = session.nameBeside(topic);
            session.create(single(small).configs(Map.of("max.message.bytes", "1000")));
            try (Program producer = Program.librdkafka(proxy.servers(), "enable.idempotence=true")) {
                producer.order("send " + topic + " first");
                String first = producer.order("flush");
                Held refusal = proxy.holdAnswer(ApiKeys.PRODUCE);
                producer.order("send " + small + " " + "x".repeat(2000));
                refusal.await();
                producer.order("send " + topic + " valid");
                awaitEnd(session, topic, 2);
                refusal.passAndCut();
                return first + ", " + producer.order("flush") + ": " + stored(session, topic);
            }
        }
    },

    LIBRDKAFKA_HAS_A_RECORD_TIME_OUT("first, young: [first, old, young, young]", "first, : [first, old, young]") {
        @Override
        String play(Session session, KafkaProxy proxy, String topic) throws Exception {
            try (Program producer =
                    Program.librdkafka(proxy.servers(), "enable.idempotence=true,message.timeout.ms=10000")) {
                producer.order("send " + topic + " first");
                String first = producer.order("flush");
                Held answers = proxy.holdAnswer(ApiKeys.PRODUCE);
                producer.order("send " + topic + " old");
                Thread.sleep(7000);
                answers.await();
                producer.order("send " + topic + " young");
                return first + ", " + producer.order("flush") + ": " + stored(session, topic);
            }
        }
    },

    /** The producer sleeps until the older batch's time is up, and only then notices that its request has timed out. */
    JAVA_HAS_A_RECORD_TIME_OUT("sent: [first, old, young, young]", "UnknownServerException: [first, old, young]") {
        @Override
        String play(Session session, KafkaProxy proxy, String topic) throws Exception {
            Map<String, Object> settings = Map.of(
                    "bootstrap.servers",
                    proxy.servers(),
                    "request.timeout.ms",
                    8000,
                    "delivery.timeout.ms",
                    12_000,
                    "enable.metrics.push",
                    false);
            try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
                producer.send(new ProducerRecord<>(topic, "first")).get();
                Held answers = proxy.holdAnswer(ApiKeys.PRODUCE);
                var unused = producer.send(new ProducerRecord<>(topic, "old"));
                Thread.sleep(4500);
                answers.await();
                producer.send(new ProducerRecord<>(topic, "young")).get();
                return "sent: " + stored(session, topic);
            } catch (ExecutionException failed) {
                return Objects.requireNonNull(failed.getCause()).getClass().getSimpleName() + ": "
                        + stored(session, topic);
            }
        }
    },

    LIBRDKAFKA_REPEATS_A_COMMIT_BEHIND_A_HIGHER_ONE("confirmed 10, kept 5", "confirmed 10, kept 10") {
        @Override
        String play(Session session, KafkaProxy proxy, String topic) throws Exception {
            return afterALostCommit(session, proxy, topic, 5, 10);
        }
    },

    LIBRDKAFKA_REPEATS_A_COMMIT_BEHIND_A_REWIND("confirmed 5, kept 10") {
        @Override
        String play(Session session, KafkaProxy proxy, String topic) throws Exception {
            return afterALostCommit(session, proxy, topic, 10, 5);
        }
    },

    JAVA_SLEEPS_WHILE_ITS_TOPIC_IS_MADE_ANEW("committed 5, and read on from new 5") {
        @Override
        String play(Session session, KafkaProxy proxy, String topic) throws Exception {
            fill(session, topic, "old", 5);
            Map<String, Object> settings = Map.of(
                    "bootstrap.servers",
                    session.servers,
                    "group.id",
                    session.name("group"),
                    "auto.offset.reset",
                    "earliest",
                    "allow.auto.create.topics",
                    false,
                    "enable.auto.commit",
                    false);
            try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
                consumer.subscribe(List.of(topic));
                readUpTo(consumer, "old 4");
                session.recreate(single(topic));
                fill(session, topic, "new", 10);
                consumer.commitSync();
                return "committed %d, and read on from %s"
                        .formatted(
                                committed(session, topic),
                                readUpTo(consumer, "new 9").get(0));
            }
        }
    },

    JAVA_GIVES_UP_A_DELETION_THAT_ARRIVES_LATER("starts at 10 of 10") {
        @Override
        String play(Session session, KafkaProxy proxy, String topic) throws Exception {
            fill(session, topic, "old", 5);
            Held deletion = proxy.holdRequest(ApiKeys.DELETE_RECORDS);
            Admin admin = Admin.create(Map.of("bootstrap.servers", proxy.servers()));
            try {
                admin.deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(-1)));
                deletion.await();
            } finally {
                admin.close(Duration.ZERO);
            }
            fill(session, topic, "new", 5);
            Held answer = proxy.holdAnswer(ApiKeys.DELETE_RECORDS);
            deletion.pass();
            answer.await();
            try (TopicWire wire = TopicWire.connect(session.servers, topic)) {
                return "starts at %d of %d".formatted(wire.start(), wire.end());
            }
        }
    };

    private interface Sender {
        Program start(String servers) throws IOException;
    }

    private final String onKafka;
    private final String onCleave;

    ClientFault(String onBoth) {
        this(onBoth, onBoth);
    }

    ClientFault(String onKafka, String onCleave) {
        this.onKafka = onKafka;
        this.onCleave = onCleave;
    }

    abstract String play(Session session, KafkaProxy proxy, String topic) throws Exception;

    @Override
    public void before(Session session) throws Exception {
        String topic = session.name("faulty");
        session.create(single(topic));
        try (KafkaProxy proxy = new KafkaProxy(session.servers)) {
            String outcome = play(session, proxy, topic);
            session.ask(name(), () -> outcome);
        }
    }

    @Override
    public void after(Session session) {}

    @Override
    public Map<String, String> kafkasAnswers() {
        return Map.of(name(), onKafka);
    }

    @Override
    public List<Difference> differences() {
        return onCleave.equals(onKafka) ? List.of() : List.of(Difference.of(name(), onCleave));
    }

    /** All attempts at the first of the two sends lose their answers. */
    private static String afterAFailedSendOfKafkajs(Session session, KafkaProxy proxy, String topic, String next)
            throws Exception {
        awaitProducerIds(session, topic);
        try (Program producer = Program.kafkajs(proxy.servers())) {
            producer.order(topic + " first");
            for (int attempt = 0; attempt < 3; attempt++) {
                proxy.holdAnswer(ApiKeys.PRODUCE).cut();
            }
            return producer.order(topic + " lost") + ", " + producer.order(topic + " " + next) + ": "
                    + stored(session, topic);
        }
    }

    /** A topic that is made anew knows a producer as little as one that has forgotten it, and needs no day for that. */
    private static String afterBeingForgotten(Session session, String topic, Sender sender) throws Exception {
        awaitProducerIds(session, topic);
        try (Program producer = sender.start(session.servers)) {
            String first = producer.order(topic + " first");
            session.recreate(single(topic));
            fill(session, topic, "another's", 1);
            return String.join(", ", first, producer.order(topic + " second"), producer.order(topic + " third")) + ": "
                    + stored(session, topic);
        }
    }

    /** Kafka has none just after its start, which these clients' few retries wouldn't outlast. */
    private static void awaitProducerIds(Session session, String topic) throws IOException {
        try (TopicWire wire = TopicWire.connect(session.servers, topic)) {
            wire.newProducerId();
        }
    }

    /** The long backoff only makes sure of the order. */
    private static String afterALostCommit(Session session, KafkaProxy proxy, String topic, long older, long younger)
            throws Exception {
        fill(session, topic, "any", 10);
        GroupWire.connect(session.servers, session.name("group")).close();
        try (Program consumer =
                Program.librdkafka(proxy.servers(), "retry.backoff.ms=2500,group.id=" + session.name("group"))) {
            consumer.order("commit " + topic + " 1");
            Held lost = proxy.holdRequest(ApiKeys.OFFSET_COMMIT);
            consumer.order("commit-later " + topic + " " + older);
            Held search = proxy.holdRequest(ApiKeys.FIND_COORDINATOR);
            lost.await().cut();
            // Until it has noticed the cut, the next commit would be lost too, and both be repeated in order.
            search.await().pass();
            String confirmed = consumer.order("commit " + topic + " " + younger);
            consumer.order("await-commits");
            return "confirmed %s, kept %d".formatted(confirmed, committed(session, topic));
        }
    }

    private static NewTopic single(String topic) {
        return new NewTopic(topic, Optional.of(1), Optional.empty());
    }

    private static void fill(Session session, String topic, String label, int records) throws IOException {
        try (TopicWire wire = TopicWire.connect(session.servers, topic)) {
            for (int i = 0; i < records; i++) {
                wire.append(label + " " + i);
            }
        }
    }

    private static void awaitEnd(Session session, String topic, long end) throws IOException {
        try (TopicWire wire = TopicWire.connect(session.servers, topic)) {
            await().atMost(Stock.TIMEOUT).until(() -> wire.end() >= end);
        }
    }

    private static List<String> stored(Session session, String topic) throws IOException {
        try (TopicWire wire = TopicWire.connect(session.servers, topic)) {
            return wire.values();
        }
    }

    private static long committed(Session session, String topic) throws Exception {
        var offsets = session.admin
                .listConsumerGroupOffsets(session.name("group"))
                .partitionsToOffsetAndMetadata()
                .get();
        return Objects.requireNonNull(offsets.get(new TopicPartition(topic, 0))).offset();
    }

    private static List<String> readUpTo(KafkaConsumer<String, String> consumer, String last) {
        List<String> values = new ArrayList<>();
        await().pollInSameThread().atMost(Stock.TIMEOUT).until(() -> {
            consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
            return values.contains(last);
        });
        return values;
    }
}
