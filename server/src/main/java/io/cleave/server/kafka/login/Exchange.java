package io.cleave.server.kafka.login;

import io.cleave.core.access.UnprovenException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One client's way through a SASL mechanism. */
interface Exchange {
    /** @param entry empty if the client has more to say */
    @SuppressWarnings("ArrayRecordComponent")
    record Step(byte[] reply, Optional<Entry> entry) {
        static Step admitting(Entry entry) {
            return new Step(new byte[0], Optional.of(entry));
        }
    }

    /** It fails with an {@link UnprovenException} if the client is refused, and otherwise if there is no telling. */
    CompletableFuture<Step> next(byte[] message);
}
