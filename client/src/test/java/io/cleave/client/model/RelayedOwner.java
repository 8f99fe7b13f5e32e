package io.cleave.client.model;

import io.cleave.client.internal.transport.Transport;
import io.cleave.common.RelayTags;
import io.cleave.core.metrics.LatencyTotal;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.relay.RelaySender;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.Ring;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.Records;
import org.jspecify.annotations.Nullable;

/** Node 0 of a {@link ModelCluster} as an owner whose work takes time. The other nodes relay for it, with the real {@link RelaySender}. */
public final class RelayedOwner {
    public static final int OWNER = 0;

    /** A message costs the owner as much as so many appends, which is what relays are for. */
    private static final int COST_OF_A_MESSAGE = 3;

    private static final Relayed.Ticket TICKET = new Relayed.Ticket(new Incarnation(OWNER, 1).logId(), 0);

    private record Work(int cost, Runnable done) {}

    public final ModelCluster cluster = new ModelCluster();
    public final Set<Integer> frozen = new HashSet<>();
    public int appendsPerMilli = 1000;

    // What the owner has been sent.
    public int appends;
    public int messages;
    public int directMessages;

    private final Table table;
    private final Map<Integer, RelaySender> relays = new HashMap<>();
    private final IdentityHashMap<Relayed.Request, Exchange> relayed = new IdentityHashMap<>();
    private final Queue<Work> work = new ArrayDeque<>();
    private final NavigableMap<Long, List<Runnable>> deliveries = new TreeMap<>();
    private int progress;

    public RelayedOwner() {
        this(true);
    }

    public RelayedOwner(boolean hasRelays) {
        if (hasRelays) {
            cluster.recommendRelays();
        }
        List<Change> changes = new ArrayList<>(List.of(new Change.Seed("model", 4)));
        for (int node = 0; node < ModelCluster.NODES; node++) {
            Address own = new Address("model", node);
            NodeInfo info = new NodeInfo(node, "machine-" + node, own, own, own);
            changes.add(new Change.PutMember(new Member(info, 0, new Incarnation(node, 1), true, false)));
            int relay = node;
            relays.put(
                    node,
                    new RelaySender(
                            (to, sent) -> arrive(relay, (Relayed.Requests) sent),
                            cluster,
                            node,
                            4 << 20,
                            new LatencyTotal()));
        }
        table = Table.UNSEEDED.apply(new Commit(1, 1, 0, 0, 0, "", "", changes));
    }

    public Transport connect() {
        return connect(0);
    }

    /** For a client whose answers take so much longer. */
    public Transport connect(int delayMillis) {
        return new Lines(delayMillis);
    }

    public void passOneMilli() {
        cluster.pass(Duration.ofMillis(1));
        relays.forEach((node, relay) -> {
            if (!frozen.contains(node)) {
                relay.step();
            }
        });
        progress += frozen.contains(OWNER) ? 0 : appendsPerMilli;
        while (!work.isEmpty() && progress >= work.element().cost()) {
            progress -= work.element().cost();
            work.remove().done().run();
        }
        progress = work.isEmpty() ? 0 : progress;
        for (var due = deliveries.headMap(cluster.wallMillis(), true); !due.isEmpty(); ) {
            due.pollFirstEntry().getValue().forEach(Runnable::run);
        }
    }

    private void deliver(int delayMillis, Runnable answer) {
        deliveries
                .computeIfAbsent(cluster.wallMillis() + delayMillis, none -> new ArrayList<>())
                .add(answer);
    }

    private void arrive(int relay, Relayed.Requests message) {
        List<Exchange> exchanges =
                message.requests().stream().map(relayed::remove).toList();
        List<Appended> results = Collections.nCopies(message.appends().size(), Appended.without(Outcome.OK));
        var answers =
                new Relayed.Answers(message.sender(), message.sequence(), results, List.of(), Relayed.Advice.DIRECT, 0);
        serve(exchanges, () -> {
            if (!frozen.contains(relay)) {
                Objects.requireNonNull(relays.get(relay)).receive(answers);
            }
        });
    }

    private void serve(List<Exchange> message, Runnable answer) {
        int count = message.stream().mapToInt(Exchange::records).sum();
        messages++;
        appends += count;
        work.add(new Work(COST_OF_A_MESSAGE + count, () -> {
            message.forEach(exchange -> exchange.response = cluster.answer(OWNER, exchange.request));
            answer.run();
        }));
    }

    /** One request on a connection, whose answers come in order. */
    private final class Exchange {
        final ApiMessage request;
        final Transport.Reply reply;
        final Queue<Exchange> connection;
        final int delayMillis;
        ApiMessage response = new ProduceResponseData();
        boolean finished;
        boolean failed;

        Exchange(ApiMessage request, Transport.Reply reply, Queue<Exchange> connection, int delayMillis) {
            this.delayMillis = delayMillis;
            this.request = request;
            this.reply = reply;
            this.connection = connection;
        }

        List<Append> batches() {
            List<Append> batches = new ArrayList<>();
            for (var topic : ((ProduceRequestData) request).topicData()) {
                var batch = ((Records) topic.partitionData().get(0).records())
                        .batchIterator()
                        .next();
                batches.add(new Append(
                        topic.name(), 0, 1, 0, 0, batch.countOrNull(), 0, ByteBuffer.allocate(batch.sizeInBytes())));
            }
            return batches;
        }

        int records() {
            return batches().stream().mapToInt(Append::records).sum();
        }

        void reach(int node) {
            if (!(request instanceof ProduceRequestData)) {
                response = cluster.answer(node, request);
                finish();
            } else if (RelayTags.ticketIn(request.unknownTaggedFields()) == null) {
                directMessages++;
                serve(List.of(this), this::finish);
            } else {
                Relayed.Request passed = new Relayed.Request(1, TICKET, batches());
                relayed.put(passed, this);
                Objects.requireNonNull(relays.get(node)).add(passed, table, answer -> {
                    failed = answer.advice() == null;
                    finish();
                });
            }
        }

        void finish() {
            finished = true;
            while (!connection.isEmpty() && connection.element().finished) {
                Exchange next = connection.remove();
                deliver(
                        delayMillis,
                        () -> next.reply.answered(next.failed ? new ProduceResponseData() : next.response));
            }
        }
    }

    private final class Lines implements Transport {
        private final Map<Integer, Queue<Exchange>> connections = new HashMap<>();
        private final int delayMillis;
        private @Nullable Lines toRelays;

        Lines(int delayMillis) {
            this.delayMillis = delayMillis;
        }

        @Override
        public Ring ring() {
            return cluster.ring();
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
            Exchange exchange = new Exchange(
                    request, reply, connections.computeIfAbsent(node, absent -> new ArrayDeque<>()), delayMillis);
            exchange.connection.add(exchange);
            if (!frozen.contains(node)) {
                exchange.reach(node);
            }
        }

        @Override
        public void reset(int node) {
            Queue<Exchange> connection = Objects.requireNonNull(connections.get(node));
            connection.forEach(exchange -> deliver(0, exchange.reply::lost));
            connection.clear();
        }

        @Override
        public boolean isSilent(int node) {
            return frozen.contains(node);
        }

        @Override
        public Transport aside() {
            return new Lines(delayMillis);
        }

        @Override
        public Transport toRelays() {
            if (toRelays == null) {
                toRelays = new Lines(delayMillis);
            }
            return toRelays;
        }

        @Override
        public void doubtRing() {}
    }
}
