package io.cleave.gateway;

import io.cleave.client.internal.net.ClientLoop;
import io.cleave.client.internal.transport.Guest;
import io.cleave.common.SystemClock;
import io.cleave.core.Invariant;
import io.cleave.gateway.api.DeleteRecordsCall;
import io.cleave.gateway.api.Deletions;
import io.cleave.gateway.api.DescribeLogDirsCall;
import io.cleave.gateway.api.DescribeProducersCall;
import io.cleave.gateway.api.EndsCall;
import io.cleave.gateway.api.ListOffsetsCall;
import io.cleave.gateway.api.SingleBroker;
import io.cleave.gateway.fetch.FetchRouter;
import io.cleave.gateway.forward.Call;
import io.cleave.gateway.forward.Forwarder;
import io.cleave.gateway.forward.RetryPolicy;
import io.cleave.gateway.forward.VerbatimCall;
import io.cleave.gateway.group.GroupRouter;
import io.cleave.gateway.group.StartingPoints;
import io.cleave.gateway.group.TransactionRouter;
import io.cleave.gateway.produce.AppendRouter;
import io.cleave.gateway.produce.ImpatientProducers;
import io.cleave.gateway.produce.PendingProduce;
import io.cleave.gateway.produce.PlainOrder;
import io.cleave.server.kafka.admin.AdminApis;
import io.cleave.server.kafka.admin.RecordDeletions;
import io.cleave.server.kafka.api.CoordinatorApis;
import io.cleave.server.kafka.home.InnerGateway;
import io.cleave.server.kafka.login.ExpiringLogin;
import io.cleave.server.kafka.moves.Farewell;
import io.cleave.server.kafka.order.Sender;
import io.cleave.server.kafka.order.TopicTurns;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.ApiVersionsApi;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.LaneConnection;
import io.cleave.server.kafka.wire.LateRequestGuard;
import io.cleave.server.kafka.wire.Ordering;
import io.cleave.server.kafka.wire.Retirable;
import io.cleave.server.process.PauseDetector;
import io.cleave.server.security.Throttles;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/** Decides where each request of one client's connection goes. A new Kafka API gets its case in {@link #routeOf}. */
final class ClientSession implements InnerGateway.Session {
    /** A node tries for up to 10 s to reach a topic's owner. */
    private static final RetryPolicy CHANGE = RetryPolicy.atMostOnce(Duration.ofSeconds(12));

    private final Upstreams upstreams;
    private final PauseDetector pauses;
    private final LateRequestGuard lateRequests;
    private final Farewell farewell;

    private final long acceptedAtNanos = System.nanoTime();

    /** The kernel takes a connection and its first bytes for a stopped process. */
    private final long earliestArrivalNanos;

    /** It is set before the first query. */
    private volatile Deletions.@Nullable Client deleter;

    // These belong to the connection's I/O thread.
    private final ApiVersionsApi greeting = new ApiVersionsApi();

    /** A client that waits for its greeting or its login had sent no request by then. */
    private long unansweredAtNanos = acceptedAtNanos;

    private Optional<String> token = Optional.empty();
    private volatile @Nullable Upstream acquired;
    private final Sender sender;
    private final TopicTurns turns = new TopicTurns();
    private final ImpatientProducers impatient = new ImpatientProducers();
    private final PlainOrder plainOrder = new PlainOrder();
    private @Nullable LaneConnection producer;
    private boolean justFetched;

    // These belong to the query thread. Each has connections of its own, so they are made only when needed.
    private @Nullable Forwarder forwarder;
    private @Nullable FetchRouter fetches;
    private @Nullable GroupRouter groups;
    private @Nullable MetadataRouter metadata;
    private @Nullable StartingPoints starts;

    ClientSession(Upstreams upstreams, PauseDetector pauses, Sender sender, Farewell farewell) {
        this.farewell = farewell;
        this.sender = sender;
        this.pauses = pauses;
        this.upstreams = upstreams;
        lateRequests = new LateRequestGuard(pauses);
        earliestArrivalNanos = pauses.earliestArrival(acceptedAtNanos);
    }

    @Override
    public void awaitsItsLogin() {
        unansweredAtNanos = System.nanoTime();
    }

