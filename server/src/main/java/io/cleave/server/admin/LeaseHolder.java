package io.cleave.server.admin;

import io.cleave.core.coordinator.Coordinator;
import io.cleave.core.coordinator.request.Basis;
import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.request.RefusedException;
import io.cleave.core.coordinator.state.HeatHistory;
import io.cleave.core.coordinator.state.Overview;
import io.cleave.core.metrics.LatencyHistory;
import io.cleave.core.table.Leader;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.BasisView;
import io.cleave.server.admin.api.Http;
import io.cleave.server.admin.http.HttpCall;
import io.cleave.server.log.LedgerExtent;
import io.cleave.server.log.retention.CopyReport;
import io.cleave.server.log.retention.ExpiryForecast;
import io.cleave.server.security.Keys;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * The way to the coordinator: in this process if it holds the lease, or else by passing the call on. A holder may have
 * been replaced without knowing, so what it says of the table is said only after the store has checked its fence.
 */
final class LeaseHolder {
    /** A little over the time for which the coordinator keeps a request waiting. */
    private static final Duration TIMEOUT = Duration.ofMillis(3500);

    /** It leaves the status time to count the copies. */
    private static final Duration STATUS_CHECK_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration COUNTING_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration FORWARDING_TIMEOUT = TIMEOUT.plusMillis(250);
    static final String UNCOUNTED =
            "the store doesn't answer. Until a quorum of it is back appends go on, but nothing fails over or splits, and copies can't be counted";

    static final String STILL_COUNTING =
            "the logs' copies are still being counted, which takes a new lease holder a few seconds in a large cluster";

    /** This process doesn't hold the lease. */
    static final class Elsewhere extends RuntimeException {
        private static final long serialVersionUID = 1;

        Elsewhere() {
            super(null, null, false, false);
        }
    }

    private final Candidate candidate;
    private @Nullable Views lastViews;
    private final @Nullable SSLSocketFactory tls;

    LeaseHolder(Candidate candidate, Optional<Keys> keys) {
        tls = keys.map(own -> own.context().getSocketFactory()).orElse(null);
        this.candidate = candidate;
    }

    Overview overview() {
        return confirmed(TIMEOUT, (coordinator, reply) -> reply.complete(coordinator.overview()));
    }

    /** The coordinator gives many callers the same overview, and they share what is worked out from it too. */
    synchronized Views viewsOf(Overview overview) {
        if (lastViews == null || lastViews.overview() != overview) {
            lastViews = new Views(overview);
        }
        return lastViews;
    }

    /** Empty if the store doesn't say whether this process still holds the lease. */
    Optional<Overview> overviewIfConfirmed() {
        try {
            return Optional.of(
                    confirmed(STATUS_CHECK_TIMEOUT, (coordinator, reply) -> reply.complete(coordinator.overview())));
        } catch (AdminException unconfirmed) {
            return Optional.empty();
        }
    }

    /** For a call that has had the fence checked already, or that says that it couldn't. */
    Overview overviewFromMemory() {
        return await((coordinator, reply) -> reply.accept(coordinator.overview()));
    }

    /** Passing the call on now would make the change a second time, and report that one's refusal. */
    Overview overviewAfterChange() {
        try {
            return overviewFromMemory();
        } catch (Elsewhere e) {
            throw AdminException.unavailable(
                    "the change was made, but the lease holder was replaced or overloaded before it could say how things stand");
        }
    }

    BasisView basis(HttpCall call) {
        Optional<Integer> lossOf = call.parameter("node").map(node -> Orders.node(HttpCall.number(node, "'node'")));
        return confirmed(TIMEOUT, (coordinator, reply) -> {
            try {
                reply.complete(BasisView.of(lossOf.map(coordinator::basisOfLoss).orElseGet(coordinator::basis)));
            } catch (RefusedException refusal) {
                reply.completeExceptionally(failure((OperatorAnswer.Refused) refusal.answer()));
            }
        });
    }

    List<HeatHistory.Sample> heatAfter(long wallMillis) {
        return await((coordinator, reply) -> reply.accept(coordinator.heatAfter(wallMillis)));
    }

    <T> T latencies(Function<LatencyHistory, T> question) {
        return await((coordinator, reply) -> reply.accept(question.apply(coordinator.latencies())));
    }

