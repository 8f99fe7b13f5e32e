package io.cleave.gateway;

import io.cleave.client.ClientListener;
import io.cleave.client.internal.net.ClientLoop;
import io.cleave.client.internal.net.Login;
import io.cleave.client.internal.transport.Transport;
import io.cleave.common.Credentials;
import io.cleave.common.SystemClock;
import io.cleave.core.Bugs;
import io.cleave.core.access.Scope;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.Ring;
import io.cleave.gateway.api.Deletions;
import io.cleave.gateway.api.Tier;
import io.cleave.gateway.api.TopicLists;
import io.cleave.gateway.fetch.FetchMemory;
import io.cleave.gateway.fetch.FetchRouter;
import io.cleave.gateway.forward.Forwarder;
import io.cleave.gateway.produce.AppendRouter;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.kafka.api.GatewayRoll;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.security.Principal;
import io.cleave.server.security.Throttles;
import io.cleave.server.security.Tokens;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The gateway's connections to the cluster for the clients that show one token, which it shows the nodes in turn.
 * Appends have a thread and a copy of the ring to themselves, so that a reader of 50,000 topics doesn't delay a writer.
 */
final class Upstream implements ClientListener {
    private static final Logger LOG = LoggerFactory.getLogger(Upstream.class);
    private static final Duration CONTACT_TIMEOUT = Duration.ofSeconds(5);

    /** On the query thread, which all tokens share. */
    private static final Duration TURN = Duration.ofMillis(50);

    final ClientLoop appendEngine;
    final ClientLoop queryEngine;
    final AppendRouter appends;

    /** An owner may hold these for their coordinator, and answers a connection in order. So they have connections of their own. */
    final AppendRouter transactionalAppends;

    final Deletions deletions;
    final TopicLists lists;
    final Tier tier;

    /** The nodes check the token's scope, so here it stands only for its quota, its share of memory and its end. */
    final Principal principal;

    private final MemoryPool responses;
    private final FetchMemory fetchMemory;

    private final Map<Address, String> scopes = new ConcurrentHashMap<>();
    private final UpstreamThrottle writeThrottle = new UpstreamThrottle();
    private final UpstreamThrottle readThrottle = new UpstreamThrottle();

    /** What every token's clients share. */
    record Shared(
            GatewayOptions options,
            EventLoop appendThread,
            EventLoop queryThread,
            Executor listThread,
            MemoryPools budgets,
            AtomicLong heldAppendBytes,
            long crowdedBytes,
            MemoryPool waitingGroupBytes,
            FetchMemory fetchMemory,
            boolean isInNode,
            UnaryOperator<Address> dialled) {}

    private final Shared shared;

    /** @param token null if the cluster isn't secure */
    Upstream(Shared shared, @Nullable String token, List<Address> nodes) {
        this.shared = shared;
        principal = token == null
                ? Principal.anonymous(AuditLog.NONE)
                : new Principal(nameOf(token), Scope.EVERYTHING, AuditLog.NONE);
        responses = shared.budgets().responses().shareOf(principal);
        fetchMemory = shared.fetchMemory().newShare();
        GatewayOptions options = shared.options();
        Login login = token == null
                ? null
                : new Login(new Credentials(options.keys().orElseThrow().authorityFile(), token))
                        .withToken(token, this::loginAnswered);
        appendEngine = new ClientLoop(shared.appendThread(), nodes, this, login);
        queryEngine = new ClientLoop(shared.queryThread(), nodes, this, login);
        appendEngine.dialVia(shared.dialled());
        queryEngine.dialVia(shared.dialled());
        // A node's answer is in memory several times over before any budget can count it.
        queryEngine.limitResponses(Runtime.getRuntime().maxMemory() / 8);
        if (token != null) {
            queryEngine.takeTurns(TURN);
        }

        Function<Transport, AppendRouter> router = transport ->
                new AppendRouter(transport, SystemClock.INSTANCE, shared.heldAppendBytes(), shared.crowdedBytes());
        appends = appendEngine.start(router);
        transactionalAppends = appendEngine.start(router);
        deletions = queryEngine.start(transport -> new Deletions(queryEngine, SystemClock.INSTANCE));
        tier = new Tier(options.advertised(), newForwarder(), token != null);
        lists = new TopicLists(
                newForwarder(), tier::brokerForList, responses, this::onQueryThread, shared.listThread());
        appendEngine.stepSoon();
        queryEngine.stepSoon();
        shared.queryThread()
                .schedule(Bugs.guarded(this::warnIfNoRing), CONTACT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        if (!shared.isInNode() && token != null) {
            announceUntilClosed();
        }
    }

    private void announceUntilClosed() {
        queryEngine.submit(
                () -> {
                    tier.announce();
                    var unused = shared.queryThread()
                            .schedule(
                                    Bugs.guarded(this::announceUntilClosed),
                                    GatewayRoll.ANNOUNCED_EVERY.toMillis(),
                                    TimeUnit.MILLISECONDS);
                },
                () -> {});
    }

    /** Only the nodes know its real name. */
    private static String nameOf(String token) {
        return Tokens.digest(token).substring(0, 16);
    }

    /**
     * Nodes close the connections of a token that is revoked or has a new scope, and the spare one to the controller is opened
     * again at once. Each node is compared only with itself, since they hear of a change at different times.
     */
    private void loginAnswered(Login.Verdict verdict) {
        String earlier = verdict.scope().isEmpty() ? null : scopes.put(verdict.node(), verdict.scope());
        if (!verdict.accepted() || (earlier != null && !earlier.equals(verdict.scope()))) {
            principal.end();
        } else if (!verdict.scope().isEmpty()) {
            principal.hasScopeAtNodes(verdict.scope());
        }
    }

    @Override
    public void throttled(int node, boolean reads, Duration pause) {
        (reads ? readThrottle : writeThrottle).extendBy(pause);
        principal.setThrottles(new Throttles(writeThrottle, readThrottle, bytes -> 0));
    }

    private void warnIfNoRing() {
        if (queryEngine.ring().version() == Ring.UNKNOWN.version()) {
            LOG.warn(
                    "No node at {} has answered in {} s, and clients wait until one does. Check --bootstrap, and that the"
                            + " gateway has --security-dir if and only if the cluster is secure.",
                    shared.options().bootstrap(),
                    CONTACT_TIMEOUT.toSeconds());
        }
    }

    Address address() {
        return shared.options().advertised();
    }

    MemoryPool waitingGroupBytes() {
        return shared.waitingGroupBytes();
    }

    boolean isOutOfResponseMemory() {
        return !responses.hasRoom();
    }

    Forwarder newForwarder() {
        return queryEngine.start(
                transport -> new Forwarder(transport, SystemClock.INSTANCE, new Random(), this::onQueryThread));
    }

    FetchRouter newFetchRouter() {
        return queryEngine.start(transport ->
                new FetchRouter(transport, SystemClock.INSTANCE, fetchMemory, responses, this::onQueryThread));
    }

    /** The task runs even after closing, since it may have memory to give back. */
    void onQueryThread(Runnable task) {
        queryEngine.submit(task, () -> shared.queryThread().execute(task));
    }

    CompletableFuture<Void> close() {
        return CompletableFuture.allOf(appendEngine.close(), queryEngine.close());
    }
}
