package io.cleave.client.model;

import io.cleave.client.wire.Activity;
import io.cleave.client.wire.Transport;
import io.cleave.core.ring.Ring;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiMessage;

/** Connections to a {@link ModelCluster} on which nothing moves until the test says so. */
public final class ModelNetwork implements Transport {
    private record Asked(int node, ApiMessage request, Reply reply) {}

    private record Answered(ApiMessage response, Ring ring, Reply reply) {}

    private static final class Link {
        final ArrayDeque<Asked> outward = new ArrayDeque<>();
        final ArrayDeque<Answered> homeward = new ArrayDeque<>();
    }

    private final ModelCluster cluster;
    private final List<Link> links =
            Stream.generate(Link::new).limit(ModelCluster.NODES).toList();
    private final List<Asked> stragglers = new ArrayList<>();
    private final Activity activity;
    private Ring ring;
    private boolean doubted;
    private int sent;

    public ModelNetwork(ModelCluster cluster, Function<Transport, Activity> build) {
        this.cluster = cluster;
        this.ring = cluster.ring();
        this.activity = build.apply(this);
    }

    public <A extends Activity> A activity(Class<A> type) {
        return type.cast(activity);
    }

    @Override
    public Ring ring() {
        return ring;
    }

    @Override
    public boolean isReady(int node) {
        return true;
    }

    @Override
    public void send(int node, ApiMessage request, long patienceNanos, Reply reply) {
        sent++;
        links.get(node).outward.add(new Asked(node, request, reply));
    }

    @Override
    public void doubtRing() {
        doubted = true;
    }

    public int requestsSent() {
        return sent;
    }

    public boolean ringWasDoubted() {
        return doubted;
    }

    /** The node takes its next request. */
    public void arrive(int node) {
        Asked asked = links.get(node).outward.poll();
        if (asked != null) {
            links.get(node)
                    .homeward
                    .add(new Answered(cluster.answer(node, asked.request), cluster.ring(), asked.reply));
        }
    }

    /** The client gets the node's next answer, with the node's ring or without. */
    public void answer(int node, boolean withRing) {
        Answered answered = links.get(node).homeward.poll();
        if (answered != null) {
            answered.reply.answered(answered.response);
            learn(withRing ? answered.ring : ring);
        }
    }

    public void roundTrip(int node) {
        arrive(node);
        answer(node, true);
    }

    public void learn(Ring offered) {
        if (offered.version() > ring.version()) {
            ring = offered;
            activity.ringChanged();
        }
        activity.poll();
    }

    /** Answers on their way are lost. Requests on their way may still arrive, at any later time. */
    public void disconnect(int node) {
        Link link = links.get(node);
        link.homeward.forEach(answered -> answered.reply.lost());
        link.outward.forEach(asked -> asked.reply.lost());
        stragglers.addAll(link.outward);
        link.homeward.clear();
        link.outward.clear();
        activity.poll();
    }

    /** One random thing that a network may do. */
    public void misbehave(RandomGenerator random) {
        int node = random.nextInt(ModelCluster.NODES);
        int draw = random.nextInt(100);
        if (draw < 42) {
            arrive(node);
        } else if (draw < 84) {
            answer(node, random.nextBoolean());
        } else if (draw < 87) {
            disconnect(node);
        } else if (draw < 89) {
            learn(cluster.ring());
        } else if (draw < 92 && !stragglers.isEmpty()) {
            Asked late = stragglers.remove(random.nextInt(stragglers.size()));
            cluster.answer(late.node, late.request);
        } else {
            cluster.pass(Duration.ofMillis(random.nextInt(6)));
            activity.poll();
        }
    }

    /** Behaves well for long enough that everything can finish. */
    public void heal() {
        for (int round = 0; round < 200; round++) {
            cluster.pass(Duration.ofMillis(5));
            learn(cluster.ring());
            IntStream.range(0, ModelCluster.NODES).forEach(this::roundTrip);
        }
    }

    public void deliverStragglers() {
        stragglers.forEach(late -> cluster.answer(late.node, late.request));
        stragglers.clear();
    }
}
