package io.cleave.server.log.builtin.read;

import io.cleave.core.ring.Address;
import io.cleave.server.log.builtin.read.OrderQueue.Trip;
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
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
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

    /** The most that one order to that node should ask for. */
    long orderBytes(Address peer) {
        Link link = links.get(peer);
        return link == null ? OrderQueue.FIRST_ORDER_BYTES : link.orders.orderBytes();
    }

    Trip order(Address peer, RecordOrder order, Delivery delivery) {
        Link link = links.computeIfAbsent(peer, Link::new);
        Trip trip = link.orders.new Trip(order, delivery);
        if (!link.post(() -> link.send(trip))) {
            delivery.ended(End.UNAVAILABLE);
        }
        return trip;
    }

    /** All but {@link #post} belongs to its thread. */
    private final class Link extends SimpleChannelInboundHandler<ByteBuf> {
        private final Address peer;
        private final EventLoop thread = threads.next();
        private final long madeAtNanos = System.nanoTime();
        private final OrderQueue orders = new OrderQueue(System::nanoTime);
        private @Nullable Channel ready;
        private boolean dialled;
        private boolean closed;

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
                channel.pipeline()
                        .addLast(new ReadTimeoutHandler(IDLE_SECONDS), new Listener(), RecordFrames.newCutter(), this);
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
            if (closed || isMute || !orders.add(trip)) {
                trip.delivery.ended(End.UNAVAILABLE);
            }
            writeUnsent();
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            if (closed) {
                return;
            }
            RecordFrames.Frame frame = RecordFrames.check(bytes);
            Trip trip = orders.answering(frame.order());
            if (frame.isReady() && ready == null) {
                ready = context.channel();
                writeUnsent();
            } else if (trip != null) {
                End end = frame.deliver(trip.delivery);
                if (end != null) {
                    orders.ended(trip);
                    writeUnsent();
                    trip.delivery.ended(end);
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

        private void writeUnsent() {
            if (ready == null) {
                return;
            }
            for (Trip trip = orders.takeUnsent(); trip != null; trip = orders.takeUnsent()) {
                ready.writeAndFlush(RecordFrames.of(ready.alloc(), trip.number, trip.order))
                        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            }
        }

        private void lost() {
            closed = true;
            links.remove(peer, this);
            orders.takeAll().forEach(trip -> trip.delivery.ended(End.UNAVAILABLE));
        }

        private final class Listener extends ChannelInboundHandlerAdapter {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                orders.heard();
                context.fireChannelRead(bytes);
            }
        }
    }
}
