package io.cleave.server.admin;

import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.GroupListView;
import io.cleave.server.admin.api.Http;
import io.cleave.server.admin.api.PolicyView;
import io.cleave.server.admin.api.StatusView;
import io.cleave.server.admin.http.Authorizer;
import io.cleave.server.admin.http.Console;
import io.cleave.server.admin.http.HttpCall;
import io.cleave.server.admin.http.HttpService;
import io.cleave.server.metrics.PrometheusText;
import io.cleave.server.metrics.Samples;
import io.cleave.server.security.Keys;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Every path of the admin API. {@code openapi.yaml} describes them, and a test holds the two together. */
public final class Routes implements HttpService {
    private static final String TEXT = "text/plain; charset=utf-8";

    private final Candidate candidate;
    private final LeaseHolder leaseHolder;
    private final ScrapedHealth scraped;
    private final Map<String, Function<HttpCall, Http.Reply>> routes = new LinkedHashMap<>();

    Routes(Candidate candidate, Optional<Keys> keys) {
        this.candidate = candidate;
        leaseHolder = new LeaseHolder(candidate, keys);
        scraped = new ScrapedHealth(candidate, leaseHolder);
        routes.put("GET /livez", call -> live());
        routes.put("GET /readyz", call -> ready());
        routes.put(
                "GET /metrics",
                call -> new Http.Reply(200, PrometheusText.CONTENT_TYPE, PrometheusText.of(this::collect)));
        routes.put("GET /v1/openapi.yaml", call -> Console.resource("openapi.yaml"));
        json(
                "GET /v1/status",
                call -> ClusterHealth.gather(candidate, leaseHolder).statusForOperator(candidate));
        json(
                "GET " + Http.OBSTACLES,
                call -> ClusterHealth.gather(candidate, leaseHolder).obstaclesToRestart(candidate));
        json("GET /v1/basis", call -> leaseHolder.basis(call));
        json("GET /v1/partitions", call -> views().partitions(call));
        json(
                "GET /v1/heat",
                call -> leaseHolder.heatAfter(
                        HttpCall.number(call.parameter("after_ms").orElse("0"), "after_ms")));
        LatencyApi latency = new LatencyApi(leaseHolder);
        json("GET /v1/latency", latency::samples);
        json("GET /v1/latency/recent", latency::recent);
        json("GET /v1/waits", call -> leaseHolder.overviewFromMemory().waits());
        json("GET /v1/splits/{id}/latency", latency::ofSplit);
        json("GET /v1/copies", call -> leaseHolder.copies());
        json("GET /v1/policy", call -> views().policy());
        RetentionApi retention = new RetentionApi(leaseHolder);
        json("GET /v1/retention", call -> retention.show());
        json("POST /v1/retention", retention::set);
        FamilyApi families = new FamilyApi(leaseHolder);
        json("GET /v1/families", call -> families.list());
        json("POST /v1/families", families::add);
        json("POST /v1/families/remove", families::remove);
        TokenApi tokens = new TokenApi(leaseHolder, keys);
        json("GET /v1/tokens", call -> tokens.list());
        json("POST /v1/tokens", tokens::add);
        json("POST /v1/tokens/{id}/limit", tokens::limit);
        json("POST /v1/tokens/{id}/revoke", call -> tokens.revoke(Orders.withoutOptions(call)));
        json("GET /v1/locate", call -> views().locate(call.parameter("topic").orElse("")));
        TopicPages topics = new TopicPages(candidate);
        json("GET /v1/topics", topics::page);
        json(
                "GET /v1/holders",
                call -> views().holding(topics.find(call.parameter("topic").orElse(""))));
        json("GET /v1/groups", this::groups);
        json("GET /v1/history", new History(candidate)::newest);
        json("GET /v1/splits", call -> views().splits());
        json("GET /v1/splits/{id}", call -> views().split(call.id()));
        order("POST /v1/splits", Orders::split);
        order("POST /v1/moves", Orders::move);
        order("POST /v1/merges", Orders::merge);
        bareOrder("POST /v1/splits/{id}/abort", call -> new OperatorRequest.Abort(call.id(), call.caller()));
        bareOrder("POST /v1/splits/{id}/hold", call -> new OperatorRequest.Hold(call.id(), true, call.caller()));
        bareOrder("POST /v1/splits/{id}/release", call -> new OperatorRequest.Hold(call.id(), false, call.caller()));
        order("POST /v1/splits/{id}/pace", Orders::pace);
        bareOrder("POST /v1/nodes/{id}/drain", call -> Orders.drain(call, true));
        bareOrder(
                "POST /v1/nodes/{id}/accept-loss",
                call -> new OperatorRequest.AcceptLoss(Orders.node(call), call.caller()));
        bareOrder("POST /v1/nodes/{id}/undrain", call -> Orders.drain(call, false));
        json("GET /v1/format", call -> views().format());
        json("POST /v1/format", call -> {
            leaseHolder.ask(Orders.formatLevel(call), call);
            return viewsAfterOrder().format();
        });
        json("POST /v1/policy", call -> {
            leaseHolder.ask(Orders.policy(call), call);
            return viewsAfterOrder().policy();
        });
        json("POST /v1/partitions/{id}/pin", call -> pin(call, true));
        json("POST /v1/partitions/{id}/unpin", call -> pin(call, false));
    }

