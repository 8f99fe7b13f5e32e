package io.cleave.lab.interop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/** MirrorMaker 2 in dedicated mode, set up as docs/operating/migrating.md says. */
final class MirrorApplication implements Application {
    private static final String GROUP = "billing";
    private static final int FIRST_KEYS = 1000;
    private static final int KEYS_PER_STEP = 20;
    private static final Map<String, Map<String, String>> TOPICS = Map.of(
            "orders",
            Map.of(
                    "retention.ms", "2592000000",
                    "retention.bytes", "1073741824",
                    "segment.bytes", "104857600",
                    "segment.ms", "3600000",
                    "max.message.bytes", "500000",
                    "compression.type", "zstd"),
            "customers",
            Map.of(
                    "cleanup.policy", "compact",
                    "delete.retention.ms", "7200000",
                    "min.compaction.lag.ms", "1000",
                    "min.cleanable.dirty.ratio", "0.1"));
    private static final String SETTINGS = """
            clusters = %1$s, %1$s-copy
            %1$s.bootstrap.servers = %2$s
            %1$s-copy.bootstrap.servers = %3$s
            %1$s->%1$s-copy.enabled = true
            %1$s->%1$s-copy.topics = %1$s_.*
            replication.policy.class = org.apache.kafka.connect.mirror.IdentityReplicationPolicy
            sync.group.offsets.enabled = true
            """;

    private final Path folder;
    private final String name;
    private final Site source;
    private final Site target;
    private final Map<String, String> orders = new TreeMap<>();
    private final Map<String, String> customers = new TreeMap<>();
    private Service service;

    /** How many copies of orders were too many when it was last stopped, or -1. */
    private int repeatsAtStop = -1;

    MirrorApplication(Path folder, String name, Site source, Site target) throws Exception {
        this.folder = folder;
        this.name = name;
        this.source = source;
        this.target = target;
        for (Map.Entry<String, Map<String, String>> topic : TOPICS.entrySet()) {
            source.create(topic(topic.getKey()), topic.getValue());
        }
        // MirrorMaker looks for new groups only every ten minutes.
        commit(0);
        start();
    }

    @Override
    public void feed(int step) {
        for (int i = 0; i < (step == 0 ? FIRST_KEYS : KEYS_PER_STEP); i++) {
            source.send(topic("orders"), step + "/" + i, "order");
            orders.put(step + "/" + i, "order");
            source.send(topic("customers"), "customer-" + i, "version " + step);
            customers.put("customer-" + i, "version " + step);
        }
        String leaver = "customer-" + (FIRST_KEYS - 1 - step);
        source.send(topic("customers"), leaver, null);
        customers.remove(leaver);
    }

    @Override
    public void check() throws Exception {
        source.awaitAnswers();
        List<ConsumerRecord<String, String>> all = firstPartition(source);
        int unread = 3;
        commit(all.size() - unread);
        Service.await(name + " has copied the records").untilAsserted(() -> {
            assertThat(target.table(topic("orders"))).isEqualTo(orders);
            assertThat(target.table(topic("customers"))).isEqualTo(customers);
        });
        if (repeatsAtStop >= 0) {
            assertThat(repeats()).as("records that were copied twice").isEqualTo(repeatsAtStop);
        }
        for (Map.Entry<String, Map<String, String>> topic : TOPICS.entrySet()) {
            Config original = settings(source, topic.getKey());
            Service.await(name + " has copied the settings").untilAsserted(() -> {
                Config copied = settings(target, topic.getKey());
                for (String key : topic.getValue().keySet()) {
                    assertThat(copied.get(key).value())
                            .as(key)
                            .isEqualTo(original.get(key).value());
                }
            });
        }
        // It knows how offsets correspond only at every hundredth record, and rounds down.
        Service.await(name + " has moved the group").untilAsserted(() -> {
            long moved = target.admin
                    .listConsumerGroupOffsets(GROUP + name)
                    .partitionsToOffsetAndMetadata()
                    .get()
                    .values()
                    .iterator()
                    .next()
                    .offset();
            assertThat(firstPartition(target).stream()
                            .filter(record -> record.offset() >= moved)
                            .map(ConsumerRecord::key)
                            .distinct())
                    .containsAll(all.stream()
                            .skip(all.size() - unread)
                            .map(ConsumerRecord::key)
                            .toList())
                    .hasSizeLessThanOrEqualTo(unread + 200);
        });
    }

    @Override
    public void stopAndWipe() throws Exception {
        service.stop();
        // It copies changes of settings when it starts, and every ten minutes.
        var lengthening = new AlterConfigOp(new ConfigEntry("retention.ms", "5184000000"), AlterConfigOp.OpType.SET);
        source.admin
                .incrementalAlterConfigs(Map.of(resource("orders"), List.of(lengthening)))
                .all()
                .get();
        repeatsAtStop = repeats();
    }

    @Override
    public void start() throws IOException {
        Path settings = Files.writeString(
                folder.resolve(name + ".properties"), SETTINGS.formatted(name, source.servers, target.servers));
        service = Service.java(
                folder.resolve(name + ".log"),
                "connect",
                "org.apache.kafka.connect.mirror.MirrorMaker",
                settings.toString());
    }

    @Override
    public void close() {
        service.kill();
    }

    private Config settings(Site site, String topic) throws Exception {
        return site.admin
                .describeConfigs(List.of(resource(topic)))
                .all()
                .get()
                .values()
                .iterator()
                .next();
    }

    private ConfigResource resource(String topic) {
        return new ConfigResource(ConfigResource.Type.TOPIC, topic(topic));
    }

    private int repeats() {
        return target.records(topic("orders")).size() - orders.size();
    }

    private void commit(long offset) throws Exception {
        source.admin
                .alterConsumerGroupOffsets(
                        GROUP + name, Map.of(new TopicPartition(topic("orders"), 0), new OffsetAndMetadata(offset)))
                .all()
                .get();
    }

    private List<ConsumerRecord<String, String>> firstPartition(Site site) {
        return site.records(topic("orders")).stream()
                .filter(record -> record.partition() == 0)
                .toList();
    }

    private String topic(String suffix) {
        return name + "_" + suffix;
    }
}
