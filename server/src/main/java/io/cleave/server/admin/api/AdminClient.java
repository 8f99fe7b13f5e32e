package io.cleave.server.admin.api;

import io.cleave.common.Credentials;
import io.cleave.common.HostNames;
import io.cleave.core.coordinator.request.Basis;
import io.cleave.core.metrics.ClusterWaits;
import io.cleave.core.metrics.LatencyHistory;
import io.cleave.core.metrics.SplitLatency;
import io.cleave.core.ring.Address;
import io.cleave.server.log.retention.CopyReport;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Calls the admin API of whichever coordinator answers. A call keeps trying the endpoints in turn until its timeout,
 * so it rides out a change of lease holder, and throws {@link AdminException} if it is refused or time runs out. Any
 * thread may use it.
 */
public final class AdminClient {
    /** Long enough for a lease holder to survey and commit, and short enough to get away from a frozen one. */
    private static final Duration ATTEMPT = Duration.ofSeconds(4);

    private static final Duration BETWEEN_ATTEMPTS = Duration.ofMillis(50);

    private static final byte[] NO_BODY = new byte[0];

    private final List<Address> endpoints;
    private final Duration timeout;
    private final Map<String, String> headers;
    private final @Nullable SSLSocketFactory tls;
    private volatile int preferred;

    /** @param credentials null for a cluster without security */
    public AdminClient(List<Address> endpoints, Duration timeout, @Nullable Credentials credentials) {
        tls = credentials == null ? null : trusting(credentials.authority());
        headers = credentials == null
                ? Map.of(Http.CALLER, System.getProperty("user.name", ""))
                : Map.of(Http.AUTHORIZATION, Http.BEARER + credentials.checkedToken());
        this.endpoints = List.copyOf(endpoints);
        this.timeout = timeout;
    }

    /** One that may be old is returned only if no other coordinator has a better one. */
    public StatusView status() {
        long deadline = deadline();
        StatusView first = get("/v1/status", StatusView.class);
        int answered = preferred;
        int steps = endpoints.size()
                * endpoints.stream().mapToInt(HostNames.SYSTEM::count).max().orElse(1);
        for (int step = 1; first.mayBeOld() && step < steps && deadline - System.nanoTime() > 0; step++) {
            int turn = (answered + step) % endpoints.size();
            HostNames.SYSTEM.onFailure(endpoints.get(turn)).run();
            try {
                StatusView other = attempt(
                        endpoints.get(turn), "GET", "/v1/status", headers, NO_BODY, left(deadline), StatusView.class);
                if (!other.mayBeOld()) {
                    preferred = turn;
                    return other;
                }
            } catch (AdminException unanswered) {
                // The first answer says that it may be old, and is better than none.
            }
        }
        return first;
    }

    /** Empty if any one process may be stopped. */
    public List<String> obstaclesToRestart() {
        return List.of(get(Http.OBSTACLES, String[].class));
    }

    /** For a store member's metrics port. Returns once that member serves. */
    public void found() {
        call(deadline(), (endpoint, wait) -> attempt(endpoint, "POST", Http.FOUND, headers, NO_BODY, wait, Map.class));
    }

    /** In hash order. */
    public List<PartitionView> partitions() {
        return List.of(get("/v1/partitions", PartitionView[].class));
    }

    /** Oldest first: the open ones and the last few that ended, rebalancing moves included. */
    public List<SplitView> splits() {
        return List.of(get("/v1/splits", SplitView[].class));
    }

    public SplitView split(long id) {
        return get("/v1/splits/" + id, SplitView.class);
    }

    /** Returns once the intent is committed. */
    public SplitLatency splitLatency(long id) {
        return get("/v1/splits/" + id + "/latency", SplitLatency.class);
    }

    /** One sample a second, oldest first. */
    public List<LatencyHistory.Sample> latencyAfter(long wallMillis) {
        return List.of(get("/v1/latency?after_ms=" + wallMillis, LatencyHistory.Sample[].class));
    }

    /** Nothing is known while the lease holder is of a version that doesn't measure them. */
    public ClusterWaits waits() {
        try {
            return get("/v1/waits", ClusterWaits.class);
        } catch (AdminException e) {
            if (e.status() == HttpURLConnection.HTTP_NOT_FOUND) {
                return ClusterWaits.UNKNOWN;
            }
            throw e;
        }
    }

