package io.cleave.server.kafka.wire;

import io.cleave.server.kafka.wire.OpenRequests.Slot;
import java.util.concurrent.CompletableFuture;

/** How far a request has got. Whoever keeps this doesn't keep the request. For the I/O thread. */
public final class Progress {
    private final Connection connection;
    private final Slot slot;
    private final long stallsBefore;

    Progress(Connection connection, Slot slot) {
        this.connection = connection;
        this.slot = slot;
        stallsBefore = connection.inbox().stalls();
    }

    /** Whether a request that begins now arrived after this one was answered. One that had to wait may have come before. */
    public boolean wasAnsweredBeforeTheNextCame() {
        return slot.isAnswered() && connection.inbox().stalls() == stallsBefore;
    }

    /** A hang-up counts as an answer. */
    public CompletableFuture<Void> whenAnswered() {
        CompletableFuture<Void> answered = new CompletableFuture<>();
        slot.whenReleased(() -> answered.complete(null));
        return answered;
    }
}
