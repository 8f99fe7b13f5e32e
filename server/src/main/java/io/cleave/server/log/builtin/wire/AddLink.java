package io.cleave.server.log.builtin.wire;

import io.cleave.core.Bugs;
import io.cleave.server.net.HelloReader;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.ReferenceCounted;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.apache.bookkeeper.client.BKException.Code;
import org.apache.bookkeeper.util.ByteBufList;
import org.jspecify.annotations.Nullable;

/** One connection that carries {@link CompactAdds} to a bookie. All of it belongs to that connection's thread. */
final class AddLink extends ByteToMessageDecoder {
    /** Counted in looks and not read from a clock, so that a writer that was paused reads its answers first. */
    private static final int SECONDS_UNTIL_TIMEOUT = 4;

    private record Unanswered(long ledgerId, long id, long sentInSecond, IntConsumer result) {}

    private final EventLoop thread;
    private final Runnable ended;
    private final Queue<Unanswered> unanswered = new ArrayDeque<>();
    private final Queue<ByteBuf> unsent = new ArrayDeque<>();
    private @Nullable Channel channel;
    private boolean connected;
    private boolean watching;
    private long second;

    /** @param ended runs once, after which nothing more may be added */
    AddLink(EventLoop thread, Runnable ended) {
        this.thread = thread;
        this.ended = ended;
    }

    void connecting(ChannelFuture attempt) {
        channel = attempt.channel();
        attempt.addListener(done -> {
            if (done.isSuccess()) {
                connected = true;
                attempt.channel().closeFuture().addListener(closed -> thread.execute(this::end));
                thread.execute(this::flush);
            } else {
                thread.execute(this::end);
            }
        });
    }

    /** What is added in one task leaves in one system call. */
    void add(long ledgerId, long id, ReferenceCounted request, IntConsumer result) {
        if (connected && !channel().isWritable()) {
            thread.execute(() -> result.accept(Code.TooManyRequestsException));
            return;
        }
        if (connected && unsent.isEmpty()) {
            thread.execute(this::flush);
        }
        if (request instanceof ByteBufList parts) {
            for (int part = 0; part < parts.size(); part++) {
                unsent.add(parts.getBuffer(part).retainedDuplicate());
            }
        } else {
            unsent.add(((ByteBuf) request).retainedDuplicate());
        }
        unanswered.add(new Unanswered(ledgerId, id, second, result));
        watch();
    }

    void close() {
        channel().close();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
        if (in.readableBytes() < CompactAdds.ANSWER_BYTES) {
            return;
        }
        CompactAdds.Answer answer = CompactAdds.readAnswer(in);
        // It is nearly always the first, but a refusal doesn't wait for the sync of what came before.
        for (Iterator<Unanswered> each = unanswered.iterator(); each.hasNext(); ) {
            Unanswered request = each.next();
            if (request.id() == answer.id() && request.ledgerId() == answer.ledgerId()) {
                each.remove();
                request.result().accept(answer.code());
                return;
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        HelloReader.failed(context, cause);
    }

    private Channel channel() {
        return Objects.requireNonNull(channel);
    }

    private void flush() {
        while (!unsent.isEmpty()) {
            channel().write(unsent.remove(), channel().voidPromise());
        }
        channel().flush();
    }

    private void watch() {
        if (!watching && !unanswered.isEmpty()) {
            watching = true;
            thread.schedule(Bugs.guarded(this::failOverdue), 1, TimeUnit.SECONDS);
        }
    }

    private void failOverdue() {
        watching = false;
        second++;
        while (!unanswered.isEmpty() && second - unanswered.element().sentInSecond() >= SECONDS_UNTIL_TIMEOUT) {
            unanswered.remove().result().accept(Code.TimeoutException);
        }
        watch();
    }

    private void end() {
        ended.run();
        unsent.forEach(ByteBuf::release);
        unsent.clear();
        while (!unanswered.isEmpty()) {
            unanswered.remove().result().accept(Code.BookieHandleNotAvailableException);
        }
    }
}
