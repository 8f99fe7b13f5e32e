package io.cleave.server.admin;

import io.cleave.core.coordinator.Answer;
import io.cleave.core.coordinator.Overview;
import io.cleave.core.coordinator.Request;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.Http;
import io.cleave.server.admin.api.Json;
import io.cleave.server.admin.api.StatusView;
import io.cleave.server.security.Keys;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Every path of the admin API. {@code openapi.yaml} describes them, and a test holds the two together. */
final class Routes {
    private static final String TEXT = "text/plain; charset=utf-8";

    private final Candidate candidate;
    private final LeaseHolder leaseHolder;
    private final Map<String, Function<Call, Http.Reply>> routes = new LinkedHashMap<>();

    Routes(Candidate candidate, Optional<Keys> keys) {
        this.candidate = candidate;
        leaseHolder = new LeaseHolder(candidate, keys);
        routes.put("GET /livez", call -> text(TEXT, "live\n"));
        routes.put("GET /readyz", call -> ready());
        routes.put("GET /metrics", call -> text("text/plain; version=0.0.4; charset=utf-8", metrics()));
        routes.put("GET /v1/openapi.yaml", call -> Console.resource("openapi.yaml"));
        json("GET /v1/status", call -> views().status().withProblems(leaseHolder.copyProblems()));
        json("GET /v1/partitions", call -> views().partitions(call));
        json(
                "GET /v1/heat",
                call -> leaseHolder.heatAfter(
                        Call.number(call.parameter("after_ms").orElse("0"), "after_ms")));
        json("GET /v1/copies", call -> leaseHolder.copies());
        json("GET /v1/policy", call -> views().policy());
        json("GET /v1/locate", call -> views().locate(call.parameter("topic").orElse("")));
        json("GET /v1/history", call -> new History(candidate).newest(call));
        json("GET /v1/splits", call -> views().splits());
        json("GET /v1/splits/{id}", call -> views().split(call.id()));
        order("POST /v1/splits", Orders::split);
        order("POST /v1/moves", Orders::move);
        order("POST /v1/merges", Orders::merge);
        order("POST /v1/splits/{id}/abort", call -> new Request.Abort(call.id(), call.caller()));
        order("POST /v1/splits/{id}/hold", call -> new Request.Hold(call.id(), true, call.caller()));
        order("POST /v1/splits/{id}/release", call -> new Request.Hold(call.id(), false, call.caller()));
        order("POST /v1/splits/{id}/pace", Orders::pace);
        order("POST /v1/nodes/{id}/drain", call -> Orders.drain(call, true));
        order("POST /v1/nodes/{id}/undrain", call -> Orders.drain(call, false));
        json("POST /v1/policy", call -> {
            leaseHolder.ask(Orders.policy(call));
            return views().policy();
        });
    }

    Set<String> names() {
        return routes.keySet();
    }

    Http.Reply answer(Call call) {
        if (Console.isFile(call)) {
            return Console.file(call);
        }
        String path = call.path().replaceFirst("^(/v1/(?:splits|nodes))/[^/]+", "$1/{id}");
        Function<Call, Http.Reply> route = routes.get(call.method() + " " + path);
        if (route == null) {
            boolean otherMethod = names().stream().anyMatch(name -> name.endsWith(" " + path));
            throw new AdminException(
                    otherMethod ? 405 : 404,
                    "no_such_route",
                    "there is no %s %s; GET /v1/openapi.yaml describes the API".formatted(call.method(), call.path()));
        }
        try {
            return route.apply(call);
        } catch (LeaseHolder.Elsewhere e) {
            return leaseHolder.forward(call);
        }
    }

    static Http.Reply json(int status, Object body) {
        return new Http.Reply(status, Http.JSON, (Json.write(body) + "\n").getBytes(StandardCharsets.UTF_8));
    }

    private void json(String route, Function<Call, Object> handler) {
        routes.put(route, call -> json(200, handler.apply(call)));
    }

    private void order(String route, Function<Call, Request> parser) {
        json(route, call -> {
            Answer answer = leaseHolder.ask(parser.apply(call));
            return answer instanceof Answer.OfSplit of
                    ? Views.split(of.split(), of.notes())
                    : views().node(((Answer.OfMember) answer).member());
        });
    }

    private Views views() {
        return new Views(leaseHolder.overview());
    }

    private Http.Reply ready() {
        StatusView status = views().status();
        if (!status.serving()) {
            throw AdminException.unavailable(String.join("; ", status.problems()));
        }
        return text(TEXT, "ready\n");
    }

    /** Never forwarded, so that scraping every candidate counts the cluster once. */
    private String metrics() {
        try {
            Overview overview = leaseHolder.overview();
            return Metrics.ofLeaseHolder(overview, leaseHolder.countCopies());
        } catch (LeaseHolder.Elsewhere e) {
            return Metrics.ofStandby(candidate.table());
        }
    }

    private static Http.Reply text(String contentType, String body) {
        return new Http.Reply(200, contentType, body.getBytes(StandardCharsets.UTF_8));
    }
}
