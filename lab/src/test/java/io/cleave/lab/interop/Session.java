package io.cleave.lab.interop;

import static org.awaitility.Awaitility.await;

import io.cleave.lab.kafka.Stock;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.serialization.StringSerializer;

/** One script's clients for one cluster, and the answers that they got. */
final class Session implements AutoCloseable {
    /** Stands for a field that a response doesn't have. */
    static final String ABSENT = "absent";

    final String servers;
    final Admin admin;
    private final KafkaProducer<String, String> producer;
    private final ToIntFunction<String> ownerOf;
    private final String prefix;
    private final Map<String, String> answers = new LinkedHashMap<>();

    private final Set<String> takenNames = new HashSet<>();
    private String stage = "";

    /** @param prefix keeps its names apart from those of other sessions, and is left out of the answers */
    Session(String servers, ToIntFunction<String> ownerOf, String prefix) {
        this.ownerOf = ownerOf;
        this.servers = servers;
        this.prefix = prefix;
        Map<String, Object> settings = Map.of("bootstrap.servers", servers);
        admin = Admin.create(settings);
        producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }

    String name(String local) {
        return prefix + local;
    }

    /** Another unused name at each call, which has the same owner in Cleave as the given one. */
    String nameBeside(String other) {
        int owner = ownerOf.applyAsInt(other);
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> name("beside-" + i))
                .filter(name -> !takenNames.contains(name) && ownerOf.applyAsInt(name) == owner && takenNames.add(name))
                .findFirst()
                .orElseThrow();
    }

    /** The questions from now on are apart from those of the other stage. */
    void beginStage(String name) {
        stage = name;
    }

    String stage() {
        return stage;
    }

    /** Notes each field of the response as an answer of its own. */
    void askFields(String question, ApiMessage response, int version) throws Exception {
        for (var field : Fields.of(response, version).entrySet()) {
            ask(question + ", " + field.getKey().substring(1), field::getValue);
        }
    }

    /** Notes the answer, or the kind of exception that Kafka's client made of it. */
    void ask(String question, Callable<?> call) throws Exception {
        Object answer;
        try {
            answer = call.call();
        } catch (ExecutionException e) {
            answer = Objects.requireNonNull(e.getCause()).getClass().getSimpleName();
        } catch (KafkaException e) {
            answer = e.getClass().getSimpleName();
        }
        String staged = stage.isEmpty() ? question : stage + " the move: " + question;
        if (answers.put(staged, String.valueOf(answer).replace(prefix, "")) != null) {
            throw new IllegalArgumentException("asked twice: " + question);
        }
    }

    Set<String> questions() {
        return answers.keySet();
    }

    String answerTo(String question) {
        return answers.getOrDefault(question, ABSENT);
    }

    /** Kafka's broker learns of a topic a moment after its controller has answered. */
    void create(NewTopic topic) throws Exception {
        admin.createTopics(List.of(topic)).all().get();
        await().atMost(Stock.TIMEOUT)
                .ignoreExceptions()
                .until(() -> !admin.describeTopics(List.of(topic.name()))
                        .allTopicNames()
                        .get()
                        .isEmpty());
    }

    void recreate(NewTopic topic) throws Exception {
        admin.deleteTopics(List.of(topic.name())).all().get();
        Uuid id = admin.createTopics(List.of(topic)).topicId(topic.name()).get();
        await().atMost(Stock.TIMEOUT).until(() -> {
            try (TopicWire wire = TopicWire.connect(servers, topic.name())) {
                return wire.id().equals(id) && wire.end() == 0;
            }
        });
    }

    RecordMetadata write(String topic, int partition, long timestamp, String value) throws Exception {
        return producer.send(new ProducerRecord<>(topic, partition, timestamp, null, value))
                .get();
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
        admin.close(Duration.ZERO);
    }
}