    @Override
    public void authenticated(String shown) {
        token = Optional.of(shown);
        sender.authenticated(shown);
    }

    @Override
    public void handle(KafkaRequest request) {
        if (!greeting.admits(request)) {
            return;
        }
        if (acquired == null) {
            acquired = upstreams.acquire(token);
        }
        Upstream upstream = acquired;
        if (justFetched && request.api() != Api.FETCH) {
            hurry();
        }
        justFetched = request.api() == Api.FETCH;
        if (request.api() == Api.METADATA) {
            impatient.noteMetadata(request);
        }
        Runnable route =
                routeOf(upstream, request, request.api().ordering().takesClaim() ? pausedFromNow() : () -> false);
        if (request.api() == Api.PRODUCE
                || request.api() == Api.API_VERSIONS
                || (request.api() == Api.INIT_PRODUCER_ID && !CoordinatorApis.needsCoordinator(request))) {
            route.run();
            return;
        }
        if (deleter == null) {
            boolean followsGreeting = request.lateness().followsGreeting();
            deleter = upstream.deletions.newClient(new Guest(
                    sender.clientKey(request),
                    ThreadLocalRandom.current().nextLong(),
                    sender.server(),
                    followsGreeting ? unansweredAtNanos : acceptedAtNanos,
                    followsGreeting ? 0 : acceptedAtNanos - earliestArrivalNanos,
                    request.clientHost(),
                    request.clientId()));
        }
        if (request.api().changesTopics()) {
            Retirable socket = request.lateness().retirable();
            upstream.onQueryThread(() -> upstream.deletions.changesTopics(deleter(), socket));
        }
        sender.admit(request, task -> submit(upstream.queryEngine, request, task));
        inTurn(upstream, request, () -> query(request, route));
    }

    @Override
    public @Nullable Throttles throttles() {
        Upstream upstream = acquired;
        return upstream == null ? null : upstream.principal.throttles();
    }

    private BooleanSupplier pausedFromNow() {
        long before = pauses.count();
        return () -> pauses.count() != before;
    }

    private void inTurn(Upstream upstream, KafkaRequest request, Runnable query) {
        CompletableFuture<Void> turn = turns.turnOf(request);
        if (turn.isDone()) {
            submit(upstream.queryEngine, request, query);
            return;
        }
        // Nothing would stop what it started after this session's end.
        Runnable unlessEnded = () -> {
            if (request.hasLostItsClient()) {
                request.answerNothing();
            } else {
                query.run();
            }
        };
        var unused = turn.thenRun(() -> submit(upstream.queryEngine, request, unlessEnded))
                .exceptionally(request::fail);
    }

    @Override
    public void hurry() {
        Upstream upstream = acquired;
        if (upstream != null) {
            upstream.onQueryThread(() -> fetches(upstream).hurry());
        }
    }

    private static void submit(ClientLoop engine, KafkaRequest request, Runnable work) {
        engine.submit(() -> request.guarded(work), () -> request.hangUp("the gateway is stopping"));
    }

    private void query(KafkaRequest request, Runnable route) {
        if (request.api().isHarmfulIfLate() && lateRequests.mayBeLate(request)) {
            request.hangUp(LateRequestGuard.REASON);
        } else {
            route.run();
        }
    }

