package io.cleave.lab.interop;

import static io.cleave.lab.interop.MirrorPage.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.CleaveClient;
import io.cleave.lab.Needs;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.command.Invocation;
import io.cleave.server.config.Setting;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/operating/second-site.md, with the settings on that page, for the kinds of topic that Kafka doesn't have. */
class SecondSiteIT {
    private static final String GROUP = "billing";
    private static final String WITH_COMMA = "depot/52.5,13.4";
    private static final TopicPartition MEMBER = new TopicPartition("shipment.1", 0);
    private static final List<String> COPIED = List.of(
            "orders",
            "documents/large",
            "shipment.",
            "shipment._all",
            "stock.replica",
            "prices",
            "squeezed",
            "far-repeats",
            "many-headers",
            "narrowed");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void everyTopicIsCopiedOrReported_andAMovedGroupSkipsNothing() throws Exception {
        Needs.interop();
        ClusterSpec spec = ClusterSpec.ofAllRoles().withPartitions(3).with(Setting.NODE_TIMEOUT, "10m");
        try (LocalCluster first = LocalCluster.start(folder.resolve("main"), spec);
                LocalCluster second = LocalCluster.start(folder.resolve("standby"), spec);
                Site main = new Site(first.bootstrapServers());
                Site standby = new Site(second.bootstrapServers())) {
            run(
                            main,
                            "family add shipment. --feed 2 --admin "
                                    + first.adminAddresses().get(0))
                    .succeeded();
            MirrorPage.declareUnlisted(main, first, "shipment.");
            MirrorPage.declareUnlisted(standby, second, "shipment.");
            fill(main);
            MirrorPage page = MirrorPage.read(
                    "second-site.md",
                    folder,
                    "main.bootstrap.servers = " + main.servers,
                    "standby.bootstrap.servers = " + standby.servers);
            String settings = page.settings().toString();
            Service mirror = page.start();
            try {
                for (String topic : COPIED) {
                    List<String> values = main.values(topic);
                    assertThat(values).isNotEmpty();
                    Service.await(topic + " is copied")
                            .untilAsserted(() ->
                                    assertThat(standby.values(topic)).containsExactlyInAnyOrderElementsOf(values));
                }
                Service.await("the check names only what is missing")
                        .untilAsserted(() -> assertThat(run(standby, "mirror check --within 1s " + settings)
                                        .output())
                                .contains(
                                        WITH_COMMA + " is missing",
                                        "shipment.1 is missing",
                                        "lists 13 topics, of which this cluster has 11 whole"));
                run(standby, "mirror check --without depot/ --without shipment.1 " + settings)
                        .succeeded();
                run(standby, "mirror copy " + settings).succeeded();
                assertThat(standby.values(WITH_COMMA)).containsExactly("opened");
                run(standby, "mirror check " + settings).succeeded();
            } finally {
                mirror.kill();
            }
            assertThat(standby.values("shipment.1")).containsExactly("picked up", "delivered");

            run(standby, "mirror offsets " + settings).succeeded();
            assertThat(standby.offsetsOf(GROUP))
                    .containsAllEntriesOf(startsOf("orders"))
                    .containsAllEntriesOf(startsOf("quiet"))
                    .containsAllEntriesOf(startsOf(WITH_COMMA))
                    .containsEntry(MEMBER, new OffsetAndMetadata(1));

            assertARewindSurvivesTheFailover(main, standby, settings);

            main.create("kept", Map.of("retention.ms", "-1"));
            standby.create("kept", Map.of());
            main.send("orders", "key", "never copied");
            main.send("shipment.1", "key", "never copied");
            main.awaitAnswers();
            standby.admin.deleteTopics(List.of("stock.replica", "prices")).all().get();
            standby.create("prices", Map.of("cleanup.policy", "compact"));
            IntStream.range(0, 30).forEach(key -> standby.send("prices", "later-" + key, "in every partition"));
            standby.send("stock.replica", "key", "in a topic that was made anew");
            standby.awaitAnswers();
            Invocation stopped = run(standby, "mirror check --within 1s " + settings);
            assertThat(stopped.output())
                    .contains(
                            "orders has records that haven't been copied",
                            "stock.replica has records that haven't",
                            "prices has records that haven't",
                            "kept would keep other records here. Give it the source's retention.ms.",
                            "shipment.1 has records that haven't");
            assertThat(stopped.exitCode()).isEqualTo(10);

            assertTheFamilyWorksAfterTheFailover(standby, second);
        }
    }

