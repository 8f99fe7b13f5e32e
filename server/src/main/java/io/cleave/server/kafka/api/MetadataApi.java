package io.cleave.server.kafka.api;

import io.cleave.client.wire.Tags;
import io.cleave.core.ring.Route;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicAction;
import io.cleave.server.kafka.wire.Request;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBrokerCollection;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Shows the ring to a stock client as brokers and leaders, and to a ring-aware one as it is. */
public final class MetadataApi {
    /** One silent owner mustn't keep a client from learning about the other topics. */
    private static final Duration PATIENCE = Duration.ofMillis(300);

    private static final Duration LISTING_PATIENCE = Duration.ofSeconds(1);

    private final NodeInfo self;
    private final Supplier<Table> tables;

    /** A ring-aware client asks only when it suspects a change. If there is none to tell, this node may be behind too. */
    private final Runnable refreshTable;

    private final TopicDirectory directory;
    private final RingUpdates ringUpdates;
    private final RingWaits ringWaits;

    public MetadataApi(
            NodeInfo self,
            Supplier<Table> tables,
            Runnable refreshTable,
            TopicDirectory directory,
            RingUpdates ringUpdates,
            RingWaits ringWaits) {
        this.self = self;
        this.tables = tables;
        this.refreshTable = refreshTable;
        this.directory = directory;
        this.ringUpdates = ringUpdates;
        this.ringWaits = ringWaits;
    }

    public void handle(Request request, Executor thread) {
        MetadataRequestData asked = request.parse(new MetadataRequestData());
        if (asked.topics() == null || (request.version() == 0 && asked.topics().isEmpty())) {
            directory
                    .list(LISTING_PATIENCE)
                    .thenAccept(topics -> request.on(thread, () -> answer(request, topics, topic -> Errors.NONE)));
            return;
        }
        if (asked.topics().isEmpty() && request.ringVersion().isPresent()) {
            handleRingQuestion(request, asked, thread);
            return;
        }
        Set<String> topics = new LinkedHashSet<>();
        asked.topics().forEach(topic -> topics.add(Objects.requireNonNullElse(topic.name(), "")));
        TopicAction action = asked.allowAutoTopicCreation() ? TopicAction.CREATE : TopicAction.CHECK;
        directory
                .manage(
                        action,
                        Topic.NO_MARK,
                        topics.stream().filter(TopicNames::isLegal).toList(),
                        PATIENCE)
                .thenAccept(outcomes -> request.on(
                        thread, () -> answer(request, topics, topic -> errorOf(action, outcomes.get(topic)))));
    }

    private static Errors errorOf(TopicAction action, @Nullable Outcome outcome) {
        if (outcome == null || outcome == Outcome.NAME_COLLIDES) {
            return Errors.INVALID_TOPIC_EXCEPTION;
        }
        return switch (outcome) {
            case OK, ALREADY_EXISTS -> Errors.NONE;
            case NO_SUCH_TOPIC -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
            // An append creates its topic anyway, so a client that would have it created needs only the route.
            default -> action == TopicAction.CREATE ? Errors.NONE : Errors.LEADER_NOT_AVAILABLE;
        };
    }

    private void handleRingQuestion(Request request, MetadataRequestData asked, Executor thread) {
        if (asked.unknownTaggedFields().stream().anyMatch(field -> field.tag() == Tags.AWAIT_RING)) {
            ringWaits.newerThan(request.ring()).thenRun(() -> request.on(thread, () -> answerWithRing(request)));
        } else if (!answerWithRing(request)) {
            refreshTable.run();
        }
    }

    /**
     * Says whether there was news. When a node falls silent every client asks this, so the answer lists no brokers. A
     * ring has its own addresses.
     */
    private boolean answerWithRing(Request request) {
        MetadataResponseData response = responseFrom(tables.get());
        boolean told = ringUpdates.attachIfNews(request, response);
        request.answer(response);
        return told;
    }

    private static MetadataResponseData responseFrom(Table table) {
        return new MetadataResponseData().setClusterId(table.clusterId().isEmpty() ? null : table.clusterId());
    }

    private void answer(Request request, Set<String> topics, Function<String, Errors> errors) {
        Table table = tables.get();
        MetadataResponseData response =
                responseFrom(table).setControllerId(controllerId(table)).setBrokers(brokers(table));
        for (String topic : topics) {
            Errors error = errors.apply(topic);
            MetadataResponseTopic described =
                    Unkeyed.described(response.topics().size()).setName(topic).setErrorCode(error.code());
            if (error == Errors.NONE && !topic.equals(TopicDirectory.AND_MORE)) {
                described.partitions().add(onlyPartition(table, topic));
            }
            response.topics().add(described);
        }
        if (request.ringVersion().isPresent() && !ringUpdates.attach(request, response)) {
            refreshTable.run();
        }
        request.answer(response);
    }

    private MetadataResponseBrokerCollection brokers(Table table) {
        var brokers = new MetadataResponseBrokerCollection(table.members().size() + 2);
        brokers.add(describe(self));
        for (Member member : table.members()) {
            if (member.live() && member.id() != self.id()) {
                brokers.add(describe(member.info()));
            }
        }
        return brokers;
    }

    /** While there is no controller this node stands in, so that topics can still be created. */
    private int controllerId(Table table) {
        Incarnation controller = Controller.seatIn(table).map(Partition::owner).orElse(Incarnation.NONE);
        return table.isLive(controller) ? controller.node() : self.id();
    }

    private static MetadataResponseBroker describe(NodeInfo node) {
        return new MetadataResponseBroker()
                .setNodeId(node.id())
                .setHost(node.kafka().host())
                .setPort(node.kafka().port());
    }

    private static MetadataResponsePartition onlyPartition(Table table, String topic) {
        Route route = table.routeOf(TopicNames.hash(topic));
        Member owner = table.member(route.node());
        MetadataResponsePartition partition = new MetadataResponsePartition().setLeaderEpoch((int) route.epoch());
        if (owner == null || !owner.live()) {
            return partition.setLeaderId(-1).setErrorCode(Errors.LEADER_NOT_AVAILABLE.code());
        }
        List<Integer> replicas = List.of(owner.id());
        return partition.setLeaderId(owner.id()).setReplicaNodes(replicas).setIsrNodes(replicas);
    }
}