    private PolicyView pin(HttpCall call, boolean pinned) {
        leaseHolder.ask(new OperatorRequest.Pin(Orders.withoutOptions(call).id(), pinned, call.caller()), call);
        return viewsAfterOrder().policy();
    }

    Set<String> names() {
        return routes.keySet();
    }

    void collect(Samples samples) {
        ClusterMetrics.collect(candidate, scraped, samples);
    }

    @Override
    public boolean isPublic(HttpCall call) {
        return Authorizer.isPublic(call);
    }

    @Override
    public Http.Reply answer(HttpCall call) {
        if (call.forwarded() && !call.forwardedIn().equals(candidate.table().clusterId())) {
            throw AdminException.unavailable(
                    candidate
                            .storeObstacle()
                            .orElse(
                                    "the last lease holder's address now belongs to another cluster, or to a process that is starting; waiting for a coordinator to take the lease"));
        }
        if (Console.isFile(call)) {
            return Console.file(call);
        }
        String path = call.path().replaceFirst("^(/v1/(?:splits|nodes|tokens|partitions))/[^/]+", "$1/{id}");
        Function<HttpCall, Http.Reply> route = routes.get(call.method() + " " + path);
        if (route == null) {
            boolean otherMethod = names().stream().anyMatch(name -> name.endsWith(" " + path));
            throw new AdminException(
                    otherMethod ? 405 : 404,
                    "no_such_route",
                    "there is no %s %s; GET /v1/openapi.yaml describes the API".formatted(call.method(), call.path()));
        }
        if (!call.method().equals("GET") && !call.target().equals(call.path())) {
            throw AdminException.invalid("a change takes no parameters after its path; any options go in its body");
        }
        try {
            return route.apply(call);
        } catch (LeaseHolder.Elsewhere e) {
            return leaseHolder.forward(call);
        }
    }

    private void json(String route, Function<HttpCall, Object> handler) {
        routes.put(route, call -> HttpService.json(200, handler.apply(call)));
    }

    private void order(String route, Function<HttpCall, OperatorRequest> parser) {
        json(route, call -> {
            OperatorAnswer answer = leaseHolder.ask(parser.apply(call), call);
            return answer instanceof OperatorAnswer.OfSplit of
                    ? Views.split(of)
                    : viewsAfterOrder().node(((OperatorAnswer.OfMember) answer).member());
        });
    }

    private void bareOrder(String route, Function<HttpCall, OperatorRequest> parser) {
        order(route, call -> parser.apply(Orders.withoutOptions(call)));
    }

    private GroupListView groups(HttpCall call) {
        if (candidate.table().version() == 0) {
            throw AdminException.unavailable("this process has no table yet, so it doesn't know whom to ask");
        }
        long limit = HttpCall.number(call.parameter("limit").orElse("10"), "'limit'");
        return candidate.groupsFurthestBehind((int) Math.min(limit, GroupListView.MAX_GROUPS));
    }

    private Views views() {
        return leaseHolder.viewsOf(leaseHolder.overview());
    }

    private Views viewsAfterOrder() {
        return leaseHolder.viewsOf(leaseHolder.overviewAfterChange());
    }

    private Http.Reply live() {
        candidate.livenessProblem().ifPresent(problem -> {
            throw AdminException.unavailable(problem);
        });
        return text(TEXT, "live\n");
    }

    private Http.Reply ready() {
        StatusView status = views().status();
        if (!status.serving()) {
            throw AdminException.unavailable(String.join("; ", status.problems()));
        }
        return text(TEXT, "ready\n");
    }

    private static Http.Reply text(String contentType, String body) {
        return new Http.Reply(200, contentType, body.getBytes(StandardCharsets.UTF_8));
    }
}
