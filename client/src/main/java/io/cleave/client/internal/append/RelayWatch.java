package io.cleave.client.internal.append;

import io.cleave.client.internal.transport.Activity;
import io.cleave.client.internal.transport.Transport;
import io.cleave.core.Clock;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Tells a relay that has stopped from one whose owner is behind, and leaves only the first. Both are silent, and a connection's
 * answers come in order, so the relay is asked for a sign of life on its ordinary connection. A living one reports a silent
 * owner by itself.
 */
final class RelayWatch {
    private static final long ASK_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long ANSWER_WITHIN_NANOS = TimeUnit.MILLISECONDS.toNanos(350);

    private final Transport direct;
    private final int relay;
    private final Clock clock;
    private int unanswered;
    private long dueNanos;
    private boolean suspected;
    private boolean asking;

    RelayWatch(Transport direct, int relay, Clock clock) {
        this.direct = direct;
        this.relay = relay;
        this.clock = clock;
    }

    boolean isFor(Transport transport, int node) {
        return direct.equals(transport) && relay == node;
    }

    boolean isIdle() {
        return unanswered == 0;
    }

    /** The reply must call {@link #ended}. */
    void send(InFlightRequest flight, Transport.Reply reply) {
        if (unanswered++ == 0) {
            trust(flight.sentAtNanos());
        }
        direct.toRelays().send(relay, flight.request(), Appender.SILENCE_TIMEOUT_NANOS, reply);
    }

    void ended(long nowNanos) {
        unanswered--;
        trust(nowNanos);
    }

    /** Returns when to look again. */
    long poll(long nowNanos) {
        if (unanswered == 0) {
            return Activity.NEVER;
        }
        if (direct.toRelays().isThrottled(relay)) {
            trust(nowNanos);
        } else if (nowNanos >= dueNanos && suspected) {
            direct.toRelays().reset(relay);
            trust(nowNanos);
        } else if (nowNanos >= dueNanos) {
            suspected = true;
            dueNanos = nowNanos + ANSWER_WITHIN_NANOS;
        }
        if (suspected && !asking && direct.isReady(relay)) {
            ask();
        }
        return dueNanos;
    }

    private void ask() {
        asking = true;
        direct.send(relay, new ApiVersionsRequestData(), Appender.SILENCE_TIMEOUT_NANOS, new Transport.Reply() {
            @Override
            public void answered(ApiMessage response) {
                asking = false;
                trust(clock.nanos());
            }

            @Override
            public void lost() {
                asking = false;
            }
        });
    }

    private void trust(long nowNanos) {
        suspected = false;
        dueNanos = nowNanos + ASK_AFTER_NANOS;
    }
}
