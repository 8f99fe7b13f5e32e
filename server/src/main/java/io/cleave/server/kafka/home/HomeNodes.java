package io.cleave.server.kafka.home;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.server.kafka.clients.Client;
import io.cleave.server.kafka.wire.ConnectionHandler;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.peer.OwnerCalls;
import io.cleave.server.util.IntervalLimiter;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each client that {@link Client#needsOneBroker} a home: one node that is shown to it as the leader of every partition and the
 * coordinator of every group, and whose {@link InnerGateway} passes its requests on. Every node chooses the same home for a client,
 * and no split or move changes it. A home is named only once it has agreed, so nobody is sent to a node that would refuse for good.
 * Thread-safe.
 */
public final class HomeNodes implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HomeNodes.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** After so many have failed to agree, this node takes the client itself. */
    private static final int NODES_ASKED = 2;

    private static final int NODES_PROBED = 3;

    /** A client that is forgotten is refused once, and then asks for metadata again. */
    private static final int CLIENTS_KEPT = 65_536;

    private final NodeInfo self;
    private final Supplier<Table> tables;
    private final Network network;
    private final OwnerCalls<Boolean> calls;
    private final Optional<InnerGateway> gateway;
    private final IntervalLimiter warnings = new IntervalLimiter(Duration.ofMinutes(1));
    private final Cache<Long, Boolean> residents =
            CacheBuilder.newBuilder().maximumSize(CLIENTS_KEPT).build();
    private final Supplier<CompletableFuture<Boolean>> probe =
            Suppliers.memoizeWithExpiration(this::probe, 5, TimeUnit.SECONDS);
    private volatile boolean hasReachedNodes;

    /** @param gateway empty if the process has none */
    public HomeNodes(NodeInfo self, Supplier<Table> tables, Network network, Optional<InnerGateway> gateway) {
        this.self = self;
        this.tables = tables;
        this.network = network;
        this.gateway = gateway;
        calls = new OwnerCalls<>(network);
    }

    /** Wraps the node's handler of a new connection. */
    public ConnectionHandler serve(ConnectionHandler node) {
        return gateway.<ConnectionHandler>map(inner -> new HomeSwitch(this, node, inner))
                .orElse(node);
    }

    public void receive(Address from, Directory message) {
        if (message instanceof Directory.WillYouRoute question) {
            var unused = agree(question.client())
                    .thenAccept(routes -> network.send(from, new Directory.RoutingAnswer(question.id(), routes)));
        } else if (message instanceof Directory.RoutingAnswer answer) {
            calls.answered(answer.id(), answer.routes());
        }
    }

    /** For Metadata and FindCoordinator. Gives the request its {@link KafkaRequest#home}, if it needs one and a node agrees. */
    public CompletableFuture<?> findFor(KafkaRequest request) {
        if (!request.client().needsOneBroker()) {
            return CompletableFuture.completedFuture(null);
        }
        long client = clientOf(request);
        long place = Hashing.murmur3_128()
                .hashUnencodedChars(client + request.clientHost())
                .asLong();
        return firstToAgree(candidates(tables.get(), place).iterator(), client)
                .thenAccept(home -> home.ifPresent(request::setHome));
    }

    @Override
    public void close() {
        gateway.ifPresent(InnerGateway::close);
    }

    /** It leaves the host out, which two nodes may see differently. Passing on another client's requests too does no harm. */
    static long clientOf(KafkaRequest request) {
        return Hashing.murmur3_128()
                .hashUnencodedChars(request.access().principalName() + " " + request.clientId())
                .asLong();
    }

    /** False while no client can be at home here, which spares ordinary requests a look at their ids. */
    boolean mayHaveResidents() {
        return hasReachedNodes;
    }

    boolean isHomeOf(long client) {
        return residents.getIfPresent(client) != null;
    }

    /** By rendezvous hashing, so that a node that comes or goes changes only its own share of homes. */
    private static List<Member> candidates(Table table, long place) {
        return table.members().stream()
                .filter(member -> member.live() && member.info().newestFormatLevel() >= FormatLevel.FIFTH)
                .sorted(Comparator.comparing(Member::draining)
                        .thenComparingLong(member ->
                                Hashing.murmur3_128(member.id()).hashLong(place).asLong()))
                .limit(NODES_ASKED)
                .toList();
    }

    private CompletableFuture<Optional<NodeInfo>> firstToAgree(Iterator<Member> candidates, long client) {
        Member next = candidates.hasNext() ? candidates.next() : null;
        if (next == null) {
            return agree(client).thenApply(routes -> routes ? Optional.of(self) : Optional.empty());
        }
        CompletableFuture<Boolean> agrees = next.id() == self.id()
                ? agree(client)
                : calls.ask(next, id -> new Directory.WillYouRoute(id, client), TIMEOUT)
                        .thenApply(answer -> answer.orElse(false));
        return agrees.thenCompose(routes -> routes
                ? CompletableFuture.completedFuture(Optional.of(next.info()))
                : firstToAgree(candidates, client));
    }

    private CompletableFuture<Boolean> agree(long client) {
        return (hasReachedNodes ? CompletableFuture.completedFuture(true) : probe.get()).thenApply(reaches -> {
            if (reaches) {
                residents.put(client, true);
            }
            return reaches;
        });
    }

    /** Behind address translation, the addresses that clients are given may lead nowhere from here. */
    private CompletableFuture<Boolean> probe() {
        if (gateway.isEmpty()) {
            return CompletableFuture.completedFuture(false);
        }
        CompletableFuture<Boolean> anyOther = tables.get().members().stream()
                .filter(member -> member.live() && member.id() != self.id())
                .limit(NODES_PROBED)
                .map(member -> gateway.get().canConnectTo(member.info().kafka()))
                .reduce((one, other) -> one.thenCombine(other, Boolean::logicalOr))
                .orElse(CompletableFuture.completedFuture(true));
        return gateway.get().canConnectTo(self.kafka()).thenCombine(anyOther, (own, other) -> {
            if (own && other) {
                hasReachedNodes = true;
            } else if (warnings.isDue()) {
                LOG.warn(
                        "This node can't connect to the nodes' advertised Kafka addresses, so it can't pass on the requests of"
                                + " kafkajs and Sarama. Unless another node can, they may lose records when a partition moves.");
            }
            return own && other;
        });
    }
}
