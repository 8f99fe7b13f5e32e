package io.cleave.server.log.builtin.read;

import io.cleave.core.ring.Address;
import io.cleave.server.log.builtin.wire.RecordFrames;
import io.cleave.server.log.builtin.wire.RecordOrder;
import io.cleave.server.log.builtin.wire.RecordOrder.Delivery;
import io.cleave.server.log.builtin.wire.RecordOrder.End;
import io.cleave.server.net.HelloReader;
import io.cleave.server.peer.Peers;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Carries orders for records to other nodes' bookies, over connections and on threads that nothing else uses. A connection is
 * made for the first order to a node, and dropped when idle. Thread-safe.
 */
public final class RecordLinks {
    private static final int IDLE_SECONDS = 60;

    /** A node of an earlier version never says that it is ready, so orders don't wait for that for long. */
    private static final long GREETING_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Of one link's unanswered orders together. */
    private static final int MAX_RECORDS = 1 << 19;

    private static final int MAX_ORDERS = 1024;

    private record Trip(RecordOrder order, Delivery delivery) {}

    private final Peers peers;
    private final EventLoopGroup threads;
    private final Map<Address, Link> links = new ConcurrentHashMap<>();

    public RecordLinks(Peers peers, EventLoopGroup threads) {
        this.peers = peers;
        this.threads = threads;
    }

    void prepare(Address peer) {
        Link link = links.computeIfAbsent(peer, Link::new);
        link.post(link::connect);
    }

    void order(Address peer, RecordOrder order, Delivery delivery) {
        Link link = links.computeIfAbsent(peer, Link::new);
        if (!link.post(() -> link.send(new Trip(order, delivery)))) {
            delivery.ended(End.UNAVAILABLE);
        }
    }

    /** All but {@link #post} belongs to its thread. */
    private final class Link extends SimpleChannelInboundHandler<ByteBuf> {
        private final Address peer;
        private final EventLoop thread = threads.next();
        private final long madeAtNanos = System.nanoTime();
        private final Map<Long, Trip> trips = new LinkedHashMap<>();
        private @Nullable Channel ready;
        private boolean dialled;
        private boolean closed;
        private long lastNumber;
        private int openRecords;

        Link(Address peer) {
            this.peer = peer;
        }

        boolean post(Runnable task) {
            try {
                thread.execute(task);
                return true;
            } catch (RejectedExecutionException stopping) {
                return false;
            }
        }

        void connect() {
            if (dialled) {
                return;
            }
            dialled = true;
            ChannelFuture connecting = peers.dialBulkLink(peer, thread, channel -> {
                channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(2048, 2048, 1 << 20));
                channel.pipeline().addLast(new ReadTimeoutHandler(IDLE_SECONDS), RecordFrames.newCutter(), this);
            });
            connecting.addListener(attempt -> {
                if (!attempt.isSuccess()) {
                    post(this::lost);
                }
            });
        }

        void send(Trip trip) {
            connect();
            boolean isMute = ready == null && System.nanoTime() - madeAtNanos > GREETING_NANOS;
            if (closed || isMute || openRecords > MAX_RECORDS || trips.size() >= MAX_ORDERS) {
                trip.delivery().ended(End.UNAVAILABLE);
                return;
            }
            trips.put(++lastNumber, trip);
            openRecords += trip.order().size();
            write(lastNumber, trip);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            if (closed) {
                return;
            }
            RecordFrames.Frame frame = RecordFrames.check(bytes);
            Trip trip = trips.get(frame.order());
            if (frame.isReady() && ready == null) {
                ready = context.channel();
                new LinkedHashMap<>(trips).forEach(this::write);
            } else if (trip != null) {
                End end = frame.deliver(trip.delivery());
                if (end != null) {
                    trips.remove(frame.order());
                    openRecords -= trip.order().size();
                    trip.delivery().ended(end);
                }
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            lost();
        }

        /** Records are known only by their order, so nothing that follows a damaged frame may be used. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            lost();
            HelloReader.failed(context, cause);
        }

        private void write(long number, Trip trip) {
            if (ready != null) {
                ready.writeAndFlush(RecordFrames.of(ready.alloc(), number, trip.order()))
                        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            }
        }

        private void lost() {
            closed = true;
            links.remove(peer, this);
            List<Trip> unanswered = List.copyOf(trips.values());
            trips.clear();
            unanswered.forEach(trip -> trip.delivery().ended(End.UNAVAILABLE));
        }
    }
}
