package io.cleave.server.kafka.order;

import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection's changes to topics from overtaking those of another kind, as a deletion would the creation ahead of
 * it. Changes of one kind may be under way together, except for edits, of which the last must stand. Changes to transactions go one at a time. For the I/O thread.
 */
public final class TopicTurns {
    private static final CompletableFuture<Void> AT_ONCE = CompletableFuture.completedFuture(null);
    private static final Set<Api> EDITS = Set.of(Api.ALTER_CONFIGS, Api.INCREMENTAL_ALTER_CONFIGS);

    private @Nullable Api kind;
    private CompletableFuture<Void> turn = AT_ONCE;
    private CompletableFuture<Void> allAnswered = AT_ONCE;

    /** Returns when the request may begin. */
    public CompletableFuture<Void> turnOf(KafkaRequest request) {
        if (!request.api().changesTopics() && !request.api().changesTransactions()) {
            return AT_ONCE;
        }
        if (request.api() != kind
                || EDITS.contains(request.api())
                || request.api().changesTransactions()) {
            kind = request.api();
            turn = allAnswered;
        }
        allAnswered = CompletableFuture.allOf(allAnswered, request.lateness().whenAnswered());
        return turn;
    }
}
