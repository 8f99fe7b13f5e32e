package io.cleave.server.log.builtin.bookie;

import static io.cleave.server.log.LogCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.log.LogCluster;
import io.cleave.server.log.WrittenLog;
import io.cleave.server.log.builtin.disk.EntryStore;
import io.cleave.server.log.builtin.disk.Syncer;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.Envelope;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriterConnectionTest {
    @TempDir
    Path folder;

    @Test
    void aProbeIsAnsweredWhileEveryDiskHangsAndAnEntryOnlyAfterwards() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(10);
            CompletableFuture<Boolean> disksAnswer = new CompletableFuture<>();
            try {
                for (int node = 0; node < 3; node++) {
                    CompletableFuture<Boolean> hangs = new CompletableFuture<>();
                    syncerOf(cluster, node).thread().execute(() -> {
                        hangs.complete(true);
                        disksAnswer.join();
                    });
                    hangs.join();
                }
                log.append(1, 100).checkOpen();
                eventually().until(() -> log.checked == 1);
                assertThat(log.durable).isEqualTo(10);
            } finally {
                disksAnswer.complete(true);
            }
            eventually().until(() -> log.durable == 11);
        }
    }

    @Test
    void anAddOfAnImpossibleSizeEndsOnlyItsConnection() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            for (int length : new int[] {-1, 0, 30, 5 << 20, Integer.MAX_VALUE}) {
                EmbeddedChannel channel = new EmbeddedChannel(
                        new WriterConnection(cluster.bookie(0).bookie(), syncerOf(cluster, 0), stored -> {}));
                ByteBuf request = (ByteBuf) Envelope.compactRequests(1, UnpooledByteBufAllocator.DEFAULT)
                        .wrap(0, Envelope.Watermarks.NONE, Unpooled.buffer(0));
                channel.writeInbound(request.setInt(0, length));
                assertThat(channel.isOpen()).isFalse();
            }
            WrittenLog log = cluster.write(0).save(1, EntryIds.MAX_ENTRY_BYTES - 64);
            log.checkReadable(cluster.newLogs(), 1);
            assertThat(cluster.bookie(0).isRunning()).isTrue();
        }
    }

    @Test
    void aBookieThatIsBehindItsWriterKeepsNoBytesThatItHasStored() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            DistrustingBookie bookie = cluster.bookie(0).bookie();
            bookie.admit(0);
            Syncer syncer = syncerOf(cluster, 0);
            UnpooledByteBufAllocator memory = new UnpooledByteBufAllocator(false);
            EmbeddedChannel channel = new EmbeddedChannel(new WriterConnection(bookie, syncer, stored -> {}));
            channel.config().setAllocator(memory);
            int entries = 60;
            ByteBuf stream = Unpooled.buffer();
            for (int id = 0; id <= entries; id++) {
                stream.writeBytes((ByteBuf) Envelope.compactRequests(1, UnpooledByteBufAllocator.DEFAULT)
                        .wrap(id, Envelope.Watermarks.NONE, payloadOf(id)));
            }
            int requestBytes = stream.readableBytes() / (entries + 1);

            for (int id = 0; id < entries; id++) {
                // Each read ends within a request.
                int bytes = id == 0 ? requestBytes * 3 / 2 : requestBytes;
                syncer.thread()
                        .submit(() ->
                                channel.writeInbound(memory.heapBuffer(bytes).writeBytes(stream, bytes)))
                        .sync();
                assertThat(bookie.store().awaitStored(id + 1)).isTrue();
            }

            assertThat(memory.metric().usedHeapMemory()).isLessThan(10L * requestBytes);
            for (int id = 0; id < entries; id++) {
                assertThat(Envelope.stored(1).unwrap(id, bookie.readEntry(1, id)))
                        .isEqualTo(payloadOf(id));
            }
        }
    }

    private static ByteBuf payloadOf(int id) {
        byte[] bytes = new byte[10_000];
        new Random(id).nextBytes(bytes);
        return Unpooled.wrappedBuffer(bytes);
    }

    private static Syncer syncerOf(LogCluster cluster, int node) {
        return ((EntryStore) cluster.bookie(node).bookie().store()).syncer();
    }
}
