package io.cleave.gateway.produce;

import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.concurrent.CompletableFuture;

/**
 * Guards one connection of Kafka's idempotent Java producer, if its request timeout is shorter than the default.
 *
 * <p>When a batch meets an error or a lost connection just as its delivery timeout ends, that producer raises its epoch and
 * renumbers the batches behind it. Any of those that is stored already is then stored again. So none may be stored unless the
 * producer is going to hear of the earlier ones' success. For that, its requests are answered before it hangs up ({@link
 * PendingProduce}), an attempt carries one batch of a partition ({@link GatheredRequest}), and this class holds its appends
 * back while their answers would wait behind a Metadata request, which can outlast the timeout. For the I/O thread.
 */
public final class ImpatientProducers {
    private CompletableFuture<Void> ahead = CompletableFuture.completedFuture(null);

    public void noteMetadata(KafkaRequest request) {
        ahead = CompletableFuture.allOf(ahead, request.lateness().whenAnswered());
    }

    /** Starts the connection's appends in the order that they came. */
    public void inTurn(KafkaRequest request, PendingProduce production, Runnable start) {
        if (!production.isImpatient || ahead.isDone()) {
            start.run();
            return;
        }
        ahead = ahead.thenRun(() -> request.guarded(() -> {
            if (request.hasLostItsClient()) {
                request.answerNothing();
            } else {
                start.run();
            }
        }));
    }
}
