package io.cleave.lab.audit;

import io.cleave.lab.audit.Evidence.End;
import io.cleave.lab.audit.Evidence.Fate;
import io.cleave.lab.audit.Evidence.Got;
import io.cleave.lab.audit.Evidence.Start;
import io.cleave.lab.audit.Evidence.Value;
import io.cleave.lab.os.Programs;
import io.cleave.lab.os.Threads;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DeleteTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Kafka's own Java clients and kcat, with the settings that a secure cluster hands out and long timeouts. */
final class StockClients {
    private static final int WARM = 60;
    private static final int DELETERS = 4;
    private static final int DELETION_TIMEOUT_MS = 500;
    private static final int TIMEOUT_MS = 240_000;

    private final String bootstrap;
    private final Path keys;
    private final Evidence evidence;
    private final long seed;

    StockClients(String bootstrap, Path keys, Evidence evidence, long seed) {
        this.bootstrap = bootstrap;
        this.keys = keys;
        this.evidence = evidence;
        this.seed = seed;
    }

    /** The same way in, with the settings in another folder. */
    StockClients with(Path otherKeys) {
        return new StockClients(bootstrap, otherKeys, evidence, seed);
    }

    void startWriters(Workers workers) throws IOException {
        produce(workers, "none", "none");
        String codec = Workers.any(List.of("gzip", "snappy", "lz4", "zstd"), new SplittableRandom(seed));
        produce(workers, codec, codec);
        for (int i = 0; i < DELETERS; i++) {
            delete(workers, "admin" + i);
        }
        startKcatWriter(workers, "kcat");
    }

    void startKcatWriter(Workers workers, String name) {
        if (Programs.find("kcat").isPresent()) {
            ValueSource values = new ValueSource(name, evidence, seed);
            workers.repeat(name + "-writer", 100, () -> produceWithKcat(values));
        }
    }

    /** Writers and a reader that use a gateway as their cluster. */
    void startBehindGateway(Workers makers, Workers watchers) throws IOException {
        produce(makers, "gateway", "none");
        produce(makers, "gateway-lz4", "lz4");
        delete(makers, "admin" + DELETERS);
        startConsumer(watchers, "gateway-consumer");
    }

    private void startConsumer(Workers workers, String name) throws IOException {
        Properties settings = settings();
        settings.put("auto.offset.reset", "none");
        KafkaConsumer<byte[], byte[]> consumer =
                new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        List<TopicPartition> topics = Stream.concat(
                        ValueSource.HOT.stream(), ValueSource.WARM.stream().limit(WARM))
                .map(topic -> new TopicPartition(topic, 0))
                .toList();
        consumer.assign(topics);
        topics.forEach(topic -> consumer.seek(topic, 0));
        workers.repeat(name, 0, () -> consume(name, consumer), () -> catchUp(name, consumer));
    }

    void startReaders(Workers workers) throws IOException {
        startConsumer(workers, "consumer");
        startKcatReader("kcat");
    }

    void startKcatReader(String name) {
        if (Programs.find("kcat").isPresent()) {
            String[] reading = {
                "-C", "-E", "-u", "-o", "beginning", "-X", "auto.offset.reset=earliest", "-f", "%o %s\\n"
            };
            Threads.start(name + "-reader", () -> {
                // It exits if a fault meets its first request for metadata.
                while (consumeWithKcat(name, kcat(reading)) == 0) {
                    Workers.rest(500);
                }
            });
        }
    }

    private void produce(Workers workers, String name, String codec) throws IOException {
        KafkaProducer<byte[], byte[]> producer = producer(codec);
        ValueSource values = new ValueSource("kafka-" + name, evidence, seed);
        workers.repeat("producer-" + name, 3, () -> {
            var unused = send(producer, values.next(WARM));
        });
    }

    KafkaProducer<byte[], byte[]> producer(String codec) throws IOException {
        Properties settings = settings();
        settings.putAll(
                Map.of("compression.type", codec, "delivery.timeout.ms", TIMEOUT_MS, "max.block.ms", TIMEOUT_MS));
        return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }

    Future<?> send(KafkaProducer<byte[], byte[]> producer, ValueSource.Letter letter) {
        return producer.send(new ProducerRecord<>(letter.sent().topic(), letter.bytes()), (stored, failure) -> {
            if (failure == null) {
                evidence.answer(letter.sent(), Fate.ACKNOWLEDGED, stored.offset());
            } else {
                evidence.answer(letter.sent(), Fate.UNKNOWN, Evidence.NO_OFFSET);
                evidence.complaints.add("stock append failed: " + failure);
            }
        });
    }

    /** Each deletion is given up early and asked again by a new client, and then the name is written to. */
    private void delete(Workers workers, String name) throws IOException {
        KafkaProducer<byte[], byte[]> producer = producer("none");
        ValueSource values = new ValueSource(name, evidence, seed);
        AtomicInteger turns = new AtomicInteger();
        AtomicReference<Admin> admin = new AtomicReference<>(Admin.create(settings()));
        workers.repeat(
                name,
                50,
                () -> {
                    String topic = name + "-" + turns.get();
                    if (isDeleted(Objects.requireNonNull(admin.get()), topic)) {
                        // A name that is due later gets a first life, with nothing in it. Others are deleted without
                        // one.
                        int turn = turns.incrementAndGet();
                        if (turn % 2 == 0) {
                            Objects.requireNonNull(admin.get())
                                    .createTopics(List.of(new NewTopic(name + "-" + (turn + 10), 1, (short) 3)));
                        }
                        var unused = send(producer, values.to(topic));
                    } else {
                        admin.getAndSet(Admin.create(settings())).close(Duration.ZERO);
                    }
                },
                () -> Objects.requireNonNull(admin.get()).close(Duration.ZERO));
    }

