package io.cleave.server.identity;

import io.cleave.server.process.FailStop;
import io.cleave.server.util.Disk;
import io.cleave.server.util.IntervalLimiter;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jose4j.jwk.JsonWebKey;
import org.jose4j.jwk.JsonWebKeySet;
import org.jose4j.jwk.PublicJsonWebKey;
import org.jose4j.lang.JoseException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The identity provider's public keys. They are fetched on a thread of their own, and the last ones stay while that fails, since
 * clients that are in must be able to follow their partitions to other nodes. Thread-safe.
 */
final class SigningKeys implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SigningKeys.class);

    /** A withdrawn key is noticed this soon. */
    private static final Duration FETCH_EVERY = Duration.ofSeconds(30);

    /** Any stranger can cause a fetch. */
    private static final Duration REST = Duration.ofSeconds(1);

    private final Callable<String> source;
    private final Optional<Path> copy;
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("signing-keys", true));
    private final IntervalLimiter errors = new IntervalLimiter(Duration.ofSeconds(30));
    private volatile List<JsonWebKey> keys = List.of();
    private @Nullable CompletableFuture<Void> wanted;

    // These belong to the thread.
    private String text = "";
    private long dueAtNanos = System.nanoTime();

    /** @param copy where they are kept, for a restart while the provider is away */
    SigningKeys(Callable<String> source, Optional<Path> copy) {
        this.source = source;
        this.copy = copy;
        copy.filter(Files::exists).ifPresent(this::load);
        var unused = thread.scheduleWithFixedDelay(
                FailStop.guarded(this::fetchIfDue), 0, REST.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** The very same list until they change. It is empty until the provider has first answered. */
    List<JsonWebKey> current() {
        return keys;
    }

    /** Ends as a fetch does that begins after this call. */
    synchronized CompletableFuture<Void> fetchSoon() {
        if (wanted == null) {
            wanted = new CompletableFuture<>();
        }
        return wanted.copy();
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private synchronized @Nullable CompletableFuture<Void> takeWanted() {
        CompletableFuture<Void> taken = wanted;
        wanted = null;
        return taken;
    }

    private void fetchIfDue() {
        CompletableFuture<Void> waiting = takeWanted();
        if (waiting == null && dueAtNanos - System.nanoTime() > 0) {
            return;
        }
        CompletableFuture<Void> outcome = waiting == null ? new CompletableFuture<>() : waiting;
        try {
            if (take(source.call())) {
                LOG.info("now knows {} signing keys of the identity provider", keys.size());
                copy.ifPresent(this::save);
            }
            dueAtNanos = System.nanoTime() + FETCH_EVERY.toNanos();
            outcome.complete(null);
        } catch (Exception unanswered) {
            if (errors.isDue()) {
                LOG.error("can't fetch oauth.jwks.uri, and keeps the {} keys it has: {}", keys.size(), "" + unanswered);
            }
            outcome.completeExceptionally(unanswered);
        }
    }

    /** Says whether they have changed. */
    private boolean take(String latest) throws JoseException {
        if (latest.equals(text)) {
            return false;
        }
        keys = new JsonWebKeySet(latest)
                .getJsonWebKeys().stream()
                        .filter(PublicJsonWebKey.class::isInstance)
                        .toList();
        text = latest;
        return true;
    }

    private void load(Path file) {
        try {
            take(new String(Disk.loadBytes(file), StandardCharsets.UTF_8));
        } catch (IOException | JoseException e) {
            LOG.warn("can't read {}: {}", file, e.toString());
        }
    }

    /** An older copy would bring a withdrawn key back. */
    private void save(Path file) {
        try {
            Files.deleteIfExists(file);
            Disk.saveBytes(file, text.getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            LOG.warn("can't write {}: {}", file, e.toString());
        }
    }
}
