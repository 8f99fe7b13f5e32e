package io.cleave.server.log.builtin.bookie;

import io.cleave.server.log.builtin.disk.Syncer;
import io.cleave.server.log.builtin.wire.CompactAdds;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.net.HelloReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.function.Consumer;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;
import org.jspecify.annotations.Nullable;

/**
 * Serves a connection that begins with one of the {@link CompactAdds}, and leaves any other to the handlers behind it.
 *
 * <p>With its first entry the connection moves to the {@link Syncer}'s thread, which then reads, writes, syncs and answers
 * without waking another. One that carries only probes stays where it is, so they never wait for the disk.
 */
final class WriterConnection extends ByteToMessageDecoder {
    private final DistrustingBookie bookie;
    private final Syncer syncer;
    private final Consumer<ByteBuf> whenStored;
    private boolean recognised;
    private boolean moving;
    private @Nullable ByteBuf answers;

    /** @param whenStored is lent each entry once that is synced */
    WriterConnection(DistrustingBookie bookie, Syncer syncer, Consumer<ByteBuf> whenStored) {
        this.bookie = bookie;
        this.syncer = syncer;
        this.whenStored = whenStored;
        setCumulator(WriterConnection::cumulate);
    }

    /**
     * Netty drops the bytes that have been decoded only straight after a read, when their entries still wait for the disk. So
     * a bookie that is behind its writer would keep all of them, and copy them each time that the buffer grows.
     */
    private static ByteBuf cumulate(ByteBufAllocator allocator, ByteBuf held, ByteBuf arrived) {
        if (held.refCnt() == 1) {
            held.discardReadBytes();
        }
        return MERGE_CUMULATOR.cumulate(allocator, held, arrived);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) throws InterruptedException {
        if (moving || in.readableBytes() < CompactAdds.PREFIX_BYTES) {
            return;
        }
        if (!recognised && !CompactAdds.beginsWithAdd(in)) {
            context.pipeline().remove(this);
            return;
        }
        if (!recognised) {
            recognised = true;
            while (!equals(context.pipeline().last())) {
                context.pipeline().removeLast();
            }
        }
        int bytes = CompactAdds.requestBytes(in);
        if (in.readableBytes() < bytes || !context.channel().isOpen()) {
            return;
        }
        ByteBuf entry = CompactAdds.entryOf(in);
        if (syncer.thread().inEventLoop()) {
            syncer.makeRoom();
        } else if (!EntryIds.isProbe(Envelope.idOf(entry))) {
            moveToSyncer(context);
            return;
        }
        add(context, entry, CompactAdds.isUrgent(in));
        in.skipBytes(bytes);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        HelloReader.failed(context, cause);
    }

    private void moveToSyncer(ChannelHandlerContext context) {
        Channel channel = context.channel();
        moving = true;
        channel.deregister()
                .addListener(left -> syncer.thread().register(channel).addListener(arrived -> {
                    if (arrived.isSuccess()) {
                        resume(context);
                    }
                }));
    }

    private void resume(ChannelHandlerContext context) {
        moving = false;
        try {
            channelRead(context, Unpooled.EMPTY_BUFFER);
        } catch (Exception e) {
            exceptionCaught(context, e);
        }
    }

    private void add(ChannelHandlerContext context, ByteBuf entry, boolean urgent) throws InterruptedException {
        long ledgerId = Envelope.ledgerOf(entry);
        long id = Envelope.idOf(entry);
        if (!urgent && bookie.isReadOnly()) {
            answer(context, BookieProtocol.EREADONLY, ledgerId, id);
            return;
        }
        try {
            WriteCallback stored = (status, ledger, entryId, self, none) -> {
                answer(context, status, ledger, entryId);
                if (status == BookieProtocol.EOK && !EntryIds.isProbe(id)) {
                    whenStored.accept(entry);
                }
            };
            bookie.addEntry(entry.retain(), false, stored, this, Envelope.KEY);
        } catch (BookieException.LedgerFencedException e) {
            answer(context, BookieProtocol.EFENCED, ledgerId, id);
        } catch (BookieException e) {
            answer(context, BookieProtocol.ETOOMANYREQUESTS, ledgerId, id);
        }
    }

    /** The answers to one sync leave together. */
    private void answer(ChannelHandlerContext context, int status, long ledgerId, long id) {
        if (answers == null) {
            ByteBuf gathered = context.alloc().ioBuffer();
            answers = gathered;
            context.executor().execute(() -> {
                answers = null;
                context.writeAndFlush(gathered, context.voidPromise());
            });
        }
        CompactAdds.writeAnswer(answers, status, ledgerId, id);
    }
}
