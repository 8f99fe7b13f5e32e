package io.cleave.server.kafka.wire;

import io.cleave.core.Bugs;
import io.cleave.core.ring.HashRange;
import io.cleave.server.kafka.clients.RefusedBatches;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The appends that have reached this machine over one connection, and whose answers haven't left. Thread-safe. */
public final class Backlog {
    private static final Duration LOOK_AGAIN = Duration.ofMillis(10);
    private static final Duration BEFORE_CLOSING = Duration.ofMillis(200);

    private final Connection connection;

    public Backlog(KafkaRequest any) {
        connection = any.connection;
    }

    public boolean hasCarriedPlainBatches() {
        return refused().isPresent();
    }

    /** A batch has been sent away to another owner. */
    public void noteRefusal(long hash) {
        refused().ifPresent(refused -> refused.note(hash, connection.nanos()));
    }

    public boolean hasHadARefusal(HashRange range, Duration within) {
        return refused()
                .filter(refused -> refused.hasOneSince(range, connection.nanos() - within.toNanos()))
                .isPresent();
    }

    /** Whether those that are here now are all answered in time. A closed connection has none. */
    public CompletableFuture<Boolean> isWorkedOffWithin(Duration patience) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        boolean isPosted = connection.post(() -> {
            connection.inbox().readWhatHasArrived();
            look(connection.nanos(), patience, result);
        });
        return isPosted ? result : CompletableFuture.completedFuture(true);
    }

    /** For an evicted node. What has arrived is answered first. */
    public void closeIfLateBatchesDoHarm() {
        if (connection.clientKind().client().mayNeverRepeatItsPlainBatches()) {
            isWorkedOffWithin(BEFORE_CLOSING)
                    .thenRun(() -> connection.post(() ->
                            connection.hangUp("this node has been evicted, and its next batch could be an old one")))
                    .exceptionally(Bugs::report);
        }
    }

    private Optional<RefusedBatches> refused() {
        return connection.clientKind().client().refusedBatches();
    }

    private void look(long sinceNanos, Duration patience, CompletableFuture<Boolean> result) {
        boolean isDone = !connection.isOpen() || connection.hasAnsweredAppendsUpTo(sinceNanos);
        if (isDone || connection.nanos() - sinceNanos >= patience.toNanos()) {
            result.complete(isDone);
        } else {
            connection.schedule(LOOK_AGAIN, () -> look(sinceNanos, patience, result));
        }
    }
}
