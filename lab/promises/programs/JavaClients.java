import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Kafka's Java clients. The arguments are the servers, the topics to read and the producers. A further one names the group, and
 * its settings in NAME.properties.
 */
public final class JavaClients {
    private static final int TRANSACTION = 6;

    private final String name;
    private final Events events;
    private final Map<String, Object> common = new HashMap<>();

    private JavaClients(String name) throws IOException {
        this.name = name;
        events = new Events(name);
    }

    public static void main(String[] arguments) throws IOException {
        JavaClients clients = new JavaClients(arguments.length > 3 ? arguments[3] : "java");
        clients.common.put("bootstrap.servers", arguments[0]);
        if (arguments.length > 3) {
            Files.readAllLines(Path.of(clients.name + ".properties"))
                    .forEach(line -> clients.common.put(line.split("=", 2)[0], line.split("=", 2)[1]));
        }
        for (String who : arguments[2].split(",")) {
            new Thread(() -> clients.write(who)).start();
        }
        clients.read(List.of(arguments[1].split(",")));
    }

    private void write(String who) {
        Map<String, Object> settings = new HashMap<>(common);
        if (who.contains("acks")) {
            settings.put("acks", who.substring(who.length() - 1));
        } else if (who.endsWith("transactions")) {
            settings.put("transactional.id", who);
        }
        try {
            Events.awaitWriting();
            for (int n = 0; Events.isWriting(); ) {
                try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
                    n = who.endsWith("transactions") ? transact(producer, who, n) : send(producer, who, n);
                }
            }
            events.log("done", "who", who);
        } catch (InterruptedException | KafkaException e) {
            events.log("wrong", "what", who + " gave up", "why", e);
        }
    }

    private int send(KafkaProducer<String, String> producer, String who, int first) throws InterruptedException {
        int n = first;
        for (; Events.isWriting(); n++) {
            put(producer, who, n);
            Thread.sleep(5);
        }
        return n;
    }

    /** Aborts every fourth. It returns after a failure, so that a new producer takes over. */
    private int transact(KafkaProducer<String, String> producer, String who, int first) throws InterruptedException {
        int n = first;
        try {
            producer.initTransactions();
            for (; Events.isWriting(); n += TRANSACTION) {
                producer.beginTransaction();
                for (int i = 0; i < TRANSACTION; i++) {
                    put(producer, who, n + i);
                }
                producer.flush();
                boolean commits = n / TRANSACTION % 4 != 0;
                if (commits) {
                    producer.commitTransaction();
                } else {
                    producer.abortTransaction();
                }
                events.log("ended", "who", who, "n", n, "how", commits ? "committed" : "aborted");
                Thread.sleep(30);
            }
        } catch (KafkaException | IllegalStateException e) {
            events.log("ended", "who", who, "n", n, "how", "unknown", "why", e);
        }
        return n + TRANSACTION;
    }

    private void put(KafkaProducer<String, String> producer, String who, int n) {
        double t0 = Events.now();
        ProducerRecord<String, String> record = who.endsWith("carrier")
                ? new ProducerRecord<>("s.", "s." + who + n % 30, who + ":" + n)
                : new ProducerRecord<>(who, n % 3, null, who + ":" + n);
        producer.send(
                record,
                (sent, failure) -> events.log(
                        "put", "who", who, "n", n, "t0", t0, "o", failure == null ? sent.offset() : -1, "why", failure));
    }

    private void read(List<String> topics) {
        Map<String, Object> settings = new HashMap<>(common);
        settings.putAll(Map.of("group.id", name, "isolation.level", "read_committed"));
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        consumer.subscribe(topics, new ConsumerRebalanceListener() {
            @Override
            public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

            @Override
            public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
                events.log("join", "who", name);
            }
        });
        while (true) {
            try {
                for (var seen : consumer.poll(Duration.ofMillis(200))) {
                    events.log(
                            "seen", "who", name, "t", seen.topic(), "p", seen.partition(), "o", seen.offset(), "v",
                            seen.value());
                }
            } catch (KafkaException e) {
                events.log("error", "who", name, "why", e);
            }
        }
    }
}
