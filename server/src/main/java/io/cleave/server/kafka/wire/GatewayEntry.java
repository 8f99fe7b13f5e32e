package io.cleave.server.kafka.wire;

import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.security.Throttles;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns a connection to a node into one whose requests for owners are passed on. For its I/O thread. */
public final class GatewayEntry {
    private static final Duration LOOK_AGAIN = Duration.ofMillis(10);

    private GatewayEntry() {}

    /**
     * It waits until all earlier requests are answered, so that this one overtakes none, and their memory is given back where it was taken.
     *
     * @param throttles take the place of the token's, since the owners charge its quota
     * @param start passes the request on
     */
    public static void enter(
            KafkaRequest request, MemoryPools budgets, Supplier<@Nullable Throttles> throttles, Runnable start) {
        Connection connection = request.connection;
        if (request.hasLostItsClient()) {
            request.answerNothing();
        } else if (connection.hasOnlyOneRequest()) {
            connection.passOn(budgets, throttles);
            request.memory().moveTo(connection.budgets.forRequest(request.size(), true));
            start.run();
        } else {
            connection.inbox().hold();
            connection.schedule(LOOK_AGAIN, () -> {
                request.guarded(() -> enter(request, budgets, throttles, start));
                connection.inbox().release();
            });
        }
    }
}
