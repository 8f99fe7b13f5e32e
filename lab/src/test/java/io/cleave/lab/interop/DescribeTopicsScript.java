package io.cleave.lab.interop;

import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.lab.kafka.RawClient;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData.DescribableLogDirTopic;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Every field of the requests that describe the cluster, a topic, its settings and its offsets. */
final class DescribeTopicsScript implements Script.Repeated {
    private static final String TOPIC = "described";

    private final long now = System.currentTimeMillis();

    @Override
    public void prepare(Session session) throws Exception {
        session.create(new NewTopic(session.name(TOPIC), Optional.of(2), Optional.empty())
                .configs(Map.of("retention.ms", "3600000")));
        for (int time : List.of(0, 20, 10)) {
            session.write(session.name(TOPIC), 0, now + time, "value");
        }
    }

    @Override
    public void ask(Session session) throws Exception {
        try (TopicWire wire = TopicWire.connect(session.servers, session.name(TOPIC))) {
            metadata(session, wire);
            cluster(session, wire);
            settings(session, wire);
            offsets(session, wire);
        }
    }

    @Override
    public List<Difference> differences() {
        return List.of(
                Difference.of("Metadata*.leaderEpoch", Fields.NOT_GIVEN).only(Via.GATEWAY),
                Difference.of("ListOffsets*.leaderEpoch", Fields.NOT_GIVEN),
                Difference.of("ListOffsets under a future leader epoch", "[NONE at 3]"),
                Difference.of("ListOffsets of a partition twice", "[NONE at 3, NONE at 0]"),
                Difference.of("* with permissions, *AuthorizedOperations", Integer.MIN_VALUE),
                Difference.of("CreateTopics, *.replicationFactor", 3),
                Difference.of("*.documentation", Fields.NOT_GIVEN),
                Difference.of("DescribeConfigs of max.message.bytes, *.value", 1_049_600),
                Difference.of("DescribeConfigs of min.insync.replicas, *.value", 2),
                Difference.of("DescribeConfigs of retention.ms, *.synonyms[1].name", "log.retention.ms"),
                Difference.of("DescribeConfigs of retention.ms, *.synonyms[1].value", 604_800_000),
                Difference.of("DescribeConfigs of retention.ms, *.synonyms[1].source", 5),
                Difference.of(
                        "DescribeConfigs of all",
                        Stream.concat(
                                        TopicSetting.allAt(FormatLevel.FIRST).stream(),
                                        Stream.of(TopicSetting.MESSAGE_TIMESTAMP_AFTER_MAX_MS))
                                .map(TopicSetting::key)
                                .sorted()
                                .toList()),
                Difference.of("DescribeConfigs of a missing broker", Errors.NONE),
                Difference.of("DescribeConfigs of a group, *.errorCode", Errors.INVALID_REQUEST.code()));
    }

    private static void metadata(Session session, TopicWire wire) throws Exception {
        for (int version : List.of(4, 8, 13)) {
            describe(session, "Metadata " + version, wire, version, request -> {});
        }
        describe(
                session,
                "Metadata with permissions",
                wire,
                10,
                request ->
                        request.setIncludeTopicAuthorizedOperations(true).setIncludeClusterAuthorizedOperations(true));
        describe(
                session,
                "Metadata by id",
                wire,
                13,
                request -> request.topics().get(0).setName(null).setTopicId(wire.id()));
        describe(
                session,
                "Metadata by an unknown id",
                wire,
                13,
                request -> request.topics().get(0).setName(null).setTopicId(new Uuid(42, 42)));
        describe(
                session,
                "Metadata of a missing topic",
                wire,
                13,
                request -> request.topics().get(0).setName(session.name("missing")));
        describe(
                session,
                "Metadata of an illegal name",
                wire,
                13,
                request -> request.topics().get(0).setName("a b"));
        describe(
                session,
                "Metadata of a name twice",
                wire,
                13,
                request -> request.setTopics(
                        List.of(request.topics().get(0), request.topics().get(0))));
        describe(session, "Metadata of no topic", wire, 13, request -> request.setTopics(List.of()));
    }

    /** Kafka has one broker, so only Cleave's first is compared. */
    private static void describe(
            Session session, String question, TopicWire wire, int version, Consumer<MetadataRequestData> change)
            throws Exception {
        MetadataRequestData request = TopicWire.metadataRequest(wire.topic());
        change.accept(request);
        var response = wire.client().call(request, new MetadataResponseData(), version);
        response.brokers().stream().skip(1).toList().forEach(response.brokers()::remove);
        response.topics()
                .forEach(topic ->
                        topic.partitions().sort(Comparator.comparingInt(MetadataResponsePartition::partitionIndex)));
        session.askFields(question, response, version);
    }

