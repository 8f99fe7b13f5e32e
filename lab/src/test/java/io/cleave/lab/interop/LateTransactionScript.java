package io.cleave.lab.interop;

import static io.cleave.lab.interop.TransactionWire.LONG_TIMEOUT_MS;
import static io.cleave.lab.interop.TransactionWire.OLD_END;

import io.cleave.core.transaction.ProducerEpoch;
import io.cleave.lab.kafka.Stock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Requests that the network holds up until their producer has repeated them and gone on, and aborts that wait for no answer. */
final class LateTransactionScript implements Script {
    @Override
    public void before(Session session) throws Exception {
        for (String topic : List.of("old", "java")) {
            session.create(new NewTopic(session.name(topic), Optional.of(1), Optional.empty()));
        }
        askOfTheOldProtocol(session);
        askOfJavasProducer(session);
        askOfHastyAborts(session);
        askOfAbortsAfterACommit(session);
    }

    @Override
    public void after(Session session) {}

    /** Kafka ends the next transaction (KAFKA-17754), and fences the producer. */
    @Override
    public List<Difference> differences() {
        return List.of(
                Difference.of("what is committed after an old client's late commit", List.of("committed")),
                Difference.of("the abort that follows an old client's late commit", Errors.NONE),
                Difference.of("librdkafka aborts after a refused addition", Errors.NONE),
                Difference.of("a producer goes on after its late InitProducerId", Errors.NONE));
    }

    @Override
    public Map<String, String> kafkasAnswers() {
        return Map.of(
                "what is committed after Java's late commit",
                "[committed, committed too]",
                "librdkafka aborts what it has committed",
                "INVALID_TXN_STATE");
    }

    private static void askOfTheOldProtocol(Session session) throws Exception {
        String name = session.name("old");
        try (var heldInit = TransactionWire.connect(session.servers, name);
                var first = TransactionWire.connect(session.servers, name);
                var topic = TopicWire.connect(session.servers, name)) {
            ProducerEpoch producer =
                    first.init(ProducerEpoch.NONE, LONG_TIMEOUT_MS).producer();
            first.addPartitions(producer, 0, name);
            first.produce(topic, producer, 0, "committed", false);
            try (var second = TransactionWire.connect(session.servers, name)) {
                session.ask(
                        "a commit over a new connection",
                        () -> second.end(producer, true, OLD_END).error());
                second.addPartitions(producer, 0, name);
                second.produce(topic, producer, 1, "to be aborted", false);
                first.end(producer, true, OLD_END);
                session.ask(
                        "the abort that follows an old client's late commit",
                        () -> second.end(producer, false, OLD_END).error());
                session.ask("what is committed after an old client's late commit", () -> committedIn(session, topic));
                heldInit.init(ProducerEpoch.NONE, LONG_TIMEOUT_MS);
                session.ask(
                        "a producer goes on after its late InitProducerId",
                        () -> second.addPartitions(producer, 0, name));
            }
        }
    }

    private static void askOfHastyAborts(Session session) throws Exception {
        String topic = session.name("old");
        try (var wire = TransactionWire.connect(session.servers, session.name("hasty"))) {
            ProducerEpoch producer =
                    wire.init(ProducerEpoch.NONE, LONG_TIMEOUT_MS).producer();
            session.ask("an abort behind an unanswered addition", () -> wire.addAndAbort(producer, topic));
            wire.addPartitions(producer, 0, topic);
            wire.end(producer, true, OLD_END);
            poseAsLibrdkafka(wire);
            session.ask(
                    "librdkafka aborts after a refused addition",
                    () -> wire.addAndAbort(producer, session.name("none")));
        }
    }

    private static void askOfAbortsAfterACommit(Session session) throws Exception {
        String id = session.name("unsure");
        try (var first = TransactionWire.connect(session.servers, id)) {
            poseAsLibrdkafka(first);
            ProducerEpoch producer =
                    first.init(ProducerEpoch.NONE, LONG_TIMEOUT_MS).producer();
            first.addPartitions(producer, 0, session.name("old"));
            first.end(producer, true, OLD_END);
            session.ask(
                    "librdkafka aborts what it has committed",
                    () -> first.end(producer, false, OLD_END).error());

            first.addPartitions(producer, 0, session.name("old"));
            try (var second = TransactionWire.connect(session.servers, id)) {
                second.end(producer, true, OLD_END);
            }
            session.ask(
                    "whether that succeeds over a connection that carried only the addition",
                    () -> first.end(producer, false, OLD_END).error() == Errors.NONE);
            try (var third = TransactionWire.connect(session.servers, id)) {
                poseAsLibrdkafka(third);
                session.ask(
                        "that abort over a new connection",
                        () -> third.end(producer, false, OLD_END).error());
            }
        }
    }

    /** As a release that isn't sent for a new epoch after each abort. */
    private static void poseAsLibrdkafka(TransactionWire wire) throws IOException {
        var greeting =
                new ApiVersionsRequestData().setClientSoftwareName("librdkafka").setClientSoftwareVersion("1.9.2");
        wire.client().call(greeting, new ApiVersionsResponseData(), 3);
    }

    private static void askOfJavasProducer(Session session) throws Exception {
        String name = session.name("java");
        try (KafkaProxy proxy = new KafkaProxy(session.servers);
                var topic = TopicWire.connect(session.servers, name);
                var producer = new KafkaProducer<>(
                        Map.<String, Object>of(
                                "bootstrap.servers",
                                proxy.servers(),
                                "transactional.id",
                                name,
                                "request.timeout.ms",
                                5000),
                        new StringSerializer(),
                        new StringSerializer())) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(name, "committed")).get();
            KafkaProxy.Held commit = proxy.holdRequest(ApiKeys.END_TXN);
            producer.commitTransaction();

            producer.beginTransaction();
            producer.send(new ProducerRecord<>(name, "to be aborted")).get();
            KafkaProxy.Held answer = proxy.holdAnswer(ApiKeys.END_TXN);
            commit.await().pass();
            answer.await().cut();
            producer.abortTransaction();

            producer.beginTransaction();
            producer.send(new ProducerRecord<>(name, "committed too")).get();
            producer.commitTransaction();
            session.ask("what is committed after Java's late commit", () -> committedIn(session, topic));
        }
    }

    /** Waits until no transaction holds the reader back. */
    static List<String> committedIn(Session session, TopicWire topic) throws IOException {
        List<String> values = new ArrayList<>();
        TopicPartition partition = Stock.partition(topic.topic());
        long end = topic.end();
        try (var consumer = new KafkaConsumer<>(
                Map.<String, Object>of("bootstrap.servers", session.servers, "isolation.level", "read_committed"),
                new StringDeserializer(),
                new StringDeserializer())) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            TransactionWire.soon().until(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
                return consumer.position(partition) >= end;
            });
        }
        return values;
    }
}
