package io.cleave.server.kafka.admin;

import io.cleave.core.table.Table;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Holds the requests that a starting node would answer from a table that it doesn't have yet: the format level decides which settings are
 * valid, the retention is their default, and the cluster's id and members are in it too.
 */
public final class FirstTable {
    private static final Set<Api> NEEDED_BY = Set.of(
            Api.CREATE_TOPICS,
            Api.ALTER_CONFIGS,
            Api.INCREMENTAL_ALTER_CONFIGS,
            Api.DESCRIBE_CONFIGS,
            Api.DESCRIBE_CLUSTER,
            Api.DESCRIBE_LOG_DIRS);

    private static final long LOOK_AGAIN_MILLIS = 50;

    private final Supplier<Table> tables;
    private final Duration patience;

    /** @param patience after which the client is disconnected, so that it tries another node */
    public FirstTable(Supplier<Table> tables, Duration patience) {
        this.tables = tables;
        this.patience = patience;
    }

    /** The same work, but only once the node has what it needs. Run it on the thread. */
    public Runnable before(Runnable work, KafkaRequest request, Executor thread) {
        if (tables.get().version() > 0 || !NEEDED_BY.contains(request.api())) {
            return work;
        }
        if (request.hasLostItsClient() || System.nanoTime() - request.arrivedAtNanos() >= patience.toNanos()) {
            return () -> request.hangUp("this node has just started, and has no table yet");
        }
        return () -> request.after(
                new CompletableFuture<Void>().completeOnTimeout(null, LOOK_AGAIN_MILLIS, TimeUnit.MILLISECONDS),
                thread,
                () -> before(work, request, thread).run());
    }
}