    private static void cluster(Session session, TopicWire wire) throws Exception {
        RawClient client = wire.client();
        for (boolean permissions : List.of(false, true)) {
            var request = new DescribeClusterRequestData().setIncludeClusterAuthorizedOperations(permissions);
            var response = client.call(request, new DescribeClusterResponseData(), 2);
            response.brokers().stream().skip(1).toList().forEach(response.brokers()::remove);
            session.askFields(permissions ? "DescribeCluster with permissions" : "DescribeCluster", response, 2);
        }
        var controllers = new DescribeClusterRequestData().setEndpointType((byte) 2);
        session.askFields(
                "DescribeCluster for controllers", client.call(controllers, new DescribeClusterResponseData(), 2), 2);

        var folders = new DescribeLogDirsRequestData();
        folders.topics().add(new DescribableLogDirTopic().setTopic(wire.topic()).setPartitions(List.of(0)));
        var described = client.call(folders, new DescribeLogDirsResponseData(), 4);
        described.results().removeIf(folder -> folder.topics().isEmpty());
        session.askFields("DescribeLogDirs", described, 4);

        wire.newProducerId();
        var producer = new InitProducerIdRequestData().setTransactionalId(null).setTransactionTimeoutMs(60_000);
        session.askFields("InitProducerId", client.call(producer, new InitProducerIdResponseData(), 4), 4);

        var create = new CreateTopicsRequestData().setTimeoutMs(30_000);
        create.topics()
                .add(new CreatableTopic()
                        .setName(session.name("new-" + session.stage()))
                        .setNumPartitions(-1)
                        .setReplicationFactor((short) -1));
        var created = client.call(create, new CreateTopicsResponseData(), 7);
        created.topics()
                .forEach(topic ->
                        topic.configs().removeIf(setting -> !setting.name().equals("cleanup.policy")));
        session.askFields("CreateTopics", created, 7);
    }

    private static void settings(Session session, TopicWire wire) throws Exception {
        var topic = ConfigResource.Type.TOPIC;
        var known =
                configs(wire, topic, wire.topic(), null, false).results().get(0).configs();
        for (TopicSetting setting : TopicSetting.allAt(FormatLevel.FIRST)) {
            String key = setting.key();
            session.askFields("DescribeConfigs of " + key, configs(wire, topic, wire.topic(), List.of(key), true), 4);
        }
        session.ask(
                "DescribeConfigs of all",
                () -> known.stream()
                        .map(DescribeConfigsResourceResult::name)
                        .sorted()
                        .toList());
        session.askFields(
                "DescribeConfigs without synonyms",
                configs(wire, topic, wire.topic(), List.of("retention.ms"), false),
                4);
        session.askFields(
                "DescribeConfigs of an unknown key", configs(wire, topic, wire.topic(), List.of("odd"), true), 4);
        session.askFields(
                "DescribeConfigs of a missing topic", configs(wire, topic, session.name("missing"), null, true), 4);
        session.askFields("DescribeConfigs of an illegal name", configs(wire, topic, "a b", null, true), 4);
        var broker = ConfigResource.Type.BROKER;
        session.ask(
                "DescribeConfigs of a missing broker",
                () -> Errors.forCode(configs(wire, broker, "4242", List.of("num.partitions"), true)
                        .results()
                        .get(0)
                        .errorCode()));
        session.askFields(
                "DescribeConfigs of a group", configs(wire, ConfigResource.Type.GROUP, "any", List.of("odd"), true), 4);
    }

    private static DescribeConfigsResponseData configs(
            TopicWire wire, ConfigResource.Type type, String name, @Nullable List<String> keys, boolean inFull)
            throws Exception {
        var resource = new DescribeConfigsResource()
                .setResourceType(type.id())
                .setResourceName(name)
                .setConfigurationKeys(keys);
        var request = new DescribeConfigsRequestData()
                .setResources(List.of(resource))
                .setIncludeSynonyms(inFull)
                .setIncludeDocumentation(inFull);
        return wire.client().call(request, new DescribeConfigsResponseData(), 4);
    }

    private void offsets(Session session, TopicWire wire) throws Exception {
        for (long special = -1; special >= -6; special--) {
            list(session, "ListOffsets for " + special, wire, wire.offsetRequest(special));
        }
        list(session, "ListOffsets for a time", wire, wire.offsetRequest(now + 5));
        list(session, "ListOffsets for a later time", wire, wire.offsetRequest(now + 21));
        list(
                session,
                "ListOffsets of what is committed",
                wire,
                wire.offsetRequest(-1).setIsolationLevel((byte) 1));
        var twice = wire.offsetRequest(-1);
        twice.topics()
                .get(0)
                .setPartitions(List.of(
                        new ListOffsetsPartition().setTimestamp(-1), new ListOffsetsPartition().setTimestamp(-2)));
        summarize(session, "ListOffsets of a partition twice", wire, twice);
        var missing = wire.offsetRequest(-1);
        missing.topics().get(0).partitions().get(0).setPartitionIndex(5000);
        list(session, "ListOffsets of a missing partition", wire, missing);
        var future = wire.offsetRequest(-1);
        future.topics().get(0).partitions().get(0).setCurrentLeaderEpoch(1_000_000);
        summarize(session, "ListOffsets under a future leader epoch", wire, future);
    }

    private static void summarize(Session session, String question, TopicWire wire, ListOffsetsRequestData request)
            throws Exception {
        var listed = wire.client()
                .call(request, new ListOffsetsResponseData(), 10)
                .topics()
                .get(0)
                .partitions();
        session.ask(
                question,
                () -> listed.stream()
                        .map(each -> Errors.forCode(each.errorCode()) + " at " + each.offset())
                        .toList());
    }

    private static void list(Session session, String question, TopicWire wire, ListOffsetsRequestData request)
            throws Exception {
        session.askFields(question, wire.client().call(request, new ListOffsetsResponseData(), 10), 10);
    }
}
