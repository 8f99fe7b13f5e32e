package io.cleave.lab.workload;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.cleave.core.ring.TopicNames;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The workload format's keys and defaults. */
final class WorkloadParser {
    private WorkloadParser() {}

    /** @param file paths are relative to it */
    static Workload parse(String yaml, Path file) {
        YAMLMapper mapper = YAMLMapper.builder()
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .build();
        try {
            return Section.read("", mapper.readTree(yaml), in -> workload(in, file));
        } catch (JsonProcessingException e) {
            throw new WorkloadException("the workload isn't valid YAML: " + e.getOriginalMessage());
        }
    }

    private static Workload workload(Section in, Path file) {
        String name = in.text("name", "unnamed");
        long seed = in.whole("seed", 1);
        Workload.Cluster cluster = in.section("cluster", section -> cluster(section, file));
        Workload.Topics topics = in.section("topics", section -> topics(section, cluster));
        return new Workload(
                name,
                seed,
                cluster,
                topics,
                in.section("traffic", section -> traffic(section, topics.hot().size())),
                in.list("events", event -> EventParser.event(event, topics.hot().size(), cluster.zones())),
                in.section("expect", WorkloadParser::limits),
                in.section("expect_at_least", WorkloadParser::limits));
    }

    private static Workload.Cluster cluster(Section in, Path file) {
        int nodes = in.count("nodes", 3, 9);
        boolean allAreMembers = in.text("store_members", "").equals("all");
        in.check(!allAreMembers || nodes == 3 || nodes == 5, "nodes", "3 or 5, since all are store members");
        int machines = in.count("machines", 1, 3);
        int zones = in.count("zones", 0, 0);
        in.check(zones <= Math.min(nodes, machines), "zones", "no more than there are machines");
        Duration zoneDelay = in.duration("zone_delay", Duration.ZERO);
        in.check(zoneDelay.isZero() || zones > 1, "zone_delay", "0s, unless there are several zones");
        return new Workload.Cluster(
                nodes,
                machines,
                zones,
                zoneDelay,
                allAreMembers ? Workload.Cluster.ALL : in.count("store_members", 1, 3),
                in.text("coordinators", "").equals("all") ? Workload.Cluster.ALL : in.count("coordinators", 1, 2),
                in.count("partitions", 1, 64),
                in.duration("lease", Duration.ofSeconds(5)),
                in.duration("gossip_delay", Duration.ZERO),
                in.count("cores_per_node", 0, 0),
                in.count("auto_split_above", 0, 0),
                in.has("stolen_cores")
                        ? StolenCores.read(file.resolveSibling(in.text("stolen_cores")))
                        : StolenCores.NONE);
    }

    private static Workload.Topics topics(Section in, Workload.Cluster cluster) {
        int count = in.count("count", 1, 10_000);
        String name = in.text("name", "topic-{n}");
        in.check(name.contains("{n}") || name.contains("{hex}"), "name", "a pattern with {n} or {hex} in it");
        in.check(TopicNames.isLegal(name), "name", "legal: " + TopicNames.RULE);
        int history = in.count("history", 0, 1);
        List<Workload.Hot> hot = in.list(
                "hot",
                one -> new Workload.Hot(
                        one.count("topics", 1, 0),
                        one.share("share"),
                        one.count("history", 0, history),
                        one.section("sizes", WorkloadParser::sizes),
                        one.count("readers", 0, 0),
                        one.share("focus", 1)));
        in.check(hot.size() <= cluster.partitions(), "hot", "no longer than cluster.partitions");
        in.check(hot.stream().mapToLong(Workload.Hot::topics).sum() <= count, "hot", "within topics.count, " + count);
        in.check(hot.stream().mapToDouble(Workload.Hot::share).sum() <= 1 + 1e-9, "hot", "within a total share of 1");
        int compacted = in.count("compacted", 0, 0);
        in.check(compacted <= count, "compacted", "within topics.count, " + count);
        return new Workload.Topics(count, name, history, hot, compacted, in.duration("reclaim_after", Duration.ZERO));
    }