    private static void assertTheFamilyWorksAfterTheFailover(Site standby, LocalCluster second) throws Exception {
        standby.admin.deleteTopics(List.of("shipment.", "shipment._all")).all().get();
        standby.create("shipment.", Map.of("carrier", "true"));
        run(
                        standby,
                        "family add shipment. --feed 2 --admin "
                                + second.adminAddresses().get(0))
                .succeeded();

        standby.send("shipment.", "shipment.1", "returned");
        standby.awaitAnswers();

        List<String> all = List.of("picked up", "delivered", "returned");
        assertThat(standby.values("shipment.1")).isEqualTo(all);
        Service.await("the new feed has the member's records")
                .untilAsserted(() -> assertThat(standby.values("shipment._all")).isEqualTo(all));
    }

    /** The group is at the start at the first site. MirrorMaker would keep putting it back at the end, as this does. */
    private static void assertARewindSurvivesTheFailover(Site main, Site standby, String settings) throws Exception {
        TopicPartition written =
                new TopicPartition("orders", main.records("orders").get(0).partition());
        for (String command : List.of("mirror offsets " + settings, "mirror offsets")) {
            standby.commit(GROUP, Map.of(written, new OffsetAndMetadata(1)));
            run(standby, command).succeeded();
            assertThat(standby.offsetsOf(GROUP)).containsAllEntriesOf(startsOf("orders"));
        }
    }

    private static void fill(Site main) throws Exception {
        main.create("shipment.", Map.of("carrier", "true"));
        main.create("orders", Map.of());
        main.create("quiet", Map.of());
        main.create(WITH_COMMA, Map.of());
        main.send("shipment.", "shipment.1", "picked up");
        main.awaitAnswers();
        main.send("shipment.1", "shipment.1", "delivered");
        main.send("orders", "key", "in one of its partitions");
        main.send("stock.replica", "key", "under a name that MirrorMaker leaves out by default");
        main.send("prices", null, "from before it was compacted");
        main.send("prices", "apple", "3");
        main.send(WITH_COMMA, "key", "opened");
        main.send("narrowed", "key", "from before its limit was lowered. ".repeat(10));
        main.awaitAnswers();
        main.set("prices", "cleanup.policy", "compact");
        main.set("narrowed", "max.message.bytes", "80");
        main.sendCompressed("squeezed", "it fits only when it is compressed. ".repeat(50_000));
        byte[] noise = new byte[300_000];
        new Random(1).nextBytes(noise);
        main.sendCompressed(
                "far-repeats", Base64.getEncoder().encodeToString(noise).repeat(8));
        List<Header> headers = Collections.nCopies(5000, new RecordHeader("", new byte[0]));
        main.send(new ProducerRecord<>("many-headers", 0, "key", "too many for its size with gzip", headers));
        main.commit(GROUP, Map.of(MEMBER, new OffsetAndMetadata(1)));
        main.awaitAnswers();
        try (CleaveClient client = CleaveClient.connect(main.servers)) {
            client.append("documents/large", new byte[1 << 20]).get();
        }
        for (String topic : List.of("orders", "quiet", WITH_COMMA)) {
            main.commit(GROUP, startsOf(topic));
        }
        Service.await("the feed has both records")
                .until(() -> main.values("shipment._all").size() == 2);
    }

    private static Map<TopicPartition, OffsetAndMetadata> startsOf(String topic) {
        return IntStream.range(0, Site.PARTITIONS)
                .boxed()
                .collect(
                        Collectors.toMap(index -> new TopicPartition(topic, index), index -> new OffsetAndMetadata(0)));
    }
}
