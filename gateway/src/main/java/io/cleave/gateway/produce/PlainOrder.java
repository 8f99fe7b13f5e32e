package io.cleave.gateway.produce;

import io.cleave.server.kafka.wire.KafkaRequest;

/**
 * Keeps the order of one connection's batches that have no sequence numbers. Once one has been given up, its producer will
 * send it again, and nothing tells that copy from the later batches that are on their way. So no more are passed on, and the
 * connection is closed when those that have come are answered. The producer then sends all that isn't confirmed again, in order.
 */
public final class PlainOrder {
    private volatile boolean hasEnded;

    /** For the I/O thread. */
    private Runnable closeAfterLatest = () -> {};

    /** On the I/O thread, for each request in the order of their arrival. */
    public void note(KafkaRequest request, PendingProduce production) {
        closeAfterLatest = request.lateness().closerAfterAnswer();
        if (production.isAwaited) {
            production.isStopped = () -> hasEnded;
            production.stopConnection = () -> {
                hasEnded = true;
                request.onIoThread(() -> closeAfterLatest.run());
            };
        }
    }
}
