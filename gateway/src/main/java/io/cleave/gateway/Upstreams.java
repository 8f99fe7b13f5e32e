package io.cleave.gateway;

import io.cleave.core.Bugs;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.Ring;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** One {@link Upstream} for each token that clients have shown, for as long as it is used. Thread-safe. */
final class Upstreams {
    /** Longer than the gateway keeps trying an append with acks=0 whose producer has gone. */
    private static final Duration KEPT_UNUSED = Duration.ofSeconds(30);

    private static final class Entry {
        final Upstream upstream;
        int users;
        long uses;

        Entry(Upstream upstream) {
            this.upstream = upstream;
        }
    }

    private final Upstream.Shared shared;
    private final Map<Optional<String>, Entry> byToken = new HashMap<>();

    /** It outlasts the upstream that learned it, since a secure gateway without clients has none. */
    private Ring newestRing = Ring.UNKNOWN;

    Upstreams(Upstream.Shared shared) {
        this.shared = shared;
    }

    synchronized Upstream acquire(Optional<String> token) {
        Entry entry = entryOf(token);
        entry.users++;
        return entry.upstream;
    }

    synchronized void release(Optional<String> token, Upstream upstream) {
        Entry entry = byToken.get(token);
        if (entry != null && entry.upstream.equals(upstream) && --entry.users == 0) {
            closeWhenUnused(entry);
        }
    }

    /** Empty unless the gateway is using the token, and no node has refused it. */
    synchronized Optional<Upstream> inUse(String token) {
        return byToken.containsKey(Optional.of(token)) ? Optional.of(accepted(token)) : Optional.empty();
    }

    synchronized boolean isAnyTokenInUse() {
        return !byToken.isEmpty();
    }

    /** A node has accepted the token. */
    synchronized Upstream accepted(String token) {
        Entry entry = entryOf(Optional.of(token));
        if (entry.users == 0) {
            closeWhenUnused(entry);
        }
        return entry.upstream;
    }

    /** Where a new token can log in, even after the nodes that the gateway was started with have gone. */
    synchronized List<Address> knownNodes() {
        byToken.values().forEach(this::learnFrom);
        return Stream.concat(shared.options().bootstrap().stream(), newestRing.endpoints().values().stream())
                .distinct()
                .toList();
    }

    private void learnFrom(Entry entry) {
        for (Ring ring : List.of(entry.upstream.queryEngine.ring(), entry.upstream.appendEngine.ring())) {
            newestRing = ring.version() > newestRing.version() ? ring : newestRing;
        }
    }

    private Entry entryOf(Optional<String> token) {
        Entry entry = byToken.get(token);
        if (entry == null) {
            Entry created = new Entry(new Upstream(shared, token.orElse(null), knownNodes()));
            byToken.put(token, created);
            created.upstream.principal.connected(() -> close(token, created));
            entry = created;
        }
        entry.uses++;
        return entry;
    }

    private void closeWhenUnused(Entry entry) {
        long uses = entry.uses;
        if (!shared.queryThread().isShuttingDown()) {
            shared.queryThread()
                    .schedule(
                            Bugs.guarded(() -> closeIfUnused(entry, uses)),
                            KEPT_UNUSED.toMillis(),
                            TimeUnit.MILLISECONDS);
        }
    }

    private synchronized void closeIfUnused(Entry entry, long usesThen) {
        if (entry.uses == usesThen) {
            entry.upstream.principal.end();
        }
    }

    private synchronized void close(Optional<String> token, Entry entry) {
        if (byToken.remove(token, entry)) {
            learnFrom(entry);
            entry.upstream.close();
        }
    }
}