    private static boolean isDeleted(Admin admin, String topic) throws InterruptedException {
        try {
            admin.deleteTopics(List.of(topic), new DeleteTopicsOptions().timeoutMs(DELETION_TIMEOUT_MS))
                    .all()
                    .get();
            return true;
        } catch (ExecutionException e) {
            return e.getCause() instanceof UnknownTopicOrPartitionException;
        }
    }

    private void consume(String name, KafkaConsumer<byte[], byte[]> consumer) {
        try {
            consumer.poll(Duration.ofMillis(100))
                    .forEach(record -> evidence.steps.add(
                            new Got(name, record.topic(), record.offset(), Value.of(record.value()))));
        } catch (OffsetOutOfRangeException outside) {
            try {
                consumer.beginningOffsets(outside.partitions()).forEach((topic, start) -> {
                    evidence.steps.add(new Start(name, topic.topic(), start, System.nanoTime()));
                    consumer.seek(topic, start);
                });
            } catch (TimeoutException e) {
                evidence.tell("the consumer will ask again where its topics start");
            }
        }
    }

    private void catchUp(String name, KafkaConsumer<byte[], byte[]> consumer) {
        long asked = System.nanoTime();
        Map<TopicPartition, Long> ends = consumer.endOffsets(consumer.assignment());
        ends.forEach((topic, end) -> evidence.ends.add(new End(topic.topic(), end, asked, System.nanoTime())));
        if (!Threads.await(Duration.ofSeconds(60), Duration.ZERO, () -> {
            consume(name, consumer);
            return ends.entrySet().stream().allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
        })) {
            evidence.complain("the " + name + " never caught up");
        }
    }

    /** It says nothing of single records, so each run of it counts as one answer. */
    private void produceWithKcat(ValueSource values) throws IOException, InterruptedException {
        Process kcat = kcat("-P", "-E", "-X", "enable.idempotence=true", "-X", "message.timeout.ms=" + TIMEOUT_MS);
        List<ValueSource.Letter> letters = new ArrayList<>();
        try (OutputStream input = kcat.getOutputStream()) {
            for (int i = 0; i < 200; i++) {
                letters.add(values.to(ValueSource.HOT.get(0)));
                input.write(letters.get(i).bytes());
                input.write('\n');
                input.flush();
                Workers.rest(10);
            }
        } catch (IOException e) {
            evidence.tell("kcat gave up early");
        }
        Fate fate = kcat.waitFor() == 0 ? Fate.ACKNOWLEDGED : Fate.UNKNOWN;
        if (fate == Fate.UNKNOWN) {
            evidence.tell("a writing kcat has failed");
        }
        letters.forEach(letter -> evidence.answer(letter.sent(), fate, Evidence.NO_OFFSET));
    }

    /** Returns how far it got. It moves past expired records by itself, so a jump says where the topic starts. */
    private long consumeWithKcat(String name, Process kcat) {
        String topic = ValueSource.HOT.get(0);
        try (BufferedReader output = kcat.inputReader(StandardCharsets.US_ASCII)) {
            long next = 0;
            for (String line = output.readLine(); line != null; line = output.readLine()) {
                String[] parts = line.split(" ", 2);
                long offset = Long.parseLong(parts[0]);
                if (offset != next) {
                    evidence.steps.add(new Start(name, topic, offset, System.nanoTime()));
                }
                evidence.steps.add(
                        new Got(name, topic, offset, Value.of(parts[1].getBytes(StandardCharsets.US_ASCII))));
                next = offset + 1;
            }
            evidence.tell("the reading kcat has exited");
            return next;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Process kcat(String... arguments) {
        return kcatOn(ValueSource.HOT.get(0), arguments);
    }

    Process kcatOn(String topic, String... arguments) {
        return start(List.of("kcat", "-q", "-F", kcatSettings(), "-b", bootstrap, "-t", topic), arguments);
    }

    /** Starts one of interop/python, with a file of librdkafka's settings and then further ones. */
    Process python(String script, String... settings) {
        return start(
                List.of(
                        "/usr/bin/python3",
                        "interop/python/" + script,
                        kcatSettings(),
                        "bootstrap.servers=" + bootstrap),
                settings);
    }

    private String kcatSettings() {
        return keys.resolve("client.kcat").toString();
    }

    private Process start(List<String> program, String... arguments) {
        List<String> command = new ArrayList<>(program);
        command.addAll(List.of(arguments));
        return Programs.startTied(new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.appendTo(
                        keys.resolveSibling("librdkafka.log").toFile())));
    }

    /** It goes to the start of a partition whose records have gone, and soon gives up on a silent node. */
    KafkaConsumer<byte[], byte[]> consumer(Map<String, Object> more) throws IOException {
        Properties settings = settings();
        settings.putAll(Map.of("auto.offset.reset", "earliest", "fetch.max.wait.ms", 20, "request.timeout.ms", 5000));
        settings.putAll(more);
        return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    static List<String> behind(KafkaConsumer<byte[], byte[]> consumer, Map<TopicPartition, Long> ends) {
        return ends.entrySet().stream()
                .filter(end -> consumer.position(end.getKey()) < end.getValue())
                .map(end -> end + " from " + consumer.position(end.getKey()))
                .toList();
    }

    Properties settings() throws IOException {
        Properties settings = new Properties();
        try (InputStream file = Files.newInputStream(keys.resolve("client.properties"))) {
            settings.load(file);
        }
        settings.put("bootstrap.servers", bootstrap);
        return settings;
    }
}
