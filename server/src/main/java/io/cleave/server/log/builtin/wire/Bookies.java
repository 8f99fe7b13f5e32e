package io.cleave.server.log.builtin.wire;

import io.cleave.core.ring.Address;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.time.Loop;
import io.cleave.server.security.Keys;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.ReferenceCounted;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.apache.bookkeeper.client.BKException.Code;
import org.apache.bookkeeper.client.api.WriteFlag;
import org.apache.bookkeeper.common.util.OrderedExecutor;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.net.BookieSocketAddress;
import org.apache.bookkeeper.proto.BookieAddressResolver;
import org.apache.bookkeeper.proto.BookieAddressResolver.BookieIdNotResolvedException;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.util.EventLoopUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connections to bookies, by node id. Each request goes to the address and disk that the table lists for the node at
 * that moment, over a connection that has checked both. One thread does the I/O and delivers every answer.
 */
public final class Bookies implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Bookies.class);
    private static final Address NOWHERE = new Address("", 0);

    private final Supplier<Table> tables;
    private final ByteBufAllocator allocator;
    private final Runnable stopLoop;
    private final Loop loop;
    private final BookieClient client;
    private final Map<Address, BookieId> ids = new ConcurrentHashMap<>();

    /** For reads, recovery and repair, which then never queue in front of an append. */
    public static Bookies forReading(
            Optional<Keys> keys, Supplier<Table> tables, LogResources budget, ByteBufAllocator allocator) {
        return new Bookies(keys, tables, budget, allocator);
    }

    private Bookies(Optional<Keys> keys, Supplier<Table> tables, LogResources budget, ByteBufAllocator allocator) {
        this.tables = tables;
        this.allocator = allocator;
        ClientConfiguration settings = new ClientConfiguration();
        settings.setNumIOThreads(1);

        settings.setClientConnectTimeoutMillis(1_000);
        // Without this, a connection that was cut waits out TCP's back-off long after the network has healed.
        settings.setTcpUserTimeoutMillis(3_000);
        settings.setAddEntryTimeout(3);
        settings.setReadEntryTimeout(2);
        settings.setTimeoutMonitorIntervalSec(1);
        // Requests that timed out stay queued for a paused bookie. Above this mark, new ones fail at once.
        settings.setClientWriteBufferHighWaterMark(2 * budget.windowBytes() + EntryIds.MAX_ENTRY_BYTES);
        settings.setClientWriteBufferLowWaterMark(budget.windowBytes());
        EventLoopGroup group =
                EventLoopUtil.getClientEventLoopGroup(settings, new DefaultThreadFactory("log-read", true));
        stopLoop = () -> group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
        EventLoop thread = group.next();
        loop = Loop.on(thread);
        try {
            client = new CheckedBookieClient(
                    settings,
                    group,
                    allocator,
                    answeringOn(thread),
                    keys,
                    () -> tables.get().clusterId());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Over a client and a thread that the caller provides, as the simulator does. */
    public Bookies(
            Supplier<Table> tables,
            ByteBufAllocator allocator,
            Loop loop,
            Function<BookieAddressResolver, BookieClient> clients) {
        this.tables = tables;
        this.allocator = allocator;
        this.loop = loop;
        stopLoop = () -> {};
        client = clients.apply(Bookies::resolve);
    }

    public Table table() {
        return tables.get();
    }

    public Loop loop() {
        return loop;
    }

    public ByteBufAllocator allocator() {
        return allocator;
    }

    /**
     * Stores an entry of a ledger that may be fenced, and says whether that worked.
     *
     * @param urgent whether a failover waits for it, so that even a nearly full disk should take it
     */
    public CompletableFuture<Boolean> restore(
            int node, long ledgerId, long id, Envelope.Watermarks stamp, byte[] payload, boolean urgent) {
        CompletableFuture<Boolean> stored = new CompletableFuture<>();
        ReferenceCounted entry = Envelope.stored(ledgerId).wrap(id, stamp, Unpooled.wrappedBuffer(payload));
        int flags = BookieProtocol.FLAG_RECOVERY_ADD | (urgent ? BookieProtocol.FLAG_HIGH_PRIORITY : 0);
        add(node, ledgerId, id, entry, flags, code -> stored.complete(code == Code.OK));
        entry.release();
        return stored;
    }

    public CompletableFuture<BookieAnswer> read(int node, long ledgerId, long id) {
        return read(bookieOf(node), ledgerId, id, BookieProtocol.FLAG_NONE);
    }

    /** The bookie first stops taking the writer's entries, so one that it lacks now it will never acknowledge. */
    public CompletableFuture<BookieAnswer> fenceAndRead(Address bookie, long ledgerId, long id) {
        return read(bookie, ledgerId, id, BookieProtocol.FLAG_DO_FENCING | BookieProtocol.FLAG_HIGH_PRIORITY);
    }

    @Override
    public void close() {
        client.close();
        stopLoop.run();
    }

    /** Reports BookKeeper's result code. */
    public void add(int node, long ledgerId, long id, ReferenceCounted entry, int flags, IntConsumer result) {
        // Posted, because BookKeeper reports some failures from inside this call.
        client.addEntry(
                idOf(bookieOf(node)),
                ledgerId,
                Envelope.KEY,
                id,
                entry,
                (code, ledger, entryId, bookie, context) -> loop.execute(() -> result.accept(code)),
                null,
                flags,
                true,
                WriteFlag.NONE);
    }

    private CompletableFuture<BookieAnswer> read(Address bookie, long ledgerId, long id, int flags) {
        CompletableFuture<BookieAnswer> answer = new CompletableFuture<>();
        client.readEntry(
                idOf(bookie),
                ledgerId,
                id,
                (code, ledger, entryId, entry, context) -> answer.complete(
                        switch (code) {
                            case Code.OK -> unwrap(bookie, ledgerId, id, entry);
                            case Code.NoSuchEntryException, Code.NoSuchLedgerExistsException ->
                                BookieAnswer.without(BookieAnswer.Kind.NEVER_HAD);
                            case Code.DataUnknownException -> BookieAnswer.without(BookieAnswer.Kind.MAY_HAVE_LOST);
                            default -> BookieAnswer.without(BookieAnswer.Kind.SILENT);
                        }),
                null,
                flags,
                Envelope.KEY,
                true);
        return answer;
    }

    private static BookieAnswer unwrap(Address bookie, long ledgerId, long id, ByteBuf entry) {
        ByteBuf payload = Envelope.stored(ledgerId).unwrap(id, entry);
        if (payload == null) {
            LOG.warn(
                    "the bookie at {} has a damaged copy of entry {} of ledger {}",
                    bookie,
                    EntryIds.entryOf(id),
                    ledgerId);
            return BookieAnswer.without(BookieAnswer.Kind.MAY_HAVE_LOST);
        }
        return new BookieAnswer(BookieAnswer.Kind.HAS, ByteBufUtil.getBytes(payload), Envelope.stampOf(entry));
    }

    private Address bookieOf(int node) {
        Member member = tables.get().member(node);
        return member == null ? NOWHERE : member.info().bookie();
    }

    /** BookKeeper keeps a connection for each id, so a node with a new address or disk gets a new connection. */
    private BookieId idOf(Address bookie) {
        return ids.computeIfAbsent(bookie, key -> BookieId.parse(key.disk() + ":" + key.port() + ":" + key.host()));
    }

    /** The bookie that is meant, which may not be the one that listens there. */
    public static Address addressOf(BookieId id) {
        String[] parts = id.getId().split(":", 3);
        return new Address(parts[2], Integer.parseInt(parts[1]), Long.parseLong(parts[0]));
    }

    static BookieSocketAddress resolve(BookieId id) {
        Address address = addressOf(id);
        if (address.equals(NOWHERE)) {
            throw new BookieIdNotResolvedException(id, new IOException("the table has no address for this node"));
        }
        return new BookieSocketAddress(address.host(), address.port());
    }

    /** BookKeeper hands every answer to a worker thread. Making that the I/O thread saves a wake-up for each. */
    private static OrderedExecutor answeringOn(EventLoop loop) {
        return new OrderedExecutor(
                "log",
                1,
                Thread::new,
                NullStatsLogger.INSTANCE,
                false,
                false,
                0,
                OrderedExecutor.NO_TASK_LIMIT,
                false,
                false) {
            @Override
            protected ExecutorService createSingleThreadExecutor(ThreadFactory unused) {
                return loop;
            }
        };
    }
}
