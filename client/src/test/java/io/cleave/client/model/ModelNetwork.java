package io.cleave.client.model;

import io.cleave.client.internal.transport.Activity;
import io.cleave.client.internal.transport.Transport;
import io.cleave.core.ring.Ring;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiMessage;

/** Connections to a {@link ModelCluster} on which nothing moves until the test says so. */
public final class ModelNetwork {
    /** Link {@code n} leads to node {@code n}, and so do links {@code ASIDE + n} and {@code TO_RELAYS + n}. */
    public static final int ASIDE = ModelCluster.NODES;

    public static final int TO_RELAYS = 2 * ModelCluster.NODES;

    /** From here on there are five more links to each node, for carriers. */
    public static final int LANES = 3 * ModelCluster.NODES;

    private static final int LINKS = LANES + 5 * ModelCluster.NODES;

    private record Asked(int node, ApiMessage request, Transport.Reply reply) {}

    private record Answered(ApiMessage response, Ring ring, Transport.Reply reply) {}

    private static final class Link {
        final ArrayDeque<Asked> outward = new ArrayDeque<>();
        final ArrayDeque<Answered> homeward = new ArrayDeque<>();
    }

    public final Set<Integer> greeted = new HashSet<>();

    private final ModelCluster cluster;
    private final List<Link> links = Stream.generate(Link::new).limit(LINKS).toList();
    private final List<Asked> stragglers = new ArrayList<>();
    private final Activity activity;
    private Ring ring;
    private boolean doubted;
    private int sent;

    public ModelNetwork(ModelCluster cluster, Function<Transport, Activity> build) {
        this.cluster = cluster;
        this.ring = cluster.ring();
        this.activity = build.apply(new Lines(0));
    }

    public <A extends Activity> A activity(Class<A> type) {
        return type.cast(activity);
    }

    private final class Lines implements Transport {
        private final int firstLink;

        Lines(int firstLink) {
            this.firstLink = firstLink;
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
        public boolean greet(int node) {
            greeted.add(node);
            return true;
        }

        @Override
        public void send(int node, ApiMessage request, long timeoutNanos, Reply reply) {
            sent++;
            links.get(firstLink + node).outward.add(new Asked(node, request, reply));
        }

        @Override
        public boolean isSilent(int node) {
            Link link = links.get(firstLink + node);
            return !link.outward.isEmpty() || !link.homeward.isEmpty();
        }

        @Override
        public Transport aside() {
            return new Lines(firstLink == 0 ? ASIDE : Math.max(LANES, firstLink + ModelCluster.NODES));
        }

        @Override
        public Transport toRelays() {
            return new Lines(TO_RELAYS);
        }

        @Override
        public void doubtRing() {
            doubted = true;
        }
    }

    public int requestsSent() {
        return sent;
    }

    public boolean ringWasDoubted() {
        return doubted;
    }

    /** The node takes its next request. */
    public void arrive(int link) {
        Asked asked = links.get(link).outward.poll();
        if (asked != null) {
            links.get(link)
                    .homeward
                    .add(new Answered(cluster.answer(asked.node, asked.request), cluster.ring(), asked.reply));
        }
    }

    /** The client gets the node's next answer, with the node's ring or without. */
    public void answer(int link, boolean withRing) {
        Answered answered = links.get(link).homeward.poll();
        if (answered != null) {
            answered.reply.answered(answered.response);
            learn(withRing ? answered.ring : ring);
        }
    }

    public ApiMessage nextAnswer(int link) {
        return links.get(link).homeward.element().response;
    }

    public void roundTrip(int link) {
        arrive(link);
        answer(link, true);
    }

    public void learn(Ring offered) {
        if (offered.version() > ring.version()) {
            ring = offered;
            activity.ringChanged();
        }
        activity.poll();
    }

    /** Answers on their way are lost. Requests on their way may still arrive, at any later time. */
    public void disconnect(int link) {
        Link broken = links.get(link);
        broken.homeward.forEach(answered -> answered.reply.lost());
        broken.outward.forEach(asked -> asked.reply.lost());
        stragglers.addAll(broken.outward);
        broken.homeward.clear();
        broken.outward.clear();
        activity.poll();
    }

    /** One random thing that a network may do. */
    public void misbehave(RandomGenerator random) {
        int link = random.nextInt(cluster.hasCarriers() ? LINKS : cluster.recommendsRelays() ? LANES : TO_RELAYS);
        int draw = random.nextInt(100);
        if (draw < 42) {
            arrive(link);
        } else if (draw < 84) {
            answer(link, random.nextBoolean());
        } else if (draw < 87) {
            disconnect(link);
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
            IntStream.range(0, LINKS).forEach(this::roundTrip);
        }
    }

    /** Leaves only answers on their way. */
    public void deliverAllRequests() {
        for (int link = 0; link < LINKS; link++) {
            while (!links.get(link).outward.isEmpty()) {
                arrive(link);
            }
        }
        deliverStragglers();
    }

    public void deliverStragglers() {
        stragglers.forEach(late -> cluster.answer(late.node, late.request));
        stragglers.clear();
    }
}
