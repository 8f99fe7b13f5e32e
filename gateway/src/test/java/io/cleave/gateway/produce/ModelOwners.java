package io.cleave.gateway.produce;

import io.cleave.client.internal.transport.Transport;
import io.cleave.core.Clock;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.RingUpdate;
import io.cleave.core.ring.Route;
import io.cleave.core.ring.TopicNames;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Three owners and the connections to them, on which nothing moves until a test says so. */
public final class ModelOwners implements Clock {
    static final int NODES = 3;

    /** Link {@code n} leads to node {@code n}, and so does link {@code NODES + n}. */
    static final int LINKS = 2 * NODES;

    /** With those for two carriers. */
    static final int ALL_LINKS = 4 * NODES;

    private record Sent(int node, long ringVersion, List<TopicProduceData> topics, Transport.Reply reply) {}

    private record Answer(ApiMessage response, Transport.Reply reply) {}

    private record Link(Queue<Sent> outward, Queue<Answer> homeward) {}

    /** Each topic's values, by offset. */
    final Map<String, List<String>> stored = new HashMap<>();

    final Set<Integer> silent = new HashSet<>();
    final List<Integer> queuesPerRequest = new ArrayList<>();

    /** Decides a batch's error, by its value and its request's number of queues. */
    BiFunction<String, Integer, Errors> objection = (value, queues) -> Errors.NONE;

    public long nanos;

    private final List<Link> links = Stream.generate(() -> new Link(new ArrayDeque<>(), new ArrayDeque<>()))
            .limit(ALL_LINKS)
            .toList();
    private final List<Sent> stragglers = new ArrayList<>();
    private final Map<String, List<Integer>> offsetsByProducer = new HashMap<>();
    private Ring truth = Ring.UNKNOWN;
    private Ring known;

    /** Node 0 has the lower half of the ring, and node 1 the upper. */
    public ModelOwners() {
        move(false, 0);
        move(true, 1);
        known = truth;
    }

    /** A node that this leaves without a route counts as evicted. */
    void move(boolean upperHalf, int node) {
        move(upperHalf, node, List.of());
    }

    void move(boolean upperHalf, int node, List<Integer> liveWithoutRoutes) {
        long version = truth.version() + 1;
        HashRange half = upperHalf ? new HashRange(0, Long.MAX_VALUE) : new HashRange(Long.MIN_VALUE, -1);
        truth = truth.apply(
                new RingUpdate(0, version, List.of(new Route(half, node, version)), List.of(), liveWithoutRoutes));
    }

    /** Returns whether the gateway's ring has changed. */
    boolean spreadRing() {
        boolean news = truth.version() > known.version();
        known = truth;
        return news;
    }

    void arrive(int link) {
        Sent sent = links.get(link).outward().poll();
        if (sent != null) {
            links.get(link).homeward().add(new Answer(serve(sent), sent.reply()));
        }
    }

    void answer(int link) {
        Answer answer = links.get(link).homeward().poll();
        if (answer != null) {
            answer.reply().answered(answer.response());
        }
    }

    /** Answers on their way are lost. Requests on their way may still arrive, at any later time. */
    void disconnect(int link) {
        Link broken = links.get(link);
        stragglers.addAll(broken.outward());
        while (!broken.homeward().isEmpty()) {
            broken.homeward().remove().reply().lost();
        }
        while (!broken.outward().isEmpty()) {
            broken.outward().remove().reply().lost();
        }
    }

    boolean deliverStraggler(RandomGenerator random) {
        if (stragglers.isEmpty()) {
            return false;
        }
        serve(stragglers.remove(random.nextInt(stragglers.size())));
        return true;
    }

    private ApiMessage serve(Sent sent) {
        GatheredRequest.Response response = new GatheredRequest.Response();
        for (TopicProduceData topic : sent.topics()) {
            Route route = truth.routeOf(TopicNames.hash(topic.name()));
            boolean owns = route.node() == sent.node() && sent.ringVersion() >= route.epoch();
            response.topics.add(new TopicProduceResponse()
                    .setPartitionResponses(topic.partitionData().stream()
                            .map(batch -> owns
                                    ? store(
                                            topic.name(),
                                            (MemoryRecords) batch.records(),
                                            sent.topics().size())
                                    : refusal(Errors.NOT_LEADER_OR_FOLLOWER))
                            .toList()));
        }
        return response;
    }

    private PartitionProduceResponse store(String topic, MemoryRecords records, int queues) {
        RecordBatch batch = records.batches().iterator().next();
        String value =
                StandardCharsets.UTF_8.decode(batch.iterator().next().value()).toString();
        if (objection.apply(value, queues) != Errors.NONE) {
            return refusal(objection.apply(value, queues));
        }
        List<String> log = stored.computeIfAbsent(topic, absent -> new ArrayList<>());
        if (batch.hasProducerId()) {
            List<Integer> offsets =
                    offsetsByProducer.computeIfAbsent(batch.producerId() + topic, absent -> new ArrayList<>());
            if (batch.baseSequence() > offsets.size()) {
                return refusal(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
            }
            if (batch.baseSequence() < offsets.size()) {
                return new PartitionProduceResponse().setBaseOffset(offsets.get(batch.baseSequence()));
            }
            offsets.add(log.size());
        }
        log.add(value);
        return new PartitionProduceResponse().setBaseOffset(log.size() - 1L);
    }

    private static PartitionProduceResponse refusal(Errors error) {
        return new PartitionProduceResponse().setErrorCode(error.code()).setBaseOffset(-1);
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }

    public Transport transport(int firstLink) {
        return new Transport() {
            @Override
            public Ring ring() {
                return known;
            }

            @Override
            public boolean isReady(int node) {
                return true;
            }

            @Override
            public boolean greet(int node) {
                return true;
            }

            @Override
            public void send(int node, ApiMessage request, long timeoutNanos, Reply reply) {
                List<TopicProduceData> topics = List.copyOf(((ProduceRequestData) request).topicData());
                queuesPerRequest.add(topics.size());
                links.get(firstLink + node).outward().add(new Sent(node, known.version(), topics, reply));
            }

            @Override
            public boolean isSilent(int node) {
                return silent.contains(node);
            }

            @Override
            public Transport aside() {
                return transport(firstLink + NODES);
            }

            @Override
            public Transport toRelays() {
                throw new AssertionError("a gateway uses no relays");
            }

            @Override
            public void doubtRing() {}
        };
    }
}