    /**
     * It has no default, so a request without a route doesn't compile.
     *
     * @param wasPaused for a change: whether this process has been paused since it came
     */
    private Runnable routeOf(Upstream upstream, KafkaRequest request, BooleanSupplier wasPaused) {
        return switch (request.api()) {
            case CREATE_TOPICS, CREATE_PARTITIONS, ALTER_CONFIGS, INCREMENTAL_ALTER_CONFIGS ->
                () -> passOn(forwarder(upstream), request, wasPaused);
            case API_VERSIONS -> () -> greet(upstream, request);
            case SASL_HANDSHAKE, SASL_AUTHENTICATE -> () -> ExpiringLogin.refuse(request);
            case INIT_PRODUCER_ID ->
                CoordinatorApis.needsCoordinator(request)
                        ? () -> transactions(upstream).initProducerId(request)
                        : () -> CoordinatorApis.initProducerId(request);
            case ADD_PARTITIONS_TO_TXN -> () -> transactions(upstream).addPartitions(request);
            case ADD_OFFSETS_TO_TXN -> () -> transactions(upstream).addOffsets(request);
            case END_TXN -> () -> transactions(upstream).end(request);
            case TXN_OFFSET_COMMIT -> () -> transactions(upstream).commitOffsets(request);
            case DESCRIBE_PRODUCERS ->
                () -> forwarder(upstream)
                        .inTurn(request, () -> forward(upstream, request, new DescribeProducersCall(request)));
            case LIST_TRANSACTIONS -> () -> transactions(upstream).list(request);
            case DESCRIBE_TRANSACTIONS -> () -> transactions(upstream).describe(request);

            case PRODUCE -> () -> produce(upstream, request);
            case FETCH -> () -> fetch(upstream, request);
            case LIST_OFFSETS -> () -> listOffsets(upstream, request);
            case METADATA -> () -> metadata(upstream).handle(request, wasPaused);
            case DELETE_TOPICS -> () -> upstream.deletions.delete(deleter(), request);
            case DELETE_RECORDS -> () -> deleteRecords(forwarder(upstream), request, wasPaused);
            case DESCRIBE_CONFIGS -> () -> describeConfigs(forwarder(upstream), request);
            case DESCRIBE_CLUSTER -> () -> describeCluster(upstream, request);
            case DESCRIBE_LOG_DIRS -> () -> describeLogDirs(forwarder(upstream), request);
            case FIND_COORDINATOR ->
                () -> groups(upstream)
                        .findCoordinator(
                                request, upstream.tier.brokerFor(request).id());
            case JOIN_GROUP -> () -> groups(upstream).join(request);
            case SYNC_GROUP -> () -> groups(upstream).sync(request);
            case HEARTBEAT -> () -> groups(upstream).heartbeat(request);
            case CONSUMER_GROUP_HEARTBEAT -> () -> groups(upstream).consumerHeartbeat(request);
            case CONSUMER_GROUP_DESCRIBE -> () -> groups(upstream).describeConsumers(request);
            case LEAVE_GROUP -> () -> groups(upstream).leave(request);
            case OFFSET_COMMIT -> () -> groups(upstream).commit(request);
            case OFFSET_FETCH -> () -> groups(upstream).fetchOffsets(request);
            case OFFSET_DELETE -> () -> groups(upstream).deleteOffsets(request);
            case LIST_GROUPS -> () -> groups(upstream).listAll(request);
            case DESCRIBE_GROUPS -> () -> groups(upstream).describe(request);
            case DELETE_GROUPS -> () -> groups(upstream).delete(request);
        };
    }

    /** For a request that any node can serve, and whose answer names no node. A read is repeated freely, and a change never. */
    private static void passOn(Forwarder forwarder, KafkaRequest request, BooleanSupplier wasPaused) {
        Invariant.check(request.api().target() == Api.Target.ANY_NODE, "only some nodes can serve this request");
        if (request.api().ordering() == Ordering.CHANGES_NOTHING) {
            forwarder.forward(
                    request,
                    readIfSound(request, request.api().key().messageType.newRequest()));
        } else {
            forwarder.forwardUnlessLate(request, VerbatimCall.toAnyNode(request, CHANGE), wasPaused);
        }
    }

    private void greet(Upstream upstream, KafkaRequest request) {
        greeting.answer(
                request, Objects.requireNonNullElse(upstream.queryEngine.clusterId(), ""), upstream.tier::isKnownAs);
    }

    private void produce(Upstream upstream, KafkaRequest request) {
        PendingProduce production = PendingProduce.of(this, request, pauses.earliestArrival(request.arrivedAtNanos()));
        if (producer == null) {
            LaneConnection connection = new LaneConnection(request);
            if (!farewell.admits(connection, production.isAwaited())) {
                request.hangUp("the gateway is stopping");
                return;
            }
            producer = connection;
        }
        production.askToPause(farewell.pauseMillis());
        plainOrder.note(request, production);
        AppendRouter router = production.isTransactional() ? upstream.transactionalAppends : upstream.appends;
        impatient.inTurn(
                request, production, () -> submit(upstream.appendEngine, request, () -> router.add(production)));
    }

