package io.cleave.lab.interop;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.cleave.client.CleaveClient;
import io.cleave.core.ring.PartitionRef;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.command.Invocation;
import io.cleave.server.config.Setting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What {@code cleave mirror} makes of copies that MirrorMaker can leave behind. The test writes those, and MirrorMaker's notes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MirrorCommandsIT {
    private final long anHourAgo =
            System.currentTimeMillis() - Duration.ofHours(1).toMillis();
    private LocalCluster first;
    private LocalCluster second;
    private Site main;
    private Site standby;
    private Path settings;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        ClusterSpec spec = ClusterSpec.ofAllRoles().withPartitions(3).with(Setting.NODE_TIMEOUT, "10m");
        first = LocalCluster.start(folder.resolve("main"), spec);
        second = LocalCluster.start(folder.resolve("standby"), spec);
        main = new Site(first.bootstrapServers());
        standby = new Site(second.bootstrapServers());
        settings = MirrorPage.read("second-site.md", folder, "main.bootstrap.servers = " + main.servers)
                .settings();
    }

    @AfterAll
    void stop() {
        Stream.of(main, standby).forEach(Site::close);
        Stream.of(first, second).forEach(LocalCluster::close);
    }

    @Test
    void aLaterRecordWithEqualContentsIsNoCopyOfTheFirst() throws Exception {
        write(main, "pings", 0, 1, 2);
        copy("pings", 2, 2);
        write(main, "pongs", 0, 1, 2);
        copy("pongs", 2, 0, 1, 2);

        assertThat(check()).contains("pings has records that haven't").doesNotContain("pongs");
    }

    @Test
    void aFirstRecordMayBeMissingOnlyIfItsTimeIsUp() throws Exception {
        for (Site site : List.of(main, standby)) {
            site.create("brief", Map.of("retention.ms", "1800000"));
            site.create("lasting", Map.of("retention.ms", "7200000"));
        }
        for (String topic : List.of("brief", "lasting")) {
            write(main, topic, 0, 3599);
            copy(topic, 1, 0, 3599);
            standby.admin
                    .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(1)))
                    .all()
                    .get();
        }

        assertThat(check()).contains("lasting has records that haven't").doesNotContain("brief");
    }

    @Test
    void anApplicationsHeartbeatsAreNotTakenForMirrorMakers() throws Exception {
        write(main, "heartbeats", 0);

        assertThat(check()).contains("heartbeats is missing");
        copyLeftOut("heartbeats").succeeded();
        assertThat(check()).doesNotContain("heartbeats");
    }

    @Test
    void aGroupSkipsNothingOfATopicThatWasMadeAnew() throws Exception {
        write(main, "orders", 10, 11, 12);
        copy("orders", 2, 10, 11, 12);
        var orders = new TopicPartition("orders", 0);
        main.commit("billing", Map.of(orders, new OffsetAndMetadata(1)));
        standby.commit("billing", Map.of(orders, new OffsetAndMetadata(290)));

        MirrorPage.run(standby, "mirror offsets " + settings).succeeded();

        assertThat(standby.offsetsOf("billing")).containsEntry(orders, new OffsetAndMetadata(1));
    }

    @Test
    void aGroupGetsOffsetsInATopicThatItReadsWithoutACommit() throws Exception {
        write(main, "quiet", 0);
        copy("quiet", 0, 0);
        try (var member = new KafkaConsumer<>(
                Map.<String, Object>of(
                        "bootstrap.servers", main.servers, "group.id", "audit", "enable.auto.commit", false),
                new StringDeserializer(),
                new StringDeserializer())) {
            member.subscribe(List.of("quiet"));
            Service.await("it has joined").pollInSameThread().until(() -> {
                member.poll(Duration.ofMillis(100));
                return !member.assignment().isEmpty();
            });

            MirrorPage.run(standby, "mirror offsets " + settings).succeeded();
        }

        assertThat(standby.offsetsOf("audit")).containsEntry(new TopicPartition("quiet", 0), new OffsetAndMetadata(0));
    }

    @Test
    void aTopicThatMirrorMakerLeavesOutIsCopiedOnceWithItsSettings() throws Exception {
        String topic = "a,b";
        main.create(topic, Map.of("retention.ms", "-1"));
        main.send(new ProducerRecord<>(
                topic, 2, anHourAgo, null, "no key", List.of(new RecordHeader("trace", new byte[] {7}))));
        main.awaitAnswers();
        main.set(topic, "cleanup.policy", "compact");
        copyLeftOut(topic).succeeded();

        main.admin
                .createPartitions(Map.of(topic, NewPartitions.increaseTo(4)))
                .all()
                .get();
        main.set(topic, "cleanup.policy", "delete");
        main.send(new ProducerRecord<>(topic, 2, "key", null));
        main.awaitAnswers();
        copyLeftOut(topic).succeeded();
        write(main, topic, 1, 2);
        assertThat(check()).contains(topic + " has records that haven't");
        copyLeftOut(topic).succeeded();

        assertThat(contentsOf(standby, topic)).hasSize(4).isEqualTo(contentsOf(main, topic));
        assertThat(check()).doesNotContain(topic);
    }

    @Test
    void itIsCopiedFromItsStartIfItIsMadeAnewAtEitherEnd() throws Exception {
        String topic = "__own";
        write(main, topic, 0, 1);
        copyLeftOut(topic).succeeded();

        main.admin.deleteTopics(List.of(topic)).all().get();
        main.create(topic, Map.of());
        write(main, topic, 2, 3, 4);
        copyLeftOut(topic).succeeded();
        assertThat(standby.records(topic)).hasSize(5);

        standby.admin.deleteTopics(List.of(topic)).all().get();
        copyLeftOut(topic).succeeded();
        assertThat(contentsOf(standby, topic)).hasSize(3).isEqualTo(contentsOf(main, topic));
    }

    @Test
    void aSettingThatTheOriginalHasLostIsTakenFromTheCopy() throws Exception {
        String topic = "un,set";
        main.create(topic, Map.of("retention.ms", "86400000"));
        copyLeftOut(topic).succeeded();
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        AlterConfigOp removal = new AlterConfigOp(new ConfigEntry("retention.ms", null), AlterConfigOp.OpType.DELETE);
        main.admin
                .incrementalAlterConfigs(Map.of(resource, List.of(removal)))
                .all()
                .get();

        copyLeftOut(topic).succeeded();

        Map<ConfigResource, Config> held =
                standby.admin.describeConfigs(List.of(resource)).all().get();
        assertThat(held.values())
                .singleElement()
                .extracting(all -> all.get("retention.ms").value())
                .isNotEqualTo("86400000");
    }

    /** A run that is under way creates the topic again by writing to it, and then notes how far it has got. */
    @Test
    void progressThatIsNotedAfterACopysDeletionDoesNotCountForTheNextCopy() throws Exception {
        String topic = "de,leted";
        write(main, topic, 0, 1);
        copyLeftOut(topic).succeeded();
        String group = notesGroupOf(topic);
        Map<TopicPartition, OffsetAndMetadata> notes = Maps.filterKeys(
                standby.offsetsOf(group), partition -> partition.topic().equals(topic));
        assertThat(notes).isNotEmpty();
        standby.admin.deleteTopics(List.of(topic)).all().get();
        standby.create(topic, Map.of());
        standby.commit(group, notes);

        copyLeftOut(topic).succeeded();

        assertThat(contentsOf(standby, topic)).hasSize(2).isEqualTo(contentsOf(main, topic));
    }

    /** The edited notes are as a restore leaves them: one's record has been replaced, and the other's copy is gone. */
    @Test
    void progressDoesNotCountOnceEitherSiteHasLostItsLastRecord() throws Exception {
        String topic = "re,stored";
        main.create(topic, Map.of());
        IntStream.of(0, 1, 2).forEach(index -> main.send(new ProducerRecord<>(topic, index, "key", "copied")));
        main.awaitAnswers();
        copyLeftOut(topic).succeeded();
        write(main, topic, 1);
        Map<TopicPartition, OffsetAndMetadata> notes = standby.offsetsOf(notesGroupOf(topic));
        var replaced = new TopicPartition(topic, 0);
        var gone = new TopicPartition(topic, 1);
        standby.commit(
                notesGroupOf(topic),
                Map.of(
                        replaced,
                                new OffsetAndMetadata(
                                        2,
                                        Objects.requireNonNull(notes.get(replaced))
                                                .metadata()),
                        gone,
                                new OffsetAndMetadata(
                                        1,
                                        Objects.requireNonNull(notes.get(gone)).metadata() + "0")));

        assertThat(copyLeftOut(topic).succeeded().output()).contains("Copied 3 records");

        assertThat(standby.records(topic))
                .extracting(ConsumerRecord::partition)
                .containsExactlyInAnyOrder(0, 0, 0, 1, 1, 2);
    }

    /** The group says what an earlier check would have, had a site had a loss since. */
    @Test
    void mirrorMakersNotesAreNotTrustedAfterALoss() throws Exception {
        String group = "main.losses.mirror-progress";
        var notes = new TopicPartition("mm2-offsets.main.internal", 0);
        copy("noted", 0);
        standby.commit(group, Map.of(notes, new OffsetAndMetadata(0, "0 1")));

        assertThat(check()).contains("Stop it, delete the topic " + notes.topic());

        assertThat(standby.offsetsOf(group)).containsEntry(notes, new OffsetAndMetadata(0, "0 1"));
        standby.admin.deleteConsumerGroups(List.of(group)).all().get();
    }

    /** The copy's name is a carrier's here, which takes no record with that key. */
    @Test
    void aRecordThatTheCopyRefusesIsNotPassedOverAndStopsNoOtherTopic() throws Exception {
        standby.create(".a", Map.of("carrier", "true"));
        for (String key : List.of(".a1", "no member", ".a2")) {
            main.send(new ProducerRecord<>(".a", 0, key, "fills a batch. ".repeat(2000)));
        }
        write(main, ".b", 0);

        copyLeftOut(".");
        Invocation again = copyLeftOut(".");

        assertThat(again.output()).contains("The topic .a couldn't be copied");
        assertThat(again.exitCode()).isEqualTo(10);
        assertThat(standby.records(".a")).extracting(ConsumerRecord::key).containsOnly(".a1");
        assertThat(standby.values(".b")).containsOnly("value");
    }

    /** There are more members than are copied at once. */
    @Test
    void anUnlistedFamilyIsCopiedOnceItIsDeclaredHereToo() throws Exception {
        MirrorPage.declareUnlisted(main, first, "parcel.");
        main.create("parcel.kept", Map.of("retention.ms", "-1"));
        write(main, "parcel.kept", 0, 1);
        try (CleaveClient client = CleaveClient.connect(main.servers)) {
            IntStream.range(0, 510)
                    .mapToObj(each -> client.append("parcel." + each, new byte[1]))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        assertThat(copyLeftOut("parcel.").output()).contains("cleave family add parcel. --unlisted", "of the 0 topics");

        MirrorPage.declareUnlisted(standby, second, "parcel.");
        assertThat(copyLeftOut("parcel.").succeeded().output()).contains("512 records of the 511 topics");
        write(main, "parcel.kept", 2);
        assertThat(check().lines().filter(line -> line.contains("parcel.")))
                .containsExactly("The topic parcel.kept has records that haven't been copied.");
        assertThat(copyLeftOut("parcel.").succeeded().output()).contains("Copied 1 record ");

        assertThat(contentsOf(standby, "parcel.kept")).hasSize(3).isEqualTo(contentsOf(main, "parcel.kept"));
        // The other tests' checks needn't go through them.
        main.admin
                .deleteTopics(IntStream.range(0, 510)
                        .mapToObj(each -> "parcel." + each)
                        .toList())
                .all()
                .get();
    }

    /** Passes over the other tests' topics. */
    private Invocation copyLeftOut(String prefix) throws Exception {
        String others = Stream.of("heartbeats", "a,b", "__own", ".", "parcel.", "un,set", "de,leted", "re,stored")
                .filter(other -> !other.equals(prefix))
                .map(other -> " --without " + other)
                .collect(Collectors.joining());
        return MirrorPage.run(standby, "mirror copy " + settings + others);
    }

    private static String notesGroupOf(String topic) {
        return "main.%03x.mirror-progress".formatted(PartitionRef.named(topic).hash() >>> 54);
    }

    private static List<String> contentsOf(Site site, String topic) {
        return site.records(topic).stream()
                .map(each -> "%d %d %d %s %s %s"
                        .formatted(
                                each.partition(),
                                each.offset(),
                                each.timestamp(),
                                each.key(),
                                each.value(),
                                each.headers()))
                .sorted()
                .toList();
    }

    private String check() throws Exception {
        return MirrorPage.run(standby, "mirror check --within 1s " + settings).output();
    }

    /** @param lastOffset the source's, of the last record that MirrorMaker is to have noted as copied */
    private void copy(String topic, int lastOffset, int... seconds) throws Exception {
        write(standby, topic, seconds);
        standby.send(
                "mm2-offsets.main.internal",
                "[\"MirrorSourceConnector\",{\"cluster\":\"main\",\"partition\":0,\"topic\":\"%s\"}]".formatted(topic),
                "{\"offset\":%d}".formatted(lastOffset));
        standby.awaitAnswers();
    }

    /** The records differ only in their timestamps. */
    private void write(Site site, String topic, int... seconds) throws Exception {
        for (int each : seconds) {
            site.send(new ProducerRecord<>(topic, 0, anHourAgo + 1000L * each, "key", "value"));
        }
        site.awaitAnswers();
    }
}
