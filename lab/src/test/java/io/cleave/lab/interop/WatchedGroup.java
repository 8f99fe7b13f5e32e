package io.cleave.lab.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.lab.Needs;
import io.cleave.lab.kafka.Stock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Real members of one group of the consumer protocol, and all that they have taken, dropped and read. */
final class WatchedGroup implements AutoCloseable {
    record Event(long nanos, String member, String kind, String what) {}

    final String id;

    /** One that begins with ^ is a pattern. */
    private final List<String> topics;

    private final Queue<Event> events = new ConcurrentLinkedQueue<>();
    private final Map<String, AutoCloseable> members = new LinkedHashMap<>();
    private final List<Program> programs = new ArrayList<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();

    WatchedGroup(String id, String... topics) {
        this.id = id;
        this.topics = List.of(topics);
    }

    void startJava(String name, String servers) {
        AtomicBoolean leaves = new AtomicBoolean();
        Future<?> run = threads.submit(() -> runJava(name, servers, leaves));
        members.put(name, () -> {
            leaves.set(true);
            run.get();
        });
    }

    void startLibrdkafka(String name, String servers) throws IOException {
        List<String> command =
                new ArrayList<>(List.of(Needs.newLibrdkafka(), "python/confluent_member.py", servers, id));
        command.addAll(topics);
        Program program = Program.start(command.toArray(String[]::new));
        programs.add(program);
        Future<?> run = threads.submit(() -> program.process()
                .inputReader()
                .lines()
                .map(line -> line.split(" ", 3))
                .forEach(words -> events.add(new Event(Long.parseLong(words[0]), name, words[1], words[2]))));
        members.put(name, () -> {
            program.process().getOutputStream().close();
            run.get();
        });
    }

    /** It commits what it has read, and leaves. */
    void stop(String member) throws Exception {
        Objects.requireNonNull(members.remove(member)).close();
    }

    List<String> all(String kind) {
        return events.stream()
                .filter(event -> event.kind().equals(kind))
                .map(Event::what)
                .toList();
    }

    /** By partition. It fails if one has ever had two. */
    Map<String, String> holders() {
        Map<String, String> holders = new HashMap<>();
        for (Event event :
                events.stream().sorted(Comparator.comparingLong(Event::nanos)).toList()) {
            if (event.kind().equals("takes")) {
                assertThat(holders.put(event.what(), event.member()))
                        .as("the other holder at %s", event)
                        .isNull();
            } else if (event.kind().equals("drops")) {
                holders.remove(event.what());
            }
        }
        return holders;
    }

    /** Until all of so many partitions are held, and no member has two more than another. */
    void awaitEvenShares(int partitions) {
        await().atMost(Stock.TIMEOUT).untilAsserted(() -> {
            Collection<String> holders = holders().values();
            assertThat(holders).as("%s, with the errors %s", id, all("fails")).hasSize(partitions);
            assertThat(members.keySet())
                    .allSatisfy(member -> assertThat(holders.stream().filter(member::equals))
                            .hasSizeBetween(partitions / members.size(), (partitions - 1) / members.size() + 1));
        });
    }

    @Override
    public void close() throws IOException {
        threads.shutdownNow();
        for (Program program : programs) {
            program.close();
        }
    }

    private void runJava(String name, String servers, AtomicBoolean leaves) {
        Map<String, Object> settings = Map.of(
                "bootstrap.servers",
                servers,
                "group.id",
                id,
                "group.protocol",
                "consumer",
                "auto.offset.reset",
                "earliest",
                "allow.auto.create.topics",
                false);
        ConsumerRebalanceListener listener = new ConsumerRebalanceListener() {
            @Override
            public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
                partitions.forEach(each -> note(name, "takes", each));
            }

            @Override
            public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
                partitions.forEach(each -> note(name, "drops", each));
            }
        };
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            if (topics.get(0).startsWith("^")) {
                consumer.subscribe(new SubscriptionPattern(topics.get(0)), listener);
            } else {
                consumer.subscribe(topics, listener);
            }
            while (!leaves.get()) {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> note(name, "reads", record.value()));
            }
        } catch (RuntimeException e) {
            note(name, "fails", e);
        }
    }

    private void note(String member, String kind, Object what) {
        events.add(new Event(System.nanoTime(), member, kind, what.toString()));
    }
}