    private void fetch(Upstream upstream, KafkaRequest request) {
        if (starts != null) {
            starts.fetched(request);
        }
        fetches(upstream).handle(request);
    }

    private void listOffsets(Upstream upstream, KafkaRequest request) {
        forward(
                upstream,
                request,
                new ListOffsetsCall(request)
                        .telling((questions, answer) -> starts(upstream).told(request, questions, answer)));
    }

    private void describeCluster(Upstream upstream, KafkaRequest request) {
        SingleBroker broker = upstream.tier.brokerFor(request);
        forward(
                upstream,
                request,
                readIfSound(request, new DescribeClusterRequestData())
                        .onAnswer(response -> request.answer(broker.cluster(response))));
    }

    private static void describeLogDirs(Forwarder forwarder, KafkaRequest request) {
        forwarder.inTurn(request, () -> forwarder.forward(request, new DescribeLogDirsCall(request, forwarder.ring())));
    }

    private static void describeConfigs(Forwarder forwarder, KafkaRequest request) {
        Runnable send = () -> forwarder.forward(request, readIfSound(request, new DescribeConfigsRequestData()));
        if (AdminApis.describesMany(request)) {
            forwarder.inTurn(request, send);
        } else {
            send.run();
        }
    }

    /** A node would hang up on a malformed one, which would then be tried again and again, and keep its turn meanwhile. */
    private static VerbatimCall readIfSound(KafkaRequest request, ApiMessage empty) {
        request.parse(empty);
        return VerbatimCall.toAnyNode(request, RetryPolicy.READ);
    }

    private static void deleteRecords(Forwarder forwarder, KafkaRequest request, BooleanSupplier wasPaused) {
        RecordDeletions deletions = new RecordDeletions(request);
        forwarder.forwardUnlessLate(
                request,
                new EndsCall(
                        deletions.items(),
                        items -> forwarder.forwardUnlessLate(
                                request, new DeleteRecordsCall(request, deletions, items), wasPaused)),
                wasPaused);
    }

    private void forward(Upstream upstream, KafkaRequest request, Call<?> call) {
        forwarder(upstream).forward(request, call);
    }

    private Deletions.Client deleter() {
        return Objects.requireNonNull(deleter);
    }

    private Forwarder forwarder(Upstream upstream) {
        if (forwarder == null) {
            forwarder = upstream.newForwarder();
            forwarder.actFor(deleter().guest());
        }
        return forwarder;
    }

    private MetadataRouter metadata(Upstream upstream) {
        if (metadata == null) {
            metadata = new MetadataRouter(upstream, forwarder(upstream), lateRequests);
        }
        return metadata;
    }

    private GroupRouter groups(Upstream upstream) {
        if (groups == null) {
            groups = new GroupRouter(forwarder(upstream), upstream.waitingGroupBytes(), upstream.address())
                    .noting(starts(upstream));
        }
        return groups;
    }

    private StartingPoints starts(Upstream upstream) {
        if (starts == null) {
            starts = new StartingPoints(
                    upstream.waitingGroupBytes().shareOf(upstream.principal),
                    SystemClock.INSTANCE,
                    forwarder(upstream));
        }
        return starts;
    }

    private TransactionRouter transactions(Upstream upstream) {
        return new TransactionRouter(forwarder(upstream));
    }

    private FetchRouter fetches(Upstream upstream) {
        if (fetches == null) {
            fetches = upstream.newFetchRouter();
        }
        return fetches;
    }

    @Override
    public void end() {
        sender.end();
        Upstream upstream = acquired;
        if (upstream == null) {
            return;
        }
        if (producer != null) {
            farewell.ended(producer);
            upstream.appendEngine.submit(
                    () -> {
                        upstream.appends.disconnected(this);
                        upstream.transactionalAppends.disconnected(this);
                    },
                    () -> {});
        }
        upstream.queryEngine.submit(() -> stopQueries(upstream), () -> {});
        upstreams.release(token, upstream);
    }

    private void stopQueries(Upstream upstream) {
        if (deleter != null) {
            upstream.deletions.disconnected(deleter());
        }
        if (starts != null) {
            starts.forget();
        }
        Stream.of(forwarder, fetches).filter(Objects::nonNull).forEach(upstream.queryEngine::stop);
    }
}
