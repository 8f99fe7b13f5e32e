package io.cleave.server.kafka.api;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets equal requests share their work, although no answer may be older than its request. One round is under way for each key,
 * and all who come meanwhile share the next. Thread-safe.
 */
final class SharedRounds<K, R> {
    /** @param leads whether the caller's own work is done for the round */
    record Place<R>(boolean leads, CompletableFuture<R> result) {}

    private record Round<R>(CompletableFuture<Void> begun, CompletableFuture<R> result) {}

    /** For each key with a round under way. */
    private final Map<K, Optional<Round<R>>> nextRounds = new HashMap<>();

    Place<R> join(K key, Supplier<CompletableFuture<R>> work) {
        CompletableFuture<Void> begun = new CompletableFuture<>();
        Round<R> own =
                new Round<>(begun, begun.thenCompose(now -> work.get()).whenComplete((result, failure) -> end(key)));
        synchronized (this) {
            Optional<Round<R>> next = nextRounds.putIfAbsent(key, Optional.empty());
            if (next != null) {
                nextRounds.put(key, Optional.of(next.orElse(own)));
                return new Place<>(next.isEmpty(), next.orElse(own).result());
            }
        }
        begun.complete(null);
        return new Place<>(true, own.result());
    }

    private void end(K key) {
        Optional<Round<R>> next;
        synchronized (this) {
            next = nextRounds.getOrDefault(key, Optional.empty());
            nextRounds.remove(key);
            next.ifPresent(round -> nextRounds.put(key, Optional.empty()));
        }
        next.ifPresent(round -> round.begun().complete(null));
    }
}
