package io.cleave.server.identity;

import io.cleave.common.SystemClock;
import io.cleave.core.access.ProviderKeys;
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
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jose4j.jwk.JsonWebKey;
import org.jose4j.jwk.JsonWebKeySet;
import org.jose4j.jwk.PublicJsonWebKey;
import org.jose4j.lang.JoseException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the identity provider's public keys whenever {@link ProviderKeys} wants them, on a thread of its own. */
final class SigningKeys implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SigningKeys.class);

    /** A withdrawn key is noticed this soon. */
    private static final Duration FETCH_EVERY = Duration.ofSeconds(30);

    /** It equals another with the same key, under whatever id. */
    record SigningKey(JsonWebKey published) {
        @Override
        public boolean equals(Object other) {
            return other instanceof SigningKey that && published.getKey().equals(that.published.getKey());
        }

        @Override
        public int hashCode() {
            return published.getKey().hashCode();
        }
    }

    private final Callable<String> source;
    private final Optional<Path> copy;
    private final ProviderKeys<SigningKey> known;
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("signing-keys", true));
    private final IntervalLimiter errors = new IntervalLimiter(Duration.ofSeconds(30));

    /** It belongs to the thread. */
    private String lastAnswer = "";

    /** @param copy where they are kept, for a restart while the provider is away */
    SigningKeys(Callable<String> source, Optional<Path> copy) {
        this.source = source;
        this.copy = copy;
        known = new ProviderKeys<>(
                SystemClock.INSTANCE,
                FETCH_EVERY,
                copy.filter(Files::exists).map(SigningKeys::load).orElse(List.of()));
        var unused = thread.scheduleWithFixedDelay(
                FailStop.guarded(() -> known.beginFetchIfDue().ifPresent(this::fetch)), 0, 1, TimeUnit.SECONDS);
    }

    ProviderKeys<SigningKey> known() {
        return known;
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private void fetch(ProviderKeys<SigningKey>.Fetch fetch) {
        try {
            String answer = source.call();
            List<SigningKey> keys = parse(answer);
            if (!answer.equals(lastAnswer)) {
                lastAnswer = answer;
                LOG.info("now knows {} signing keys of the identity provider", keys.size());
                copy.ifPresent(this::save);
            }
            fetch.answered(keys);
        } catch (Exception unanswered) {
            if (errors.isDue()) {
                LOG.error("can't fetch oauth.jwks.uri, and keeps the keys that it has: {}", "" + unanswered);
            }
            fetch.failed(unanswered);
        }
    }

    private static List<SigningKey> parse(String keySet) throws JoseException {
        return new JsonWebKeySet(keySet.replace("\uFEFF", ""))
                .getJsonWebKeys().stream()
                        .filter(PublicJsonWebKey.class::isInstance)
                        .map(SigningKey::new)
                        .toList();
    }

    private static List<SigningKey> load(Path file) {
        try {
            return parse(new String(Disk.loadBytes(file), StandardCharsets.UTF_8));
        } catch (IOException | JoseException e) {
            LOG.warn("can't read {}: {}", file, e.toString());
            return List.of();
        }
    }

    /** An older copy would bring a withdrawn key back. */
    private void save(Path file) {
        try {
            Files.deleteIfExists(file);
            Disk.saveBytes(file, lastAnswer.getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            LOG.warn("can't write {}: {}", file, e.toString());
        }
    }
}
