package io.cleave.core.access;

import io.cleave.core.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of an identity provider's tokens count, and when to ask it for its keys. The last ones stay while it doesn't answer,
 * since clients that are in must be able to follow their partitions to other nodes. Thread-safe.
 *
 * @param <K> a public key, which equals its other copies
 */
public final class ProviderKeys<K> {
    /** What a token says whose signature is good. */
    public record Signed<K>(List<Identity> identities, Instant expiry, K signer) {}

    /** One question to the provider, which its caller must end in either way. */
    public final class Fetch {
        private final CompletableFuture<Void> outcome;

        private Fetch(CompletableFuture<Void> outcome) {
            this.outcome = outcome;
        }

        public void answered(List<K> latest) {
            keys = List.copyOf(latest);
            end(fetchEvery);
            outcome.complete(null);
        }

        public void failed(Exception why) {
            end(Duration.ZERO);
            outcome.completeExceptionally(why);
        }
    }

    private final Clock clock;
    private final Duration fetchEvery;
    private volatile List<K> keys;
    private @Nullable CompletableFuture<Void> wanted;
    private boolean isFetching;
    private long dueAtNanos;

    /** @param remembered from before a restart */
    public ProviderKeys(Clock clock, Duration fetchEvery, List<K> remembered) {
        this.clock = clock;
        this.fetchEvery = fetchEvery;
        keys = List.copyOf(remembered);
        dueAtNanos = clock.nanos();
    }

    /** Not until the provider has first answered. */
    public boolean canJudge() {
        return !keys.isEmpty();
    }

    /**
     * It fails with an {@link UnprovenException} if the token is no good, and otherwise if there is no telling. An unknown signer
     * is refused only by keys that were asked for after the token was shown.
     *
     * @param verify gives nothing if none of those keys has signed the token, and may throw that exception
     */
    public CompletableFuture<Proof> prove(Function<List<K>, Optional<Signed<K>>> verify, Executor thread) {
        return CompletableFuture.supplyAsync(() -> verify.apply(keys), thread)
                .thenCompose(known -> known.isPresent()
                        ? CompletableFuture.completedFuture(known)
                        : fetchSoon().thenApplyAsync(fetched -> verify.apply(keys), thread))
                .thenApply(signed -> proofOf(signed.orElseThrow(
                        () -> new UnprovenException("no key of the identity provider has signed its token"))));
    }

    /** Call it about once a second and no more often, since any stranger can make one due. */
    public synchronized Optional<Fetch> beginFetchIfDue() {
        if (isFetching || (wanted == null && dueAtNanos - clock.nanos() > 0)) {
            return Optional.empty();
        }
        Fetch fetch = new Fetch(wanted == null ? new CompletableFuture<>() : wanted);
        wanted = null;
        isFetching = true;
        return Optional.of(fetch);
    }

    private Proof proofOf(Signed<K> signed) {
        Proof proof = new Proof(signed.identities(), signed.expiry(), () -> keys.contains(signed.signer()), clock);
        if (proof.hasExpired()) {
            throw new UnprovenException("its token has expired");
        }
        return proof;
    }

    private synchronized CompletableFuture<Void> fetchSoon() {
        if (wanted == null) {
            wanted = new CompletableFuture<>();
        }
        return wanted.copy();
    }

    private synchronized void end(Duration untilNext) {
        isFetching = false;
        dueAtNanos = clock.nanos() + untilNext.toNanos();
    }
}
