package io.cleave.server.kafka.home;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import io.cleave.core.Bugs;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.server.kafka.clients.Client;
import io.cleave.server.kafka.home.ReachWatcher.Fitness;
import io.cleave.server.kafka.wire.ConnectionHandler;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.ShownLeaders;
import io.cleave.server.peer.OwnerCalls;
import io.cleave.server.util.IntervalLimiter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each client that {@link Client#needsOneBroker} a home: one node that is shown to it as the leader of every partition and the
 * coordinator of every group, and whose {@link InnerGateway} passes its requests on. Every node chooses the same home for a client,
 * and no split or move changes it. A home is named only once it has agreed, so nobody is sent to a node that would refuse for good.
 * A home that loses its way to other nodes sends its clients away. Thread-safe.
 */
public final class HomeNodes implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HomeNodes.class);
    private static final Duration RESET_COMES_WITHIN = Duration.ofMillis(50);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** After so many have failed to agree, this node takes the client itself. */
    private static final int NODES_ASKED = 2;

    private static final int NODES_PROBED = 3;
    private static final Executor NEXT_CHECK = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);
    private static final String UNFIT = "this node can't reach other nodes, so the client must find another home";

    /** A client that is forgotten is refused once, and then asks for metadata again. */
    private static final int CLIENTS_KEPT = 65_536;

    private final NodeInfo self;
    private final Supplier<Table> tables;
    private final Network network;
    private final OwnerCalls<Boolean> calls;
    private final InnerAddresses inner;
    private final Optional<InnerGateway> gateway;
    private final IntervalLimiter warnings = new IntervalLimiter(Duration.ofMinutes(1));
    private final Cache<Long, Boolean> residents =
            CacheBuilder.newBuilder().maximumSize(CLIENTS_KEPT).build();
    private final Supplier<CompletableFuture<Boolean>> probe =
            Suppliers.memoizeWithExpiration(this::probe, 1, TimeUnit.SECONDS);
    private final AtomicBoolean hasReachedNodes = new AtomicBoolean();

    /** What closes each connection that is at home here. */
    private final Map<HomeSwitch, Consumer<String>> connections = new ConcurrentHashMap<>();

    private final ReachWatcher watcher;
    private volatile Fitness fitness = Fitness.FIT;
    private volatile boolean isClosed;

    /** @param gateway empty if the process has none */
    public HomeNodes(
            NodeInfo self,
            Supplier<Table> tables,
            Network network,
            InnerAddresses inner,
            Optional<InnerGateway> gateway) {
        this.inner = inner;
        this.self = self;
        this.tables = tables;
        this.network = network;
        this.gateway = gateway;
        calls = new OwnerCalls<>(network);
        watcher = new ReachWatcher(self.id(), System::nanoTime, this::connectsTo, this::routesTo);
    }

    /** Wraps the node's handler of a new connection. */
    public ConnectionHandler serve(ConnectionHandler node) {
        return gateway.<ConnectionHandler>map(inner -> new HomeSwitch(this, node, inner))
                .orElse(node);
    }

    public void receive(Address from, Directory message) {
        if (message instanceof Directory.WillYouRoute question) {
            var unused = (question.mustReach() == Directory.WillYouRoute.ANY_NODES
                            ? agree(question.client())
                            : wouldRouteTo(question.mustReach()))
                    .thenAccept(routes -> network.send(from, new Directory.RoutingAnswer(question.id(), routes)))
                    .exceptionally(Bugs::report);
        } else if (message instanceof Directory.RoutingAnswer answer) {
            calls.answered(answer.id(), answer.routes());
        }
    }

    /**
     * For Metadata and FindCoordinator. Gives the request its {@link KafkaRequest#home}, if it needs one. The future fails if no node
     * agrees, since the client would keep the owners that it was shown, and lose records at their next move.
     */
    public CompletableFuture<?> findFor(KafkaRequest request) {
        if (!request.client().needsOneBroker()) {
            return CompletableFuture.completedFuture(null);
        }
        if (fitness.isCutOff()) {
            // Every client then asks another node.
            return CompletableFuture.failedFuture(new IllegalStateException(UNFIT));
        }
        return homeFor(request).thenAccept(home -> {
            if (home.isEmpty()) {
                throw new IllegalStateException(UNFIT);
            }
            request.show(new ShownLeaders(home, List.of()));
        });
    }

    /** For a node that is about to end. It goes on serving the clients that it has. */
    public void takeNoMore() {
        isClosed = true;
    }

    /** See {@link InnerGateway#finishWithClients}. */
    public void finishWithClients() {
        gateway.ifPresent(InnerGateway::finishWithClients);
    }

    @Override
    public void close() {
        takeNoMore();
        gateway.ifPresent(InnerGateway::close);
    }

    CompletableFuture<Boolean> hasAnotherHome(KafkaRequest request) {
        return homeFor(request)
                .thenApply(home -> home.filter(node -> node.id() != self.id()).isPresent());
    }

    void entered(HomeSwitch connection, Consumer<String> close) {
        connections.put(connection, close);
    }

    void left(HomeSwitch connection) {
        connections.remove(connection);
    }

    private CompletableFuture<Optional<NodeInfo>> homeFor(KafkaRequest request) {
        long client = clientOf(request);
        long place = Hashing.murmur3_128()
                .hashUnencodedChars(client + request.clientHost())
                .asLong();
        return firstToAgree(
                Stream.concat(candidates(tables.get(), place).stream(), fitness.better().stream())
                        .iterator(),
                client);
    }

    /** It leaves the host out, which two nodes may see differently. Passing on another client's requests too does no harm. */
    static long clientOf(KafkaRequest request) {
        return Hashing.murmur3_128()
                .hashUnencodedChars(request.access().principalName() + " " + request.clientId())
                .asLong();
    }

    /** False while no client can be at home here, which spares ordinary requests a look at their ids. */
    boolean mayHaveResidents() {
        return hasReachedNodes.get();
    }

    boolean isHomeOf(long client) {
        return residents.getIfPresent(client) != null;
    }

    /** By rendezvous hashing, so that a node that comes or goes changes only its own share of homes. */
    private static List<Member> candidates(Table table, long place) {
        return table.members().stream()
                .filter(Member::live)
                .sorted(Comparator.comparing(Member::draining)
                        .thenComparingLong(member ->
                                Hashing.murmur3_128(member.id()).hashLong(place).asLong()))
                .limit(NODES_ASKED)
                .toList();
    }

    private CompletableFuture<Optional<NodeInfo>> firstToAgree(Iterator<Member> candidates, long client) {
        Member next = candidates.hasNext() ? candidates.next() : null;
        if (next == null) {
            return takeIn(client).thenApply(routes -> routes ? Optional.of(self) : Optional.empty());
        }
        CompletableFuture<Boolean> agrees = next.id() == self.id()
                ? agree(client)
                : calls.ask(
                                next,
                                id -> new Directory.WillYouRoute(id, client, Directory.WillYouRoute.ANY_NODES),
                                TIMEOUT)
                        .thenApply(answer -> answer.orElse(false));
        return agrees.thenCompose(routes -> routes
                ? CompletableFuture.completedFuture(Optional.of(next.info()))
                : firstToAgree(candidates, client));
    }

    private CompletableFuture<Boolean> agree(long client) {
        return fitness.isFit() && !isClosed ? takeIn(client) : CompletableFuture.completedFuture(false);
    }

    private CompletableFuture<Boolean> takeIn(long client) {
        return canEverRoute().thenApply(reaches -> {
            if (reaches) {
                residents.put(client, true);
            }
            return reaches;
        });
    }

    private CompletableFuture<Boolean> canEverRoute() {
        return hasReachedNodes.get() ? CompletableFuture.completedFuture(true) : probe.get();
    }

    private void checkReach() {
        if (isClosed) {
            return;
        }
        var unused = watcher.check(tables.get().members())
                .thenAccept(this::become)
                .whenComplete(Bugs.guarded((done, failure) -> NEXT_CHECK.execute(this::checkReach)));
    }

    private void become(Fitness found) {
        boolean wasFit = fitness.isFit();
        boolean wasCutOff = fitness.isCutOff();
        fitness = found;
        if ((wasFit && !found.isFit()) || (found.isCutOff() && !wasCutOff)) {
            LOG.warn(
                    "This node can't connect to some other nodes' Kafka addresses, so it sends the clients of which it is the home to another.");
            residents.invalidateAll();
            connections.values().forEach(close -> close.accept(UNFIT));
        }
    }

    /** Whether its Kafka address takes connections and keeps them, which a frozen node's sentinel doesn't. */
    public CompletableFuture<Boolean> holdsConnections(Member node) {
        return inner.toDial(node).thenCompose(address -> connectsTo(address, RESET_COMES_WITHIN));
    }

    /** To its Kafka address. False if this process has no gateway. */
    private CompletableFuture<Boolean> connectsTo(@Nullable Member node) {
        return node == null
                ? CompletableFuture.completedFuture(false)
                : inner.toDial(node).thenCompose(this::connectsTo);
    }

    private CompletableFuture<Boolean> routesTo(Member other, int node) {
        return calls.ask(other, id -> new Directory.WillYouRoute(id, 0, node), TIMEOUT)
                .thenApply(answer -> answer.orElse(false));
    }

    private CompletableFuture<Boolean> wouldRouteTo(int node) {
        return canEverRoute()
                .thenCombine(
                        connectsTo(tables.get().member(node)),
                        (routes, reaches) -> routes && reaches && fitness.isFit());
    }

    /** The advertised addresses come first, since a firewall may leave nothing else open. */
    private CompletableFuture<Boolean> probe() {
        List<Member> others = new ArrayList<>(tables.get().members());
        others.removeIf(member -> !member.live() || member.id() == self.id());
        Collections.shuffle(others);
        List<Member> some = others.subList(0, Math.min(NODES_PROBED, others.size()));
        return reaches(
                        self.kafka(),
                        some.stream().map(member -> connectsTo(member.info().kafka())))
                .thenCompose(advertised -> advertised ? CompletableFuture.completedFuture(true) : probeInside(some))
                .thenApply(reaches -> {
                    if (reaches && !hasReachedNodes.getAndSet(true)) {
                        NEXT_CHECK.execute(this::checkReach);
                    } else if (!reaches && warnings.isDue()) {
                        LOG.warn(
                                "This node can't connect to other nodes' Kafka ports, so it can't pass on the requests of"
                                        + " kafkajs and Sarama. Unless another node can, they are turned away.");
                    }
                    return reaches;
                });
    }

    private CompletableFuture<Boolean> probeInside(List<Member> others) {
        return reaches(
                        inner.own(),
                        others.stream().map(member -> inner.of(member).thenCompose(this::connectsTo)))
                .thenApply(reaches -> {
                    if (reaches) {
                        inner.use();
                    }
                    return reaches;
                });
    }

    /** Whether it connects to itself, and to one of the others if there are any. */
    private CompletableFuture<Boolean> reaches(Address own, Stream<CompletableFuture<Boolean>> others) {
        return connectsTo(own)
                .thenCombine(
                        others.reduce((one, other) -> one.thenCombine(other, Boolean::logicalOr))
                                .orElse(CompletableFuture.completedFuture(true)),
                        Boolean::logicalAnd);
    }

    private CompletableFuture<Boolean> connectsTo(Address address) {
        return connectsTo(address, Duration.ZERO);
    }

    private CompletableFuture<Boolean> connectsTo(Address address, Duration held) {
        return gateway.map(present -> present.canConnectTo(address, held))
                .orElse(CompletableFuture.completedFuture(false));
    }
}