    public LatencyHistory.Recent recentLatency(int busiestPartitions) {
        return get("/v1/latency/recent?busiest=" + busiestPartitions, LatencyHistory.Recent.class);
    }

    public SplitView startSplit(SplitOrder order) {
        return post("/v1/splits", order, SplitView.class);
    }

    public SplitView startMove(SplitOrder order) {
        return post("/v1/moves", order, SplitView.class);
    }

    public SplitView startMerge(SplitOrder order) {
        return post("/v1/merges", order, SplitView.class);
    }

    public SplitView abort(long split) {
        return post("/v1/splits/" + split + "/abort", Map.of(), SplitView.class);
    }

    public SplitView hold(long split, boolean held) {
        return post("/v1/splits/" + split + (held ? "/hold" : "/release"), Map.of(), SplitView.class);
    }

    public SplitView setPace(long split, int topicsPerSecond) {
        return post("/v1/splits/" + split + "/pace", new PaceOrder(topicsPerSecond), SplitView.class);
    }

    public NodeView drain(int node, boolean draining) {
        return post("/v1/nodes/" + node + (draining ? "/drain" : "/undrain"), Map.of(), NodeView.class);
    }

    /** Changes nothing, and throws what {@link #acceptLoss} would if the node is unknown or isn't running. */
    public void checkLossCanBeAccepted(int node) {
        basisFor("/v1/nodes/" + node + "/accept-loss", deadline());
    }

    public NodeView acceptLoss(int node) {
        return post("/v1/nodes/" + node + "/accept-loss", Map.of(), NodeView.class);
    }

    public CopyReport copies() {
        return get("/v1/copies", CopyReport.class);
    }

    public PolicyView policy() {
        return get("/v1/policy", PolicyView.class);
    }

    public PolicyView setPolicy(PolicyOrder order) {
        return post("/v1/policy", order, PolicyView.class);
    }

    public PolicyView pin(long partition, boolean pinned) {
        return post("/v1/partitions/" + partition + (pinned ? "/pin" : "/unpin"), Map.of(), PolicyView.class);
    }

    public FormatView format() {
        return get("/v1/format", FormatView.class);
    }

    /** This can't be undone. */
    public FormatView raiseFormatLevel(int level) {
        return post("/v1/format", new FormatOrder(level), FormatView.class);
    }

    public RetentionView retention() {
        return get("/v1/retention", RetentionView.class);
    }

    public RetentionView setRetention(RetentionOrder order) {
        return post("/v1/retention", order, RetentionView.class);
    }

    /** By prefix. */
    public List<FamilyView> families() {
        return List.of(get("/v1/families", FamilyView[].class));
    }

    /** Returns all families. */
    public List<FamilyView> addFamily(FamilyView family) {
        return List.of(post("/v1/families", family, FamilyView[].class));
    }

    /** Returns the other families. */
    public List<FamilyView> removeFamily(String prefix, boolean confirm) {
        return List.of(post("/v1/families/remove", new FamilyRemoval(prefix, confirm), FamilyView[].class));
    }

    /** The valid ones, by name. */
    public List<TokenView> tokens() {
        return List.of(get("/v1/tokens", TokenView[].class));
    }

    public TokenChangeView addToken(TokenOrder order) {
        return post("/v1/tokens", order, TokenChangeView.class);
    }

    public TokenChangeView limitToken(String name, TokenLimits limits) {
        return post(tokenPath(name) + "/limit", limits, TokenChangeView.class);
    }

    public TokenChangeView revokeToken(String name) {
        return post(tokenPath(name) + "/revoke", Map.of(), TokenChangeView.class);
    }

    private static String tokenPath(String name) {
        return "/v1/tokens/" + URLEncoder.encode(name, StandardCharsets.UTF_8);
    }

    public LocationView locate(String topic) {
        return get("/v1/locate?topic=" + URLEncoder.encode(topic, StandardCharsets.UTF_8), LocationView.class);
    }

    /** @param cursor the previous page's {@code next}, or empty for the first page */
    public TopicListView topics(String prefix, String cursor) {
        String query = "prefix=" + URLEncoder.encode(prefix, StandardCharsets.UTF_8)
                + (cursor.isEmpty() ? "" : "&cursor=" + URLEncoder.encode(cursor, StandardCharsets.UTF_8));
        return get("/v1/topics?" + query, TopicListView.class);
    }

