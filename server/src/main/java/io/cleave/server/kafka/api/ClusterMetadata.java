package io.cleave.server.kafka.api;

import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.Route;
import io.cleave.core.ring.TopicId;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.core.topic.TopicInfo;
import io.cleave.server.kafka.common.ReplicaSet;
import io.cleave.server.kafka.common.TopicIds;
import io.cleave.server.kafka.common.Unkeyed;
import io.cleave.server.kafka.topic.Controller;
import io.cleave.server.kafka.wire.ShownLeaders;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBrokerCollection;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One version of the table, in the terms of Kafka's Metadata response: brokers, a controller and topics' leaders. */
public final class ClusterMetadata {
    private final NodeInfo self;
    private final Table table;
    private final Optional<NodeInfo> home;
    private final List<HashRange> withheld;
    private final int wholeCopies;

    /** Shared by all the one-partition topics of a route, which saves most of a long list's memory. */
    private final Map<Route, List<MetadataResponsePartition>> partitions = new HashMap<>();

    private final Map<Integer, ReplicaSet> replicaSets = new HashMap<>();

    public ClusterMetadata(NodeInfo self, Table table) {
        this(self, table, ShownLeaders.OWNERS, ReplicaSet.COPIES);
    }

    /** @param wholeCopies of the cluster's worst record, which any partition may have, since its records lie in many logs */
    ClusterMetadata(NodeInfo self, Table table, ShownLeaders leaders, int wholeCopies) {
        this.wholeCopies = wholeCopies;
        home = leaders.home();
        withheld = leaders.withheld();
        this.self = self;
        this.table = table;
    }

    /** A response without brokers or topics. */
    static MetadataResponseData bare(Table table) {
        return new MetadataResponseData().setClusterId(table.clusterId().isEmpty() ? null : table.clusterId());
    }

    /**
     * What to say of one topic.
     *
     * @param name null if it was asked for by an id that no topic has
     * @param id without an error it is zero only for a topic whose owner is away, and which may have yet to be created
     */
    record Entry(@Nullable String name, Uuid id, int partitions, Errors error) {
        static Entry of(TopicInfo topic) {
            return new Entry(
                    topic.name(),
                    topic.life() == TopicId.ANY_LIFE ? Uuid.ZERO_UUID : TopicIds.toUuid(topic.id()),
                    topic.partitions(),
                    Errors.NONE);
        }

        static Entry refused(PartitionRef asked, Errors error) {
            return new Entry(asked.life() == TopicId.ANY_LIFE ? asked.topic() : null, TopicIds.uuidOf(asked), 0, error);
        }
    }

    public MetadataResponseData withoutTopics() {
        return describe(List.of());
    }

    MetadataResponseData describe(List<Entry> topics) {
        MetadataResponseData response =
                bare(table).setControllerId(controllerId()).setBrokers(brokers());
        for (Entry topic : topics) {
            MetadataResponseTopic described = Unkeyed.described(
                            response.topics().size())
                    .setName(topic.name())
                    .setTopicId(topic.id())
                    .setErrorCode(topic.error().code());
            if (topic.error() == Errors.NONE
                    && topic.name() != null
                    && topic.id().equals(Uuid.ZERO_UUID)) {
                described.setPartitions(List.of(outOfReach(table.routeOf(TopicNames.hash(topic.name())))));
            } else if (topic.error() == Errors.NONE) {
                described.setPartitions(partitionsOf(topic.id().getMostSignificantBits(), topic.partitions()));
            }
            response.topics().add(described);
        }
        return response;
    }

    /**
     * Lists every evicted node at this node's address. Sarama goes on dialling its group's last coordinator until that refuses
     * it, which a dead node never does. But it follows a broker to a new address, and here it is refused and looks again.
     */
    void standInForEvictedNodes(MetadataResponseData response) {
        for (Member member : table.members()) {
            if (!isListed(member) && member.id() != self.id()) {
                response.brokers().add(broker(self).setNodeId(member.id()));
            }
        }
    }

