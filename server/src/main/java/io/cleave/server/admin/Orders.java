package io.cleave.server.admin;

import io.cleave.core.coordinator.request.Cut;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.FormatOrder;
import io.cleave.server.admin.api.Json;
import io.cleave.server.admin.api.PaceOrder;
import io.cleave.server.admin.api.PolicyOrder;
import io.cleave.server.admin.api.SplitOrder;
import io.cleave.server.admin.http.HttpCall;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the bodies of calls into the coordinator's requests. What depends on the table is for it to check. */
final class Orders {
    private Orders() {}

    static OperatorRequest split(HttpCall call) {
        SplitOrder order = Json.read(call.body(), SplitOrder.class);
        return new OperatorRequest.Divide(
                partition(order), cut(order), destinations(order), termsAlone(order, call), order.dryRun());
    }

    static OperatorRequest move(HttpCall call) {
        SplitOrder order = uncut(call);
        return new OperatorRequest.Move(partition(order), destinations(order), termsAlone(order, call), order.dryRun());
    }

    static OperatorRequest merge(HttpCall call) {
        SplitOrder order = uncut(call);
        Long neighbour = order.with();
        if (neighbour == null || neighbour < 0) {
            throw AdminException.invalid("'with' must be the id of the neighbour to merge with");
        }
        return new OperatorRequest.Move(
                partition(order), destinations(order), terms(order, neighbour, call), order.dryRun());
    }

    static OperatorRequest pace(HttpCall call) {
        Integer pace = Json.read(call.body(), PaceOrder.class).topicsPerSecond();
        if (pace == null) {
            throw AdminException.invalid("give 'topics_per_second'; 0 is no limit");
        }
        return new OperatorRequest.SetPace(call.id(), pace, call.caller());
    }

    static OperatorRequest policy(HttpCall call) {
        PolicyOrder order = Json.read(call.body(), PolicyOrder.class);
        Policy policy = new Policy(
                order.splitAbove(),
                Objects.requireNonNullElse(order.mergeBelow(), order.splitAbove() / 4),
                Objects.requireNonNullElse(order.windowMs(), Policy.DEFAULT.windowMs()),
                Objects.requireNonNullElse(order.cooldownMs(), Policy.DEFAULT.cooldownMs()),
                Objects.requireNonNullElse(order.atOnce(), Policy.DEFAULT.atOnce()));
        boolean enabled = Objects.requireNonNullElse(order.enabled(), policy.hasLimits());
        if (!enabled && policy.hasLimits()) {
            throw AdminException.invalid("a policy that is off has no limits; leave out 'enabled' or the limits");
        }
        return new OperatorRequest.SetPolicy(policy.relieving(enabled), call.caller());
    }

    static OperatorRequest formatLevel(HttpCall call) {
        int level = Json.read(call.body(), FormatOrder.class).level();
        if (level < FormatLevel.FIRST) {
            throw AdminException.invalid("give 'level', the format level to raise the cluster to");
        }
        return new OperatorRequest.RaiseFormatLevel(level, call.caller());
    }

    static OperatorRequest drain(HttpCall call, boolean draining) {
        return new OperatorRequest.Drain(node(call), draining, call.caller());
    }

    /** An option that was ignored, such as {@code dry_run}, could make an order do what its caller meant to avoid. */
    static HttpCall withoutOptions(HttpCall call) {
        Map<?, ?> given = new String(call.body(), StandardCharsets.UTF_8).isBlank()
                ? Map.of()
                : Json.read(call.body(), Map.class);
        if (!given.isEmpty()) {
            throw AdminException.invalid("this request takes no fields, so it can't honour " + given.keySet());
        }
        return call;
    }

    static int node(HttpCall call) {
        return node(call.id());
    }

    static int node(long id) {
        if (id > Incarnation.MAX_NODE_ID) {
            throw AdminException.unknown("there is no node " + id + "; 'cleave node list' shows them");
        }
        return (int) id;
    }

    private static SplitOrder uncut(HttpCall call) {
        SplitOrder order = Json.read(call.body(), SplitOrder.class);
        if (order.ways() != null || order.by() != null || order.at() != null || order.isolate() != null) {
            throw AdminException.invalid("'ways', 'by', 'at' and 'isolate' are only for a split");
        }
        return order;
    }

    private static long partition(SplitOrder order) {
        String partition = Objects.requireNonNullElse(order.partition(), "");
        return partition.equals("busiest")
                ? OperatorRequest.BUSIEST
                : HttpCall.number(partition, "a partition that isn't 'busiest'");
    }

    private static Cut cut(SplitOrder order) {
        List<String> at = order.at();
        String isolate = order.isolate();
        boolean inShares = order.ways() != null || order.by() != null;
        if (Stream.of(inShares, at != null, isolate != null)
                        .filter(given -> given)
                        .count()
                > 1) {
            throw AdminException.invalid("choose one way to cut: 'ways' and 'by', or 'at', or 'isolate'");
        }
        if (at != null) {
            return new Cut.At(at.stream().map(Orders::hash).toList());
        }
        if (isolate != null) {
            return new Cut.Isolating(isolate);
        }
        int ways = Objects.requireNonNullElse(order.ways(), 2);
        return switch (Objects.requireNonNullElse(order.by(), "load")) {
            case "load" -> new Cut.ByLoad(ways);
            case "topics" -> new Cut.ByTopics(ways);
            default -> throw AdminException.invalid("a cut is by 'load' or by 'topics', not '" + order.by() + "'");
        };
    }

    static long hash(@Nullable String text) {
        if (text == null || !text.matches("[0-9a-fA-F]{16}")) {
            throw AdminException.invalid("a point on the ring is 16 hex digits, not '" + text + "'");
        }
        return HashRange.parse(text);
    }

    private static List<Integer> destinations(SplitOrder order) {
        List<Integer> nodes = Objects.requireNonNullElse(order.to(), List.of());
        if (nodes.stream().anyMatch(Objects::isNull)) {
            throw AdminException.invalid("'to' is a list of nodes' ids");
        }
        return nodes;
    }

    private static Split.Terms termsAlone(SplitOrder order, HttpCall call) {
        if (order.with() != null) {
            throw AdminException.invalid("'with' is only for a merge");
        }
        return terms(order, Split.Terms.NO_NEIGHBOUR, call);
    }

    private static Split.Terms terms(SplitOrder order, long mergeWith, HttpCall call) {
        return new Split.Terms(
                order.topicsPerSecond(),
                order.hold(),
                mergeWith,
                call.caller(),
                Objects.requireNonNullElse(order.key(), ""));
    }
}