    private static Workload.Traffic traffic(Section in, int hotPartitions) {
        List<Workload.Size> sizes = in.section("sizes", WorkloadParser::sizes);
        String client = in.text("client", "cleave");
        in.check(
                List.of("cleave", "kafka", "gateway", "carrier", "gateway_carrier")
                        .contains(client),
                "client",
                "cleave, kafka, gateway, carrier or gateway_carrier");
        String groupClient = in.text("group_client", client.startsWith("gateway") ? "gateway" : "kafka");
        in.check(List.of("kafka", "gateway").contains(groupClient), "group_client", "kafka or gateway");
        Duration transactionEvery = in.duration("transaction_every", Duration.ofSeconds(1));
        in.check(transactionEvery.toMillis() > 0, "transaction_every", "at least 1ms");
        return new Workload.Traffic(
                in.number("rate", 10_000),
                in.duration("warmup", Duration.ofSeconds(10)),
                in.duration("duration", Duration.ofSeconds(60)),
                in.count("producers", 1, 16),
                Workload.Client.valueOf(client.toUpperCase(Locale.ROOT)),
                in.section("client_settings", WorkloadParser::settings),
                in.count("writers_per_topic", 1, 1),
                in.number("zipf", 1),
                in.duration("reshuffle_every", Duration.ZERO),
                sizes.isEmpty() ? List.of(new Workload.Size(200, 1)) : sizes,
                in.number("new_topics_per_s", 0),
                in.number("deleted_topics_per_s", 0),
                in.list("bursts", one -> burst(one, hotPartitions)),
                in.count("tailed_topics", 0, 100),
                in.count("group_members", 0, 0),
                Workload.Client.valueOf(groupClient.toUpperCase(Locale.ROOT)),
                in.count("small_groups", 0, 0),
                in.number("replayed_topics_per_s", 0),
                in.section("backlog", WorkloadParser::backlog),
                in.count("transactional_producers", 0, 0),
                transactionEvery);
    }

    private static Workload.Backlog backlog(Section in) {
        return new Workload.Backlog(
                in.count("megabytes", 0, 0),
                in.count("topics", 1, 100),
                in.count("members", 1, 2),
                in.duration("at", Duration.ZERO),
                in.duration("for", Duration.ofSeconds(30)));
    }

    private static Workload.Burst burst(Section in, int hotPartitions) {
        int confinedTo = Workload.Burst.EVERYWHERE;
        if (in.has("partition")) {
            List<String> names =
                    IntStream.range(0, hotPartitions).mapToObj(i -> "hot" + i).toList();
            confinedTo = names.indexOf(in.text("partition"));
            in.check(confinedTo >= 0, "partition", "one of the hot partitions, " + names);
        }
        return new Workload.Burst(
                in.duration("at"),
                in.duration("for"),
                in.number("times"),
                confinedTo,
                in.duration("ramp", Duration.ZERO));
    }

    private static List<Workload.Size> sizes(Section in) {
        double total = in.keys().stream().mapToDouble(in::number).sum();
        List<Workload.Size> sizes = new ArrayList<>();
        for (String bytes : in.keys()) {
            in.check(
                    bytes.matches("\\d{1,9}") && total > 0,
                    bytes,
                    "a number of bytes with its share, such as 200: 1.0");
            sizes.add(new Workload.Size(Integer.parseInt(bytes), in.number(bytes) / total));
        }
        return List.copyOf(sizes);
    }

    private static Map<String, String> settings(Section in) {
        return in.keys().stream().collect(Collectors.toUnmodifiableMap(key -> key, in::text));
    }

    private static Map<String, Double> limits(Section in) {
        Map<String, Double> limits = new LinkedHashMap<>();
        in.keys().forEach(figure -> limits.put(figure, in.number(figure)));
        return Collections.unmodifiableMap(limits);
    }
}
