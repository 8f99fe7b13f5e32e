package io.cleave.server.log.sim;

import io.cleave.server.log.builtin.wire.AddSender;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.time.Loop;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.ReferenceCounted;
import java.util.function.IntConsumer;

/** A writer's requests over {@link FakeBookieClient}s. As in a server, probes have connections of their own. */
record SimulatedAdds(Bookies entries, Bookies probes) implements AddSender {
    @Override
    public Loop loop() {
        return entries.loop();
    }

    @Override
    public ByteBufAllocator allocator() {
        return entries.allocator();
    }

    @Override
    public void add(int node, long ledgerId, long id, ReferenceCounted request, IntConsumer result) {
        (EntryIds.isProbe(id) ? probes : entries).add(node, ledgerId, id, request, 0, result);
    }

    @Override
    public void close() {
        entries.close();
        probes.close();
    }
}
