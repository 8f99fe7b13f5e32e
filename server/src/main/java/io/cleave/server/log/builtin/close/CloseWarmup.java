package io.cleave.server.log.builtin.close;

import com.google.common.reflect.Reflection;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.Znodes;
import io.cleave.server.log.time.Loop;
import io.cleave.server.log.time.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultEventLoop;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.client.api.BKException.Code;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.ReadEntryCallback;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.jspecify.annotations.Nullable;

/**
 * Closes a make-believe log, whose store and bookies exist only here. A process's first close would otherwise spend most of its
 * time loading code, while appends wait.
 */
public final class CloseWarmup implements Znodes {
    static final long ENTRIES = 3;

    private CloseWarmup() {}

    /** Gives the log's end. The table must have a member. */
    public static CompletableFuture<Long> play(Table table) {
        DefaultEventLoop thread = new DefaultEventLoop();
        Bookies bookies = new Bookies(
                () -> table,
                ByteBufAllocator.DEFAULT,
                Loop.on(thread),
                resolver -> Reflection.newProxy(BookieClient.class, CloseWarmup::answer));
        List<Integer> nodes =
                table.members().stream().map(Member::id).limit(Ledger.COPIES).toList();
        Incarnation writer = table.members().get(0).incarnation();
        Ledger ledger =
                Ledger.on(Ledger.id(table.version(), writer.node(), 0), nodes).onDisksOf(table);
        ChainStore chains = new ChainStore(new CloseWarmup(), Scheduler.SYSTEM);
        return chains.update(writer.logId(), chain -> chain.join(ledger))
                .thenCompose(chain -> new LogCloser(chains, () -> table, bookies).close(writer.logId()))
                .whenComplete((end, failure) -> thread.shutdownGracefully(0, 0, TimeUnit.SECONDS));
    }

    /** For a bookie, whose calls all begin with its id, a ledger's and then a key or an entry's id. */
    private static @Nullable Object answer(Object bookie, Method call, Object[] arguments) {
        long ledger = (long) arguments[1];
        for (Object argument : arguments) {
            if (argument instanceof WriteCallback writer) {
                writer.writeComplete(Code.OK, ledger, 0, null, null);
            } else if (argument instanceof ReadEntryCallback reader) {
                long id = (long) arguments[2] == EntryIds.LAST ? ENTRIES - 1 : (long) arguments[2];
                ByteBuf entry = Envelope.stored(ledger).wrapFlat(id, Unpooled.wrappedBuffer(new byte[1]));
                reader.readEntryComplete(id < ENTRIES ? Code.OK : Code.NoSuchEntryException, ledger, id, entry, null);
                entry.release();
            }
        }
        return null;
    }

    @Override
    public String root() {
        return "/warm-up";
    }

    @Override
    public Znodes inOneSession() {
        return this;
    }

    /** That is only a stale read, since a chain store remembers what it has written. */
    @Override
    public CompletableFuture<Optional<Data>> get(String path) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    @Override
    public CompletableFuture<Watched> watch(String path) {
        return get(path).thenApply(data -> new Watched(data, () -> false));
    }

    @Override
    public CompletableFuture<List<String>> children(String path) {
        return CompletableFuture.completedFuture(List.of());
    }

    @Override
    public CompletableFuture<Long> touch(String path) {
        return CompletableFuture.completedFuture(0L);
    }

    @Override
    public CompletableFuture<KeeperException.Code> transact(List<Op> edits) {
        return CompletableFuture.completedFuture(KeeperException.Code.OK);
    }

    @Override
    public Op creation(String path, byte[] bytes) {
        return Op.setData(path, bytes, 0);
    }
}
