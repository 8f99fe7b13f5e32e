package io.cleave.server.kafka.group;

import io.cleave.core.table.Table;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers one connection's FindCoordinator. If its client would stop asking after a few refusals, its newest question waits until
 * the group has an owner. For the connection's thread.
 */
public final class OwnerlessGroups {
    private final Supplier<Table> tables;
    private final Executor afterAPause;
    private @Nullable KafkaRequest held;

    /** @param afterAPause runs a task on the connection's thread, about when such a client would ask again */
    public OwnerlessGroups(Supplier<Table> tables, Executor afterAPause) {
        this.tables = tables;
        this.afterAPause = afterAPause;
    }

    public void findCoordinator(KafkaRequest request) {
        Table table = tables.get();
        if (!request.client().stopsLookingForACoordinator() || !FindCoordinatorApi.findsNoOwner(request, table)) {
            FindCoordinatorApi.handleAtNode(request, table);
            return;
        }
        // A consumer asks anew every second, and its fetches need the connection's other places.
        KafkaRequest earlier = held;
        held = request;
        if (earlier != null) {
            FindCoordinatorApi.handleAtNode(earlier, table);
        }
        request.on(afterAPause, () -> lookAgain(request));
    }

    private void lookAgain(KafkaRequest request) {
        if (!request.equals(held)) {
            return;
        }
        Table table = tables.get();
        if (!request.hasLostItsClient() && FindCoordinatorApi.findsNoOwner(request, table)) {
            request.on(afterAPause, () -> lookAgain(request));
        } else {
            held = null;
            FindCoordinatorApi.handleAtNode(request, table);
        }
    }
}