    private List<MetadataResponsePartition> partitionsOf(long nameHash, int count) {
        if (count == 1) {
            return partitions.computeIfAbsent(table.routeOf(nameHash), route -> List.of(partitionOn(route)));
        }
        return IntStream.range(0, count)
                .mapToObj(index -> partitionOn(table.routeOf(TopicNames.hashOfPartition(nameHash, index)))
                        .setPartitionIndex(index))
                .toList();
    }

    private MetadataResponseBrokerCollection brokers() {
        var brokers = new MetadataResponseBrokerCollection(table.members().size() + 2);
        brokers.add(broker(self));
        for (Member member : table.members()) {
            if (isListed(member) && member.id() != self.id()) {
                brokers.add(broker(member.info()));
            }
        }
        return brokers;
    }

    /** A home may have been evicted since it was chosen. */
    private boolean isListed(Member member) {
        return member.live() || home.filter(node -> node.id() == member.id()).isPresent();
    }

    /** While there is no controller this node stands in, so that topics can still be created. */
    private int controllerId() {
        Incarnation controller = Controller.seatIn(table).map(Partition::owner).orElse(Incarnation.NONE);
        return table.isLive(controller) ? controller.node() : self.id();
    }

    private static MetadataResponseBroker broker(NodeInfo node) {
        return new MetadataResponseBroker()
                .setNodeId(node.id())
                .setHost(node.kafka().host())
                .setPort(node.kafka().port())
                .setRack(ReplicaSet.rackOf(node));
    }

    private MetadataResponsePartition partitionOn(Route route) {
        MetadataResponsePartition partition = atOwner(route);
        // Without an epoch, a move is no news.
        home.ifPresent(node -> partition
                .setErrorCode(Errors.NONE.code())
                .setLeaderId(node.id())
                .setLeaderEpoch(-1)
                .setIsrNodes(ledBy(node.id(), partition.isrNodes(), partition.replicaNodes()))
                .setReplicaNodes(ledBy(node.id(), partition.replicaNodes(), partition.replicaNodes())));
        return partition;
    }

    /** Puts the node first. If it is no replica it takes the owner's place, so that tools count the copies rightly. */
    private static List<Integer> ledBy(int node, List<Integer> some, List<Integer> replicas) {
        return Stream.concat(Stream.of(node), some.stream().skip(replicas.contains(node) ? 0 : 1))
                .distinct()
                .limit(Math.max(1, some.size()))
                .toList();
    }

    private MetadataResponsePartition atOwner(Route route) {
        Member owner = table.member(route.node());
        if (owner == null || !owner.live() || isWithheld(route)) {
            return leaderless((int) route.epoch());
        }
        ReplicaSet replicas = replicaSets.computeIfAbsent(owner.id(), absent -> ReplicaSet.ledBy(owner, table));
        return new MetadataResponsePartition()
                .setLeaderEpoch((int) route.epoch())
                .setLeaderId(owner.id())
                .setReplicaNodes(replicas.all())
                .setIsrNodes(replicas.live()
                        .subList(0, Math.min(wholeCopies, replicas.live().size())))
                .setOfflineReplicas(replicas.offline());
    }

    private boolean isWithheld(Route route) {
        return !withheld.isEmpty() && withheld.stream().anyMatch(route.range()::overlaps);
    }

    /** Without a leader its clients go on asking, and so learn its id or have it created. A gateway knows it by its replica. */
    private static MetadataResponsePartition outOfReach(Route route) {
        return leaderless((int) route.epoch())
                .setReplicaNodes(List.of(route.node()))
                .setOfflineReplicas(List.of(route.node()));
    }

    private static MetadataResponsePartition leaderless(int epoch) {
        return new MetadataResponsePartition()
                .setLeaderEpoch(epoch)
                .setLeaderId(-1)
                .setErrorCode(Errors.LEADER_NOT_AVAILABLE.code());
    }
}