    Optional<CopyReport> countCopies(Overview overview) {
        return candidate
                .copies(overview.laggingByWriter())
                .thenApply(Optional::of)
                .orTimeout(COUNTING_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(failure -> Optional.empty())
                .join();
    }

    CopyReport copies() {
        return countCopies(overview()).orElseThrow(() -> AdminException.unavailable(STILL_COUNTING));
    }

    ExpiryForecast forecastExpiry(Duration age) {
        return awaitForecast(candidate.forecastExpiry(age));
    }

    List<LedgerExtent> extents() {
        return awaitForecast(candidate.extents());
    }

    private static <T> T awaitForecast(CompletableFuture<T> forecast) {
        try {
            return forecast.orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
        } catch (CompletionException e) {
            throw AdminException.unavailable("the store doesn't answer, so nobody can say what would be deleted");
        }
    }

    OperatorAnswer ask(OperatorRequest request, HttpCall call) {
        Basis basis = basisOf(call, this::basis);
        OperatorAnswer answer =
                confirmed(TIMEOUT, (coordinator, reply) -> coordinator.request(request, basis, reply::complete));
        if (answer instanceof OperatorAnswer.Refused refused) {
            throw failure(refused);
        }
        return answer;
    }

    private static AdminException failure(OperatorAnswer.Refused refused) {
        int status = switch (refused.reason()) {
            case INVALID -> 400;
            case UNKNOWN -> 404;
            case CONFLICT, OVERTAKEN -> 409;
            case NEEDS_BASIS -> AdminException.NEEDS_BASIS;
            case UNAVAILABLE, LEASE_LOST -> AdminException.UNAVAILABLE;
        };
        return new AdminException(status, refused.reason().name().toLowerCase(Locale.ROOT), refused.message());
    }

    /**
     * A change whose caller named no basis gets the present one, provided that the caller is found to be still waiting
     * afterwards. The network can keep a hang-up back, so that basis is marked as assumed.
     */
    private static Basis basisOf(HttpCall call, Function<HttpCall, BasisView> holder) {
        if (!call.basis().isEmpty()) {
            return new BasisView(call.basis()).toBasis();
        }
        BasisView basis = holder.apply(new HttpCall(
                "GET", BasisView.targetFor(call.path()), new byte[0], call.caller(), call.forwardedIn(), call.token()));
        if (!call.awaited().getAsBoolean()) {
            throw AdminException.unavailable("the caller has hung up, or has sent more without waiting for an answer");
        }
        return basis.toBasis().asAssumed();
    }

    Http.Reply forward(HttpCall call) {
        Leader leader = candidate.table().leader();
        if (leader.fence() == 0) {
            throw AdminException.unavailable(
                    candidate
                            .storeObstacle()
                            .orElse(
                                    "this coordinator has no table yet: it is waiting for a quorum of the store, or for the ring to be seeded; its log says which"));
        }
        String waiting = candidate
                .storeObstacle()
                .orElse("waiting for a coordinator to take the lease, which needs a quorum of the store");
        if (call.forwarded()) {
            throw AdminException.unavailable(waiting);
        }
        String basis = call.method().equals("GET")
                ? ""
                : BasisView.of(basisOf(call, question -> forward(question).read(BasisView.class)))
                        .basis();
        try {
            Map<String, String> headers = Map.of(
                    HttpCall.FORWARDED,
                    candidate.table().clusterId(),
                    Http.BASIS,
                    basis,
                    Http.CALLER,
                    call.caller(),
                    Http.AUTHORIZATION,
                    Http.BEARER + call.token());
            return Http.send(
                    tls, leader.admin(), call.method(), call.target(), headers, call.body(), FORWARDING_TIMEOUT);
        } catch (IOException e) {
            throw AdminException.unavailable("the last lease holder, at %s, doesn't answer (%s); %s"
                    .formatted(leader.admin(), e.getMessage(), waiting));
        }
    }

    private <T> T await(BiConsumer<Coordinator, Consumer<T>> question) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        boolean leading = candidate.whileLeading(coordinator -> {
            if (!answer.isDone()) {
                question.accept(coordinator, answer::complete);
            }
        });
        return result(leading, answer, TIMEOUT);
    }

    private <T> T confirmed(Duration timeout, BiConsumer<Coordinator, CompletableFuture<T>> question) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        boolean leading = candidate.afterCheckingFence((coordinator, standing) -> {
            if (standing == Candidate.Standing.REPLACED) {
                answer.completeExceptionally(new Elsewhere());
            } else if (standing == Candidate.Standing.UNKNOWN) {
                answer.completeExceptionally(
                        AdminException.unavailable(
                                candidate
                                        .storeObstacle()
                                        .orElse(
                                                "the store doesn't answer, so this coordinator can't tell whether it still holds the lease")));
            } else if (!answer.isDone()) {
                question.accept(coordinator, answer);
            }
        });
        return result(leading, answer, timeout);
    }

    private static <T> T result(boolean leading, CompletableFuture<T> answer, Duration timeout) {
        if (!leading) {
            throw new Elsewhere();
        }
        try {
            return answer.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException refusal ? refusal : new IllegalStateException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw AdminException.unavailable("this coordinator is stopping; ask another");
        } catch (TimeoutException e) {
            answer.cancel(false);
            throw AdminException.unavailable(
                    "the lease holder is waiting for the store. A change may still take effect; repeating it with the same key is safe");
        }
    }
}
