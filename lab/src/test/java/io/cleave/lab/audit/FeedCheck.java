package io.cleave.lab.audit;

import io.cleave.client.CleaveClient;
import io.cleave.core.table.Family;
import io.cleave.lab.audit.Evidence.Got;
import io.cleave.lab.audit.Evidence.Value;
import io.cleave.lab.os.Threads;
import io.cleave.server.admin.api.FamilyView;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * Reads a family's feed. Each record that it finds counts as a read of its member, so {@link RecordRules} judges gaps,
 * repeats and order. This class adds that nothing is missing, and that the feed's offsets never change.
 */
final class FeedCheck {
    private static final int PARTITIONS = 4;

    /** As kcat prints them. Cleave's client writes without keys here. */
    private static final Pattern HEADERS = Pattern.compile("(cleave.key=NULL,)?cleave.origin=0 \\d+ -?\\d+");

    private final Stage stage;
    private final Evidence evidence;
    private final String prefix;
    private final String feed;
    private final String briefPrefix;
    private final Map<String, String> contentAt = new ConcurrentHashMap<>();
    private final Map<String, String> placeOf = new ConcurrentHashMap<>();

    /** How many records each short-lived member has had, over all its lives. Each one's value is its number. */
    private final Map<String, AtomicLong> briefMembers = new ConcurrentHashMap<>();

    FeedCheck(Stage stage, String prefix) {
        this.stage = stage;
        evidence = stage.evidence;
        feed = Family.feedName(prefix);
        this.prefix = prefix;
        briefPrefix = prefix + "brief-";
    }

    static List<TopicPartition> partitionsOf(String prefix) {
        return IntStream.range(0, PARTITIONS)
                .mapToObj(index -> new TopicPartition(Family.feedName(prefix), index))
                .toList();
    }

    static void declare(Stage stage, String prefix) throws Exception {
        NewTopic topic = new NewTopic(Family.feedName(prefix), PARTITIONS, (short) 3)
                .configs(Map.of("feed", "true", "retention.ms", "-1"));
        Uuid id = new AdminSession(stage.direct)
                .change(admin -> admin.createTopics(List.of(topic)).topicId(topic.name()));
        stage.cluster.admin().addFamily(new FamilyView(prefix, false, id.toString(), PARTITIONS));
    }

    /** These lose each record, to a trim or a deletion, as soon as it is acknowledged. */
    void startBriefMembers(CleaveClient client) throws IOException {
        for (int i = 0; i < 4; i++) {
            String member = briefPrefix + i;
            AtomicLong count = briefMembers.computeIfAbsent(member, name -> new AtomicLong());
            AdminSession admin = new AdminSession(stage.gateway);
            boolean trims = i == 0;
            stage.workers.repeat(member, 20, () -> {
                long offset = client.append(member, count.toString().getBytes(StandardCharsets.US_ASCII))
                        .join();
                count.incrementAndGet();
                if (trims) {
                    admin.change(each -> each.deleteRecords(
                                    Map.of(new TopicPartition(member, 0), RecordsToDelete.beforeOffset(offset + 1)))
                            .all());
                } else {
                    client.delete(member).join();
                }
            });
        }
    }

    void follow(Workers watchers, String name, StockClients way) throws IOException {
        Reader reader = new Reader("feed-" + name);
        KafkaConsumer<byte[], byte[]> consumer = way.consumer(Map.of());
        consumer.assign(partitionsOf(prefix));
        watchers.repeat(reader.name, 0, () -> reader.poll(consumer), () -> {
            Threads.await(
                    Duration.ofSeconds(90),
                    Duration.ZERO,
                    () -> !reader.poll(consumer) && reader.missing().isEmpty());
            reader.checkThatItHasAll();
        });
    }

    void readBackWithKcat(StockClients way) throws IOException {
        Reader reader = new Reader("feed-kcat");
        Process kcat = way.kcatOn(feed, "-C", "-E", "-e", "-o", "beginning", "-f", "%p@%o;%k;%h;%s\\n");
        try (BufferedReader output = kcat.inputReader(StandardCharsets.US_ASCII)) {
            output.lines()
                    .map(line -> line.split(";", -1))
                    .forEach(parts ->
                            reader.note(parts[0], parts[1], parts[2], parts[3].getBytes(StandardCharsets.US_ASCII)));
        }
        reader.checkThatItHasAll();
    }

    private final class Reader {
        final String name;
        private final Set<Value> values = new HashSet<>();
        private final Map<String, Long> briefCounts = new HashMap<>();

        Reader(String name) {
            this.name = name;
        }

        /** Says whether it got anything. */
        boolean poll(KafkaConsumer<byte[], byte[]> consumer) {
            var polled = consumer.poll(Duration.ofMillis(200));
            polled.forEach(record -> note(
                    record.partition() + "@" + record.offset(),
                    new String(record.key(), StandardCharsets.US_ASCII),
                    Stream.of(record.headers().toArray())
                            .map(header -> header.key() + "="
                                    + (header.value() == null
                                            ? "NULL"
                                            : new String(header.value(), StandardCharsets.US_ASCII)))
                            .collect(Collectors.joining(",")),
                    record.value()));
            return !polled.isEmpty();
        }

        void note(String place, String member, String headers, byte[] bytes) {
            Value value = Value.of(bytes);
            String content = String.join(" ", member, headers, value.toString());
            if (!contentAt.computeIfAbsent(place, first -> content).equals(content)
                    || !placeOf.computeIfAbsent(content, first -> place).equals(place)) {
                complain(
                        "feed changed",
                        "%s at %s, after %s and %s"
                                .formatted(content, place, contentAt.get(place), placeOf.get(content)));
            }
            if (!HEADERS.matcher(headers).matches()) {
                complain("odd headers in the feed", content + " at " + place);
            } else if (member.startsWith(briefPrefix)) {
                long number = Long.parseLong(value.name());
                if (briefCounts.getOrDefault(member, 0L) != number) {
                    complain(
                            "gap or repeat in the feed",
                            "%s at %s, after %d".formatted(content, place, briefCounts.get(member)));
                }
                briefCounts.put(member, number + 1);
            } else {
                values.add(value);
                evidence.steps.add(new Got(name, member, Long.parseLong(headers.split(" ", -1)[1]), value));
            }
        }

        List<String> missing() {
            List<String> missing = new ArrayList<>();
            evidence.answers.stream()
                    .filter(answer -> answer.sent().topic().startsWith(prefix))
                    .filter(answer -> answer.fate() == Evidence.Fate.ACKNOWLEDGED
                            && !values.contains(answer.sent().value()))
                    .forEach(answer -> missing.add(answer.sent().toString()));
            briefMembers.forEach((member, count) -> {
                if (briefCounts.getOrDefault(member, 0L) < count.get()) {
                    missing.add("the last of " + member);
                }
            });
            return missing;
        }

        void checkThatItHasAll() {
            missing().forEach(record -> complain("missing from the feed", record));
            evidence.tell("%s got %d records, and of short-lived members %s"
                    .formatted(name, values.size(), briefCounts.values()));
        }

        private void complain(String breach, String detail) {
            evidence.complaints.add("%s: %s, says %s".formatted(breach, detail, name));
        }
    }
}
