package io.cleave.server.log.builtin.wire;

import io.cleave.common.HostNames;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.time.Loop;
import io.cleave.server.net.Handshake;
import io.cleave.server.net.Hello;
import io.cleave.server.net.Sockets;
import io.cleave.server.security.Keys;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.ReferenceCounted;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.apache.bookkeeper.client.BKException.Code;

/**
 * A writer's connections to bookies. Each request goes to the address and disk that the table lists for the node at that
 * moment, over an {@link AddLink} that has checked both. Probes have links of their own, and so queue behind no entry.
 */
public final class AddLinks implements AddSender {
    private static final int CONNECT_TIMEOUT_MS = 1_000;

    /** Without it, a connection that was cut waits out TCP's back-off long after the network has healed. */
    private static final int UNACKNOWLEDGED_TIMEOUT_MS = 3_000;

    private final EventLoop thread;
    private final Loop loop;
    private final Optional<Keys> keys;
    private final Supplier<Table> tables;
    private final ByteBufAllocator allocator;
    private final Bootstrap dialer;
    private final Map<Address, AddLink> forEntries = new HashMap<>();
    private final Map<Address, AddLink> forProbes = new HashMap<>();

    /** @param thread stays the caller's to stop */
    public AddLinks(
            EventLoop thread,
            Optional<Keys> keys,
            Supplier<Table> tables,
            LogResources budget,
            ByteBufAllocator allocator) {
        this.thread = thread;
        this.keys = keys;
        this.tables = tables;
        this.allocator = allocator;
        loop = Loop.on(thread);
        keys.ifPresent(own -> own.prepare(Keys.Side.CALLING_MEMBERS));
        // Requests that timed out stay queued for a paused bookie. Above this mark, new ones fail at once.
        WriteBufferWaterMark queued =
                new WriteBufferWaterMark(budget.windowBytes(), 2 * budget.windowBytes() + EntryIds.MAX_ENTRY_BYTES);
        dialer = Sockets.dialer(thread, CONNECT_TIMEOUT_MS, UNACKNOWLEDGED_TIMEOUT_MS)
                .resolver(HostNames.SYSTEM.resolver())
                .option(ChannelOption.ALLOCATOR, allocator)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, queued);
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public ByteBufAllocator allocator() {
        return allocator;
    }

    @Override
    public void add(int node, long ledgerId, long id, ReferenceCounted request, IntConsumer result) {
        Member member = tables.get().member(node);
        if (member == null) {
            thread.execute(() -> result.accept(Code.BookieHandleNotAvailableException));
            return;
        }
        Map<Address, AddLink> links = EntryIds.isProbe(id) ? forProbes : forEntries;
        Address bookie = member.info().bookie();
        AddLink link = links.get(bookie);
        if (link == null) {
            link = new AddLink(thread, () -> links.remove(bookie));
            links.put(bookie, link);
            dial(bookie, link);
        }
        link.add(ledgerId, id, request, result);
    }

    @Override
    public void close() {
        if (!thread.isShuttingDown()) {
            thread.execute(() -> List.of(forEntries, forProbes)
                    .forEach(links -> links.values().forEach(AddLink::close)));
        }
    }

    private void dial(Address bookie, AddLink link) {
        Hello hello = new Hello(tables.get().clusterId(), Hello.ANYBODY, bookie);
        link.connecting(dialer.clone()
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(link);
                        Handshake.call(channel, keys, hello, HostNames.SYSTEM);
                    }
                })
                .connect(bookie.host(), bookie.port()));
    }
}
