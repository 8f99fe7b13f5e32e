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
 *
 * <p>If no sign comes within a few round trips, the next relay is asked too. One that is silent while the next answers is left at
 * once. Both are silent if the trouble is this client's or everybody's, and leaving would then only add to it. For the same
 * reason a relay gets longer while all the client's nodes are late.
 */
final class RelayWatch {
    private static final long LEAST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
    private static final long LONGEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long GIVE_UP_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(600);
    private static final long MOST_EXCUSED_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int ROUND_TRIPS_WAITED = 3;
    private static final int ROUND_TRIPS_AVERAGED = 8;

    /** A question whose answer shows that a node is alive. */
    private static final class Question implements Transport.Reply {
        private final Runnable whenAnswered;
        boolean isOpen;

        Question(Runnable whenAnswered) {
            this.whenAnswered = whenAnswered;
        }

        void ask(Transport over, int node) {
            if (!isOpen && over.isReady(node)) {
                isOpen = true;
                over.send(node, new ApiVersionsRequestData(), Appender.SILENCE_TIMEOUT_NANOS, this);
            }
        }

        @Override
        public void answered(ApiMessage response) {
            isOpen = false;
            whenAnswered.run();
        }

        @Override
        public void lost() {
            isOpen = false;
        }
    }

    private final Transport direct;
    private final int relay;
    private final Clock clock;
    private final CommonDelay common;
    private final Question toRelay = new Question(this::relayAnswered);
    private final Question toNext = new Question(this::nextAnswered);
    private int next = RelayChoice.NONE;
    private int unanswered;
    private long usualRoundTripNanos;
    private long waitNanos;
    private long trustedAtNanos;
    private long giveUpAtNanos;
    private boolean hasNextAnswered;

    RelayWatch(Transport direct, int relay, Clock clock, CommonDelay common) {
        this.common = common;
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

    /**
     * The reply must call {@link #ended}.
     *
     * @param nextRelay whom the client would turn to, or {@link RelayChoice#NONE}
     */
    void send(InFlightRequest flight, int nextRelay, Transport.Reply reply) {
        next = nextRelay == relay ? RelayChoice.NONE : nextRelay;
        if (unanswered++ == 0) {
            trust(usualWaitNanos(), flight.sentAtNanos());
        }
        direct.toRelays().send(relay, flight.request(), Appender.SILENCE_TIMEOUT_NANOS, reply);
    }

    void ended(InFlightRequest flight, long nowNanos) {
        unanswered--;
        long took = nowNanos - flight.sentAtNanos();
        usualRoundTripNanos += (took - usualRoundTripNanos) / (usualRoundTripNanos == 0 ? 1 : ROUND_TRIPS_AVERAGED);
        trust(usualWaitNanos(), nowNanos);
    }

    /** Returns when to look again. */
    long poll(long nowNanos) {
        if (unanswered == 0) {
            return Activity.NEVER;
        }
        if (direct.toRelays().isThrottled(relay)) {
            trust(LONGEST_WAIT_NANOS, nowNanos);
        } else if (nowNanos >= giveUpAtNanos && nowNanos >= giveUpAtNanos + excusedNanos(nowNanos)) {
            direct.toRelays().reset(relay);
            trust(LONGEST_WAIT_NANOS, nowNanos);
        }
        if (nowNanos < trustedAtNanos + waitNanos) {
            return trustedAtNanos + waitNanos;
        }
        toRelay.ask(direct, relay);
        if (nowNanos < askNextAtNanos()) {
            return askNextAtNanos();
        }
        if (next != RelayChoice.NONE && !hasNextAnswered) {
            toNext.ask(direct.toRelays(), next);
        }
        return nowNanos < giveUpAtNanos ? giveUpAtNanos : nowNanos + LEAST_WAIT_NANOS;
    }

    private long excusedNanos(long nowNanos) {
        long late = common.nanos(nowNanos);
        return late < LEAST_WAIT_NANOS ? 0 : Math.min(MOST_EXCUSED_NANOS, ROUND_TRIPS_WAITED * late);
    }

    private long usualWaitNanos() {
        return usualRoundTripNanos == 0
                ? LONGEST_WAIT_NANOS
                : Math.min(LONGEST_WAIT_NANOS, LEAST_WAIT_NANOS + ROUND_TRIPS_WAITED * usualRoundTripNanos);
    }

    private long askNextAtNanos() {
        return trustedAtNanos + 2 * waitNanos;
    }

    /** Its owner is behind, so it is asked ever more rarely. */
    private void relayAnswered() {
        trust(Math.min(LONGEST_WAIT_NANOS, 2 * waitNanos), clock.nanos());
    }

    /** The silent one still gets as long again as this one has needed. */
    private void nextAnswered() {
        long now = clock.nanos();
        if (now >= askNextAtNanos()) {
            hasNextAnswered = true;
            giveUpAtNanos = Math.min(giveUpAtNanos, now + Math.max(LEAST_WAIT_NANOS, now - askNextAtNanos()));
        }
    }

    private void trust(long forNanos, long nowNanos) {
        waitNanos = forNanos;
        trustedAtNanos = nowNanos;
        giveUpAtNanos = nowNanos + GIVE_UP_AFTER_NANOS;
        hasNextAnswered = false;
    }
}