    /** The newest writes to the table, oldest first: all, or all but the records of progress and adoptions. */
    public List<CommitView> history(int limit, boolean all) {
        return List.of(get("/v1/history?limit=" + limit + "&all=" + all, CommitView[].class));
    }

    /** One GET of any path at one coordinator, as a browser or Prometheus sends it. */
    public Http.Reply fetch(Address endpoint, String path) throws IOException {
        return Http.send(tls, endpoint, "GET", path, headers, NO_BODY, timeout);
    }

    private static SSLSocketFactory trusting(Path authority) {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, Credentials.trusting(authority).getTrustManagers(), null);
            return context.getSocketFactory();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private <T> T get(String path, Class<T> type) {
        return call(deadline(), (endpoint, wait) -> attempt(endpoint, "GET", path, headers, NO_BODY, wait, type));
    }

    /** Every attempt carries the same basis, so one that was given up can't undo a later change. */
    private <T> T post(String path, Object body, Class<T> type) {
        long deadline = deadline();
        byte[] json = Json.write(body).getBytes(StandardCharsets.UTF_8);
        BasisView first = basisFor(path, deadline);
        AtomicInteger attempts = new AtomicInteger();
        try {
            return call(deadline, (endpoint, wait) -> {
                BasisView basis = attempts.getAndIncrement() == 0
                        ? first
                        : BasisView.of(first.toBasis().again());
                Map<String, String> based = new HashMap<>(headers);
                based.put(Http.BASIS, basis.basis());
                return attempt(endpoint, "POST", path, based, json, wait, type);
            });
        } catch (AdminException last) {
            throw attempts.get() > 1 ? last.afterLostAnswer() : last;
        }
    }

    /** A caller that may not even read sends its change all the same, so that the audit log shows what it tried. */
    private BasisView basisFor(String path, long deadline) {
        String target = BasisView.targetFor(path);
        try {
            return call(
                    deadline,
                    (endpoint, wait) -> attempt(endpoint, "GET", target, headers, NO_BODY, wait, BasisView.class));
        } catch (AdminException e) {
            if (e.status() == AdminException.UNAUTHENTICATED || e.status() == AdminException.FORBIDDEN) {
                return BasisView.of(Basis.of(0));
            }
            throw e;
        }
    }

    private long deadline() {
        return System.nanoTime() + timeout.toNanos();
    }

    private static Duration left(long deadline) {
        return Duration.ofNanos(Math.min(ATTEMPT.toNanos(), deadline - System.nanoTime()));
    }

    private <T> T call(long deadline, BiFunction<Address, Duration, T> attempt) {
        AdminException earlier = null;
        for (int turn = preferred; ; turn = (turn + 1) % endpoints.size()) {
            Runnable tryAnotherAddress = HostNames.SYSTEM.onFailure(endpoints.get(turn));
            try {
                T answer = attempt.apply(endpoints.get(turn), left(deadline));
                preferred = turn;
                return answer;
            } catch (AdminException e) {
                preferred = (turn + 1) % endpoints.size();
                tryAnotherAddress.run();
                boolean lastChance = deadline - System.nanoTime() < 2 * BETWEEN_ATTEMPTS.toNanos();
                if (e.isFinal() || lastChance || Thread.currentThread().isInterrupted()) {
                    throw earlier == null ? e : e.after(earlier);
                }
                earlier = e;
            }
            LockSupport.parkNanos(BETWEEN_ATTEMPTS.toNanos());
        }
    }

    private <T> T attempt(
            Address endpoint,
            String method,
            String path,
            Map<String, String> head,
            byte[] body,
            Duration wait,
            Class<T> type) {
        Http.Reply reply;
        try {
            reply = Http.send(tls, endpoint, method, path, head, body, wait);
        } catch (IOException e) {
            throw AdminException.unavailable(
                    "no coordinator answers at %s (%s). Is the cluster up, and is that its admin port? A secure one needs its own --ca and --token-file."
                            .formatted(endpoint, e.getMessage()));
        }
        if (!reply.contentType().startsWith(Http.JSON)) {
            throw AdminException.unavailable("what listens at " + endpoint + " is not Cleave's admin API");
        }
        return reply.read(type);
    }
}
