package io.cleave.server.security;

import io.cleave.core.access.Identity;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Says whose a client's token or {@linkplain Vouchers voucher} is. */
public interface Authenticator {
    /**
     * The result is empty if the token is no client's. Kafka's clients take that as final, so while there is no telling,
     * the future fails instead, and the connection is merely closed. It is cancelled if the client goes away.
     */
    CompletableFuture<Optional<Principal>> authenticate(String secret);

    /** @param source the caller's IP address, for one that must share its effort fairly */
    default CompletableFuture<Optional<Principal>> authenticate(String secret, String source) {
        return authenticate(secret);
    }

    /** Of the token with that name. The future fails while there is no telling. */
    default CompletableFuture<Optional<Identity>> scramVerifierOf(String user) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** As {@link io.cleave.common.Tags#SCRAM_VERIFIERS} has them. */
    default CompletableFuture<List<String>> scramVerifiersFor(String voucher) {
        return CompletableFuture.completedFuture(List.of());
    }

    /** If not, a login is ended before it asks for the token. kafkajs takes any failure after that for a wrong password. */
    default boolean canJudge() {
        return true;
    }

    /** As {@link Revocations#in} gives them. Anybody may know them, since they open nothing. */
    default List<String> revokedDigests() {
        return List.of();
    }
}
