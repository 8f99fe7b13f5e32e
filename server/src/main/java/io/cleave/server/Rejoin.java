package io.cleave.server;

import io.cleave.common.Credentials;
import io.cleave.core.Bugs;
import io.cleave.core.table.Table;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.security.Keys;
import io.cleave.server.security.Vouchers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Finds out whether the cluster has got over this process's restart, so that the next one may stop. The first yes stands for good,
 * or any one fault would take every process out of service. Thread-safe.
 */
final class Rejoin {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration REST = Duration.ofMillis(500);

    private final Supplier<Table> tables;
    private final Optional<Credentials> credentials;
    private final AtomicBoolean isAsking = new AtomicBoolean();
    private volatile List<String> obstacles = List.of("it hasn't asked the lease holder yet");
    private volatile long answeredAtNanos = System.nanoTime() - REST.toNanos();

    Rejoin(Supplier<Table> tables, Optional<Keys> keys) {
        this.tables = tables;
        credentials =
                keys.map(own -> new Credentials(own.authorityFile(), new Vouchers(own, List.of()).signFor(List.of())));
    }

    /** Call it only while every role is ready. It never blocks, so it gives the last answer and asks for the next. */
    List<String> obstacles() {
        List<String> known = obstacles;
        if (!known.isEmpty()
                && System.nanoTime() - answeredAtNanos >= REST.toNanos()
                && isAsking.compareAndSet(false, true)) {
            Thread thread = new Thread(Bugs.guarded(this::ask), "rejoin");
            thread.setDaemon(true);
            thread.start();
        }
        return known;
    }

    private void ask() {
        try {
            obstacles = new AdminClient(List.of(tables.get().leader().admin()), TIMEOUT, credentials.orElse(null))
                    .obstaclesToRestart();
        } catch (AdminException e) {
            obstacles = List.of("the lease holder can't say: " + e.getMessage());
        } finally {
            answeredAtNanos = System.nanoTime();
            isAsking.set(false);
        }
    }
}
