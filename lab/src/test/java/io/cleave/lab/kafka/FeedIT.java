package io.cleave.lab.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Suppliers;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.lab.Needs;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.command.CleaveCommand;
import io.cleave.lab.interop.Program;
import io.cleave.server.admin.api.AdminClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Unchanged consumers read many topics as one. */
@Timeout(180)
class FeedIT {
    private static final int MEMBERS = 100;

    private static Stock stock;

    private static final Supplier<String> GATEWAY =
            Suppliers.memoize(() -> stock.cluster().startGateway().address().toString());

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        stock = Stock.start(folder);
    }

    @AfterAll
    static void stop() {
        if (stock != null) {
            stock.close();
        }
    }

    @Test
    void javaAndKcatReadOldAndNewRecordsOnceAndInOrderAfterAMoveAKillAndDeletions() throws Exception {
        List<String> members =
                IntStream.range(0, MEMBERS).mapToObj(number -> "all." + number).toList();
        List<String> rounds = new ArrayList<>();
        try (var producer = stock.producer(Map.of("compression.type", "lz4"));
                Admin admin = stock.admin()) {
            writeRound(producer, members, rounds);
            assertThat(cleave(0, "family", "add", "all.", "--feed", "4")).contains("all._all");
            CompletableFuture<Void> faults = CompletableFuture.runAsync(() -> {
                stock.move("all._all");
                ServerProcess owner = stock.cluster().nodes().get(stock.ownerOf("all._all"));
                owner.kill();
                owner.start();
            });
            while (!faults.isDone()) {
                writeRound(producer, members, rounds);
            }
            faults.get();
            writeRound(producer, members, rounds);
            admin.deleteTopics(members).all().get();
        }
        Map<String, List<String>> expected = members.stream().collect(Collectors.toMap(name -> name, name -> rounds));

        Map<String, List<String>> byJava = new HashMap<>();
        try (var consumer = stock.consumer(Map.of("group.id", "java", "auto.offset.reset", "earliest"))) {
            consumer.subscribe(List.of("all._all"));
            read(consumer, MEMBERS * rounds.size())
                    .forEach(each -> byJava.computeIfAbsent(each.key(), key -> new ArrayList<>())
                            .add(each.value()));
        }
        assertThat(byJava).isEqualTo(expected);
        String gateway = GATEWAY.get();
        Process kcat = new ProcessBuilder(
                        Needs.program("kcat", "kcat"), "-b", gateway, "-C", "-t", "all._all", "-e", "-q", "-K", " ")
                .start();
        Map<String, List<String>> byKcat = kcat.inputReader(UTF_8)
                .lines()
                .map(line -> line.split(" ", -1))
                .collect(Collectors.groupingBy(
                        line -> line[0], Collectors.mapping(line -> line[1], Collectors.toList())));
        assertThat(byKcat).isEqualTo(expected);
    }

    @Test
    void oneCommandSetsUpAFamilyWhoseMembersFollowItsSettings() throws Exception {
        String[] setUp = {"family", "add", "set.", "--carrier", "2", "--carrier-retention", "90d", "--feed", "2"};
        cleave(0, setUp);
        cleave(0, setUp);
        try (var producer = stock.producer(Map.of())) {
            producer.send(new ProducerRecord<>("set.", "set.1", "picked up")).get();
        }
        Awaitility.await().until(() -> cleave(0, "topic", "describe", "set.1").contains("7776000000"));

        assertThat(cleave(1, "family", "add", "set.", "--retention", "1s")).contains("for 90d", "--yes");
        cleave(0, "family", "add", "set.", "--retention", "1s", "--delete-empty-after", "1s", "--yes");
        Awaitility.await()
                .atMost(Duration.ofSeconds(60))
                .until(() -> !cleave(0, "topic", "list", "--prefix", "set.").contains("set.1"));
        try (var consumer = stock.consumerOf(List.of("set._all"))) {
            assertThat(read(consumer, 1).get(0).value()).isEqualTo("picked up");
        }
    }

    @Test
    void aCopyKeepsAllOfItsRecordAndNothingElseGetsIn() throws Exception {
        cleave(0, "family", "add", "kept.", "--feed", "1");
        assertThat(cleave(0, "family", "add", "kept.", "--unlisted")).contains("kept._all");
        Header trace = new RecordHeader("trace", new byte[] {1, 2});
        try (var producer = stock.producer(Map.of());
                Admin admin = stock.admin()) {
            assertThatThrownBy(() -> producer.send(new ProducerRecord<>("kept._all", "forged"))
                            .get())
                    .hasCauseInstanceOf(PolicyViolationException.class)
                    .hasMessageContaining("feed");
            assertThatThrownBy(() -> admin.createPartitions(Map.of("kept._all", NewPartitions.increaseTo(2)))
                            .all()
                            .get())
                    .hasCauseInstanceOf(PolicyViolationException.class);
            admin.createTopics(List.of(new NewTopic("kept.1", 3, (short) 3)))
                    .all()
                    .get();
            producer.send(new ProducerRecord<>("kept.1", 2, 1234L, "own", null, List.of(trace)))
                    .get();
        }
        try (var consumer = stock.consumerOf(List.of("kept._all"))) {
            ConsumerRecord<String, String> copy = read(consumer, 1).get(0);
            assertThat(copy.key()).isEqualTo("kept.1");
            assertThat(copy.value()).isNull();
            assertThat(copy.timestamp()).isEqualTo(1234);
            assertThat(copy.headers())
                    .hasSize(3)
                    .startsWith(trace, new RecordHeader("cleave.key", "own".getBytes(UTF_8)));
            assertThat(copy.headers().lastHeader("cleave.origin").value())
                    .asString(UTF_8)
                    .matches("2 0 [0-9]+");
        }
    }

    @Test
    void anUnlistedFamilysFeedIsListedAndARefusedOneLeavesNothing() throws Exception {
        cleave(0, "family", "add", "hidden.", "--unlisted", "--feed", "1");
        cleave(1, "family", "add", "hidden.eu.", "--feed", "1");
        try (Admin admin = stock.admin()) {
            admin.createTopics(List.of(new NewTopic("hidden.1", 1, (short) 3)))
                    .all()
                    .get();
            assertThat(admin.listTopics().names().get())
                    .filteredOn(name -> name.startsWith("hidden."))
                    .containsExactly("hidden._all");
        }
    }

    @Test
    void librdkafkaKeepsAnUnlistedMemberThatItNamesWhenItListsAllTopics() throws Exception {
        cleave(0, "family", "add", "lister.", "--unlisted");
        Map<String, String> serversByTopic =
                Map.of("lister.1", stock.cluster().bootstrapServers(), "lister.2", GATEWAY.get());
        for (var each : serversByTopic.entrySet()) {
            try (Program lister = Program.start(
                    Needs.PYTHON, "python/confluent_lister.py", each.getValue(), "lister.", each.getKey())) {
                assertThat(lister.allLines()).containsExactly(each.getKey(), "before after");
            }
        }
    }

    @Test
    void kcatReadsAnUnlistedMemberThatItNamesBesideAPattern() throws Exception {
        cleave(0, "family", "add", "named.", "--unlisted");
        try (var producer = stock.producer(Map.of())) {
            producer.send(new ProducerRecord<>("named.1", "wanted")).get();
        }
        try (Admin admin = stock.admin()) {
            admin.createTopics(List.of(new NewTopic("matched", 1, (short) 3)))
                    .all()
                    .get();
        }
        Process kcat = new ProcessBuilder(
                        Needs.program("kcat", "kcat"),
                        "-b",
                        stock.cluster().bootstrapServers(),
                        "-G",
                        "named",
                        "-o",
                        "beginning",
                        "-c",
                        "1",
                        "^match.*",
                        "named.1")
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(kcat.waitFor(60, TimeUnit.SECONDS)).isTrue();
            String output = new String(kcat.getInputStream().readAllBytes(), UTF_8);
            assertThat(output).containsAnyOf("wanted", "Subscribed topic not available: named.1");
            KnownBug.stillShows(
                    "named-unlisted-topic-is-dropped", () -> assertThat(output).contains("wanted"));
        } finally {
            kcat.destroy();
        }
    }

    @Test
    void onlyCommittedRecordsAreCopiedAndNoneOvertakesAnOpenTransaction() throws Exception {
        cleave(0, "family", "add", "atomic.", "--feed", "1");
        try (var plain = stock.producer(Map.of());
                var atomic = stock.producer(Map.of("transactional.id", "atomic"))) {
            atomic.initTransactions();
            for (String ending : List.of("aborted", "committed")) {
                atomic.beginTransaction();
                atomic.send(new ProducerRecord<>("atomic.1", ending)).get();
                plain.send(new ProducerRecord<>("atomic.1", "beside " + ending)).get();
                if (ending.equals("aborted")) {
                    atomic.abortTransaction();
                } else {
                    atomic.commitTransaction();
                }
            }
        }
        try (var consumer = stock.consumerOf(List.of("atomic._all"));
                Admin admin = stock.admin()) {
            admin.deleteTopics(List.of("atomic.1")).all().get();
            assertThat(read(consumer, 3))
                    .extracting(ConsumerRecord::value)
                    .containsExactly("beside aborted", "committed", "beside committed");
        }
    }

    @Test
    void theStatusNamesADeletedFeedAndANewOneStartsAgain() throws Exception {
        try (var producer = stock.producer(Map.of());
                Admin admin = stock.admin()) {
            producer.send(new ProducerRecord<>("taken._all", "ordinary")).get();
            assertThat(cleave(1, "family", "add", "taken.", "--feed", "1")).contains("isn't a feed");
            cleave(0, "family", "add", "anew.", "--feed", "1");
            admin.deleteTopics(List.of("anew._all")).all().get();
            producer.send(new ProducerRecord<>("anew.1", "first")).get();
        }
        AdminClient operator = stock.cluster().admin(Stock.TIMEOUT);
        Awaitility.await()
                .atMost(Stock.TIMEOUT)
                .untilAsserted(() -> assertThat(operator.status().problems())
                        .anyMatch(problem -> problem.contains("anew._all has been deleted")));

        cleave(0, "family", "add", "anew.", "--feed", "1");

        try (var consumer = stock.consumerOf(List.of("anew._all"))) {
            assertThat(read(consumer, 1)).extracting(ConsumerRecord::value).containsExactly("first");
        }
    }

    private static void writeRound(KafkaProducer<String, String> producer, List<String> members, List<String> rounds)
            throws Exception {
        String round = Integer.toString(rounds.size());
        rounds.add(round);
        for (var sent : members.stream()
                .map(member -> producer.send(new ProducerRecord<>(member, round)))
                .toList()) {
            sent.get();
        }
    }

    private static List<ConsumerRecord<String, String>> read(KafkaConsumer<String, String> consumer, int count) {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        while (records.size() < count) {
            assertThat(consumer.poll(Stock.TIMEOUT)).isNotEmpty().allSatisfy(records::add);
        }
        return records;
    }

    private static String cleave(int exitCode, String... command) {
        return CleaveCommand.against(
                stock.cluster(),
                exitCode,
                Stream.concat(
                                Stream.of(command),
                                Stream.of(
                                        "--bootstrap",
                                        stock.cluster().kafkaAddresses().get(0).toString()))
                        .toArray(String[]::new));
    }
}
