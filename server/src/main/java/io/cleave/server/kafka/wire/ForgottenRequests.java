package io.cleave.server.kafka.wire;

import io.cleave.core.Bugs;
import io.cleave.server.kafka.wire.OpenRequests.Slot;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A backstop. Only an answer gives a request's memory and its turn back, so a handler that lost track of its requests would
 * in the end stop the process from reading any. Joins and syncs, which may wait for longer, hold neither by then.
 */
final class ForgottenRequests {
    private static final Logger LOG = LoggerFactory.getLogger(ForgottenRequests.class);
    /** Far longer than any client waits. */
    static final Duration AFTER = Duration.ofMinutes(5);

    private ForgottenRequests() {}

    /** It goes on after the connection has closed. Appends are too many for a timer each, so their connection looks at them. */
    static void watch(KafkaRequest request, Slot slot, EventLoop thread) {
        if (slot.isQuery()) {
            Future<?> timer =
                    thread.schedule(Bugs.guarded(() -> giveUp(request)), AFTER.toNanos(), TimeUnit.NANOSECONDS);
            slot.whenReleased(() -> timer.cancel(false));
        }
    }

    /** For the appends that are unanswered when their connection closes. */
    static void watchOrphans(Connection connection, List<Slot> appends, EventLoop thread) {
        for (Slot slot : appends) {
            Runnable giveUp = () -> {
                warn(Api.PRODUCE);
                connection.finish(slot, Unpooled.EMPTY_BUFFER);
            };
            long left = slot.admittedAtNanos + AFTER.toNanos() - connection.nanos();
            Future<?> timer = thread.schedule(Bugs.guarded(giveUp), left, TimeUnit.NANOSECONDS);
            slot.whenReleased(() -> timer.cancel(false));
        }
    }

    private static void giveUp(KafkaRequest request) {
        warn(request.api());
        request.hangUp("its request went unanswered");
    }

    private static void warn(Api api) {
        LOG.warn("A {} request has had no answer for {} minutes, and is given up", api.key().name, AFTER.toMinutes());
    }
}
