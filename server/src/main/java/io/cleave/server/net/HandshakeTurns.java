package io.cleave.server.net;

import io.cleave.core.Bugs;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Any stranger can make a port's thread spend milliseconds on a TLS hello, and that thread also carries heartbeats or appends. So
 * while many callers have yet to prove themselves, their bytes are handled in short turns, one address after the other. All of it
 * belongs to that thread.
 */
final class HandshakeTurns {
    /** So few never wait at a peer's or a bookie's port. */
    static final int FEW = 64;

    static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long REST_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final ScheduledExecutorService thread;
    private final LongSupplier nanos;
    private final int few;
    /** By address, in the order of their turns. */
    private final Map<String, Set<Gate>> waiting = new LinkedHashMap<>();

    private int unproved;
    private boolean isTurnDue;

    /** @param few so many never wait */
    HandshakeTurns(ScheduledExecutorService thread, LongSupplier nanos, int few) {
        this.few = few;
        this.thread = thread;
        this.nanos = nanos;
    }

    /** @param handshake adds its handlers at the head of the pipeline, which then tell of TLS's success or give out the caller's {@link Hello} */
    void install(Channel channel, String source, Runnable handshake) {
        Gate gate = new Gate(channel, source);
        unproved++;
        channel.closeFuture().addListener(closed -> gate.closed());
        channel.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void userEventTriggered(ChannelHandlerContext context, Object event) {
                if (event instanceof Hello || event.equals(SslHandshakeCompletionEvent.SUCCESS)) {
                    gate.stopCounting();
                }
                context.fireUserEventTriggered(event);
            }
        });
        handshake.run();
        channel.pipeline().addFirst(gate);
    }

    private void askForATurn() {
        if (!isTurnDue && !waiting.isEmpty()) {
            isTurnDue = true;
            var unused = thread.schedule(Bugs.guarded(this::takeTurn), REST_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    private void takeTurn() {
        long began = nanos.getAsLong();
        while (!waiting.isEmpty() && nanos.getAsLong() - began < TURN_NANOS) {
            String source = waiting.keySet().iterator().next();
            Set<Gate> gates = Objects.requireNonNull(waiting.remove(source));
            Gate next = gates.iterator().next();
            gates.remove(next);
            if (!gates.isEmpty()) {
                waiting.put(source, gates);
            }
            next.open();
        }
        isTurnDue = false;
        askForATurn();
    }

    private final class Gate extends ChannelInboundHandlerAdapter {
        private final Channel channel;
        private final String source;
        /** The channel isn't read while this holds anything. */
        private final Queue<Object> held = new ArrayDeque<>(1);

        private boolean isCounted = true;

        Gate(Channel channel, String source) {
            this.channel = channel;
            this.source = source;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            if (held.isEmpty() && (!isCounted || unproved <= few)) {
                context.fireChannelRead(bytes);
                return;
            }
            held.add(bytes);
            channel.config().setAutoRead(false);
            waiting.computeIfAbsent(source, absent -> new LinkedHashSet<>()).add(this);
            askForATurn();
        }

        /** TLS would ask for more. */
        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            if (held.isEmpty()) {
                context.fireChannelReadComplete();
            }
        }

        void open() {
            ChannelHandlerContext context = channel.pipeline().context(this);
            channel.config().setAutoRead(true);
            while (!held.isEmpty()) {
                context.fireChannelRead(held.remove());
            }
            context.fireChannelReadComplete();
        }

        void stopCounting() {
            unproved -= isCounted ? 1 : 0;
            isCounted = false;
        }

        void closed() {
            stopCounting();
            waiting.computeIfPresent(source, (same, gates) -> gates.remove(this) && gates.isEmpty() ? null : gates);
            held.forEach(ReferenceCountUtil::release);
            held.clear();
        }
    }
}
