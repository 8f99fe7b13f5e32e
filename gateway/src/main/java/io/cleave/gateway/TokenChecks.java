package io.cleave.gateway;

import io.cleave.core.Bugs;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Asking the nodes about a token takes several TLS handshakes, and any stranger can cause it. So only a few checks are under way,
 * half of them at most for one address, and the address with the fewest goes next. Callers with the same token share a check that
 * hasn't begun, and so none gets a verdict from before its login.
 */
final class TokenChecks {
    static final int AT_ONCE_FOR_AN_ADDRESS = 32;
    static final int AT_ONCE = 2 * AT_ONCE_FOR_AN_ADDRESS;

    private static final class Check {
        final String secret;
        final String source;
        final Set<CompletableFuture<Boolean>> callers = new HashSet<>();

        @Nullable
        CompletableFuture<Boolean> probe;

        Check(String secret, String source) {
            this.secret = secret;
            this.source = source;
        }
    }

    private final Executor thread;
    private final Function<String, CompletableFuture<Boolean>> probes;

    // These belong to the thread. The first two are by secret.
    private final Map<String, Check> waiting = new LinkedHashMap<>();
    private final Map<String, Check> begun = new HashMap<>();
    private final Map<String, Integer> begunBySource = new HashMap<>();

    /** @param probes asks whether a token is accepted, until its result is cancelled */
    TokenChecks(Executor thread, Function<String, CompletableFuture<Boolean>> probes) {
        this.thread = thread;
        this.probes = probes;
    }

    /** For any thread. Cancel the result when the caller has gone. */
    CompletableFuture<Boolean> isAccepted(String secret, String source) {
        CompletableFuture<Boolean> verdict = new CompletableFuture<>();
        thread.execute(() -> {
            Check check = waiting.computeIfAbsent(secret, absent -> new Check(secret, source));
            check.callers.add(verdict);
            var unused = verdict.whenCompleteAsync(Bugs.guarded((accepted, failure) -> leave(check, verdict)), thread);
            beginMore();
        });
        return verdict;
    }

    private void leave(Check check, CompletableFuture<Boolean> caller) {
        check.callers.remove(caller);
        if (check.callers.isEmpty()) {
            waiting.remove(check.secret, check);
            if (check.probe != null) {
                check.probe.cancel(false);
            }
        }
    }

    private void beginMore() {
        for (Optional<Check> next = next(); next.isPresent(); next = next()) {
            Check check = next.get();
            waiting.remove(check.secret);
            check.probe = probes.apply(check.secret);
            begun.put(check.secret, check);
            begunBySource.merge(check.source, 1, Integer::sum);
            var unused =
                    check.probe.whenCompleteAsync(Bugs.guarded((accepted, failure) -> end(check, accepted)), thread);
        }
    }

    private Optional<Check> next() {
        return begun.size() >= AT_ONCE
                ? Optional.empty()
                : waiting.values().stream()
                        .filter(check -> begunAtSourceOf(check) < AT_ONCE_FOR_AN_ADDRESS)
                        .filter(check -> !begun.containsKey(check.secret))
                        .min(Comparator.comparingInt(this::begunAtSourceOf));
    }

    private int begunAtSourceOf(Check check) {
        return begunBySource.getOrDefault(check.source, 0);
    }

    /** @param accepted null if there is no verdict */
    private void end(Check check, @Nullable Boolean accepted) {
        begun.remove(check.secret);
        begunBySource.computeIfPresent(check.source, (source, count) -> count == 1 ? null : count - 1);
        for (CompletableFuture<Boolean> caller : List.copyOf(check.callers)) {
            if (accepted == null) {
                caller.cancel(false);
            } else {
                caller.complete(accepted);
            }
        }
        beginMore();
    }
}
