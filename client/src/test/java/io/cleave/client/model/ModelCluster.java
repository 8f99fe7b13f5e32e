package io.cleave.client.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.RangeTags;
import io.cleave.common.RelayTags;
import io.cleave.common.Tags;
import io.cleave.core.Clock;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.RingUpdate;
import io.cleave.core.ring.Route;
import io.cleave.core.ring.TopicNames;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.Records;

/**
 * Nodes that share their topics and answer at once, each only for what the true ring gives it. It is also the clock.
 */
public final class ModelCluster implements Clock {
    public static final int NODES = 3;
    private static final int PARTITIONS = 4;

    private final Map<String, ModelTopic> topics = new HashMap<>();
    private final Map<Integer, Map<String, Long>> sessions = new HashMap<>();
    private final Set<String> rejected = new HashSet<>();
    private final Set<String> carriers = new HashSet<>();
    private boolean full;
    private Ring ring = Ring.UNKNOWN.apply(new RingUpdate(
            0,
            1,
            IntStream.range(0, PARTITIONS)
                    .mapToObj(i -> new Route(HashRange.evenShare(i, PARTITIONS), 0, 1))
                    .toList(),
            List.of()));
    private int sessionIds;
    private long nanos;
    private boolean recommendsRelays;
    private List<HashRange> hot = List.of();

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return nanos / 1_000_000;
    }

    public void pass(Duration time) {
        nanos += time.toNanos();
    }

    public Ring ring() {
        return ring;
    }

    public ModelTopic topic(String name) {
        return topics.computeIfAbsent(name, absent -> new ModelTopic());
    }

    public void delete(String name) {
        topics.remove(name);
    }

    /** From now on no node has memory for any topic. */
    public void fill() {
        full = true;
    }

    public void makeCarrier(String name) {
        carriers.add(name);
    }

    boolean hasCarriers() {
        return !carriers.isEmpty();
    }

    public void reject(String name) {
        rejected.add(name);
    }

    /** From now on each owner names the other nodes. */
    public void recommendRelays() {
        recommendsRelays = true;
    }

    /** From now on each owner says that this topic's partition has most of its load. */
    public void nameAsHot(String topic) {
        hot = List.of(ring.routeOf(TopicNames.hash(topic)).range());
    }

    boolean recommendsRelays() {
        return recommendsRelays;
    }

    public void forgetSessions() {
        sessions.clear();
    }

    /** Gives the partition that holds {@code topic} to {@code node}. */
    public void move(String topic, int node) {
        long version = ring.version() + 1;
        Route route = new Route(ring.routeOf(TopicNames.hash(topic)).range(), node, version);
        ring = ring.apply(new RingUpdate(0, version, List.of(route), List.of()));
    }

    private boolean owns(int node, String topic) {
        return ring.routeOf(TopicNames.hash(topic)).node() == node;
    }

    ApiMessage answer(int node, ApiMessage request) {
        if (request instanceof ProduceRequestData produce) {
            Relayed.Ticket ticket = RelayTags.ticketIn(produce.unknownTaggedFields());
            int owner = ticket == null ? node : (int) ticket.ownerLog();
            ProduceResponseData response = produce(owner, produce);
            if (recommendsRelays) {
                List<Integer> others = IntStream.range(0, NODES)
                        .filter(other -> other != owner)
                        .boxed()
                        .toList();
                response.unknownTaggedFields()
                        .add(RelayTags.of(new Relayed.Advice(others, new Relayed.Ticket(owner, nanos))));
            }
            if (!hot.isEmpty()) {
                response.unknownTaggedFields().add(RangeTags.of(Tags.HOT_RANGES, hot));
            }
            return response;
        }
        return request instanceof FetchRequestData fetch ? fetch(node, fetch) : new ApiVersionsResponseData();
    }

    private ProduceResponseData produce(int node, ProduceRequestData request) {
        assertThat(request.topicData().stream().map(topic -> topic.name())).doesNotHaveDuplicates();
        ProduceResponseData response = new ProduceResponseData();
        for (var topic : request.topicData()) {
            var result = new ProduceResponseData.PartitionProduceResponse();
            if (!owns(node, topic.name())) {
                result.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
            } else if (rejected.contains(topic.name())) {
                result.setErrorCode(Errors.INVALID_TOPIC_EXCEPTION.code());
            } else if (carriers.contains(topic.name())
                    && request.unknownTaggedFields().stream().anyMatch(field -> field.tag() == Tags.NO_CARRIERS)) {
                result.setErrorCode(Errors.PREFERRED_LEADER_NOT_AVAILABLE.code());
            } else if (full) {
                result.setErrorCode(Errors.POLICY_VIOLATION.code()).setErrorMessage("no memory for more topics");
            } else {
                result = topic(topic.name())
                        .append(
                                ((Records) topic.partitionData().get(0).records())
                                        .batchIterator()
                                        .next(),
                                nanos);
            }
            response.responses()
                    .add(new ProduceResponseData.TopicProduceResponse()
                            .setName(topic.name())
                            .setPartitionResponses(List.of(result)));
        }
        return response;
    }

    private FetchResponseData fetch(int node, FetchRequestData request) {
        assertThat(request.size(new ObjectSerializationCache(), (short) 12)).isLessThan(8 << 20);
        int id = request.sessionEpoch() > 0 ? request.sessionId() : ++sessionIds;
        Map<String, Long> offsets = request.sessionEpoch() > 0 ? sessions.get(id) : new TreeMap<>();
        if (offsets == null) {
            return new FetchResponseData().setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
        }
        sessions.put(id, offsets);
        request.topics()
                .forEach(topic ->
                        offsets.put(topic.topic(), topic.partitions().get(0).fetchOffset()));
        request.forgottenTopicsData().forEach(topic -> offsets.remove(topic.topic()));
        FetchResponseData response = new FetchResponseData().setSessionId(id);
        offsets.forEach((name, offset) -> {
            var result = new FetchResponseData.PartitionData();
            if (!owns(node, name)) {
                result.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
            } else if (!topics.containsKey(name)) {
                result.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
            } else {
                result = topic(name).read(offset);
            }
            response.responses()
                    .add(new FetchResponseData.FetchableTopicResponse()
                            .setTopic(name)
                            .setPartitions(List.of(result)));
        });
        return response;
    }
}
