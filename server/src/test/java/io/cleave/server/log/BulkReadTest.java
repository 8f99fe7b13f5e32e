package io.cleave.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.log.RecordPosition;
import io.cleave.core.log.RecordRequest;
import io.cleave.core.log.RecordSink;
import io.cleave.core.ring.Address;
import io.cleave.server.log.builtin.BookieLogs;
import io.cleave.server.log.builtin.bookie.RecordServer;
import io.cleave.server.log.builtin.disk.EntryStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.net.Sockets;
import io.cleave.server.peer.ClusterIdentity;
import io.cleave.server.peer.Peers;
import io.cleave.server.security.KeyFolder;
import io.cleave.server.security.Keys;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes 0 to 2 have a copy of the log, which is longer than their caches. Node 3 has none. */
class BulkReadTest {
    private static final int ENTRIES = 400;
    private static final int STRANGER = 3;

    private enum Fault {
        NONE,
        DAMAGE,
        HANG_UP,
        SILENCE
    }

    private final UnpooledByteBufAllocator answerMemory = new UnpooledByteBufAllocator(true);
    private final AtomicInteger wrongRecords = new AtomicInteger();
    private final AtomicInteger faults = new AtomicInteger();
    private final List<Peers> ports = new ArrayList<>();
    private final AtomicLong sentBytes = new AtomicLong();
    private volatile Fault fault = Fault.NONE;
    private volatile boolean slow;
    private LogCluster cluster;
    private WrittenLog log;

    @BeforeEach
    void writeALog(@TempDir Path folder) throws Exception {
        cluster = new LogCluster(folder, 3);
        // On a busy machine the writer may leave a copy behind.
        IntStream.range(0, STRANGER).forEach(cluster::repairing);
        log = cluster.write(0);
        saveEverywhere(200, 300);
        saveEverywhere(180, 10_000);
        IntStream.range(0, 19).forEach(each -> saveEverywhere(1, 900_000));
        saveEverywhere(1, 4_190_000);
        cluster.closeClients();
        cluster.addNodes(1);
        Keys keys = new Keys(new KeyFolder(folder.resolve("keys")).create().addHost("127.0.0.1"));
        EventLoopGroup threads = Sockets.threads("answers", 1);
        cluster.closedAtEnd(() -> threads.shutdownGracefully());
        for (int node = 0; node <= STRANGER; node++) {
            Address address = new Address("127.0.0.1", Ports.claim());
            ClusterIdentity identity =
                    cluster.closedAtEnd(ClusterIdentity.open(Files.createDirectories(folder.resolve("peer" + node))));
            Peers port = cluster.closedAtEnd(new Peers(address, identity, Optional.of(keys)));
            RecordServer server = new RecordServer(cluster.bookie(node).records(), threads, 16 << 20);
            port.onBulkLink(link -> {
                link.config().setAllocator(answerMemory);
                if (slow) {
                    link.pipeline().addLast(new SlowLink());
                }
                link.pipeline().addLast(new Meddler());
                server.adopt(link);
            });
            ports.add(port);
            cluster.members.setPeerPort(node, address);
        }
    }

    private void saveEverywhere(int entries, int bytesEach) {
        long last = log.save(entries, bytesEach).appended - 1;
        for (int node = 0; node < STRANGER; node++) {
            EntryStore store = storeOf(node);
            LogCluster.eventually()
                    .until(() -> store.locate(ledgerOf(last), last).isPresent());
        }
    }

    private long ledgerOf(long entry) {
        List<Ledger> ledgers = cluster.chain(log).holding(entry);
        return ledgers.get(ledgers.size() - 1).id();
    }

    @AfterEach
    void everyAnswersMemoryIsGivenBack() throws Exception {
        cluster.close();
        assertThat(wrongRecords).hasValue(0);
        LogCluster.eventually().until(() -> answerMemory.metric().usedDirectMemory() == 0);
    }

    @Test
    void aNodeReadsItsOwnCopyForManyReadersAtOnce() {
        BookieLogs own = reader(1);
        ports.forEach(port -> port.onBulkLink(Channel::close));
        holdSingleReads();

        LogCluster.eventually()
                .untilAsserted(() -> IntStream.range(0, 12).parallel().forEach(from -> checkRead(own, 33 * from)));
    }

    @Test
    void aNodeWithoutACopyReadsOverALink() {
        BookieLogs stranger = reader(STRANGER);
        log.checkReadable(stranger, ENTRIES);
        holdSingleReads();

        LogCluster.eventually().untilAsserted(() -> checkRead(stranger, 0));
    }

    /** A busy machine can make a link seem silent, so it may take several tries. */
    @Test
    void recordsCrossAFullLinkOnlyOnce() {
        slow = true;
        BookieLogs stranger = reader(STRANGER);
        holdSingleReads();
        LogCluster.eventually().untilAsserted(() -> {
            long before = sentBytes.get();
            List<CompletableFuture<Void>> reads = IntStream.range(380, 390)
                    .mapToObj(entry -> read(stranger, entry, entry + 1, 900_000, new ArrayList<>()))
                    .toList();

            reads.forEach(read -> assertThat(read).succeedsWithin(Duration.ofSeconds(60)));
            assertThat(sentBytes.get() - before).isLessThan(15 * 900_000);
        });
    }

    /** Then a read fails if a busy machine makes it give up on the bookies, so it may have to be made again. */
    private void holdSingleReads() {
        IntStream.range(0, STRANGER).forEach(node -> cluster.gate(node).hold());
    }

    @Test
    void everyRecordIsReadThoughAnswersAreDamagedCutOffOrLost() {
        for (Fault each : List.of(Fault.DAMAGE, Fault.HANG_UP, Fault.SILENCE)) {
            fault = each;
            faults.set(0);
            checkRead(reader(STRANGER), 0);
            LogCluster.eventually().until(() -> faults.get() > 0);
            log.checkReadable(reader(STRANGER), ENTRIES);
        }
    }

    @Test
    void aDamagedCopyNeverReachesAReaderEvenIfItWasSoundWhenLastRead() throws Exception {
        BookieLogs own = reader(1);
        checkRead(own, 0);
        for (int node = 0; node < 2; node++) {
            for (int entry : new int[] {5, 250, 381, 390}) {
                EntryStore.Location place =
                        storeOf(node).locate(ledgerOf(entry), entry).orElseThrow();
                try (RandomAccessFile file = new RandomAccessFile(place.file().toFile(), "rws")) {
                    file.seek(place.offset() + 100);
                    file.writeLong(0);
                }
            }
        }

        checkRead(own, 0);
        checkRead(reader(0), 0);
        checkRead(reader(STRANGER), 0);
        log.checkReadable(own, ENTRIES);
    }

    @Test
    void aFollowerReadsFromTheBookiesMemoryAndOtherwiseFromTheirDisks() {
        cluster.members.drain(STRANGER);
        WrittenLog followed = cluster.write(1).save(1);
        BookieLogs follower = reader(STRANGER);
        followed.checkReadable(follower, 1);
        for (Fault each : Fault.values()) {
            fault = each;
            BookieLogs another = reader(STRANGER);
            IntStream.range(0, 5).forEach(round -> checkFresh(another, followed.save(40, 5000), 40));
        }
        assertThat(faults).hasPositiveValue();

        fault = Fault.NONE;
        LogCluster.eventually().untilAsserted(() -> {
            IntStream.range(0, STRANGER).forEach(node -> cluster.gate(node).release());
            checkFresh(follower, followed, 1);
            followed.save(40, 5000);
            holdSingleReads();
            checkFresh(follower, followed, 40);
        });
    }

    @Test
    void aReplayReadsRunsOfSmallEntriesFromTheDisksAndLargeOnesSingly() {
        BookieLogs heir = reader(STRANGER);
        checkFresh(heir, log, ENTRIES);

        LogCluster.eventually().untilAsserted(() -> {
            holdSingleReads();
            List<CompletableFuture<byte[]>> run = heir.readEntries(log.id, 0, 200);
            try {
                assertThat(run.get(199)).succeedsWithin(Duration.ofSeconds(1)).isEqualTo(log.entry(199));
            } finally {
                IntStream.range(0, STRANGER).forEach(node -> cluster.gate(node).release());
            }
        });
    }

    private void checkFresh(BookieLogs follower, WrittenLog followed, int count) {
        long next = followed.appended - count;
        for (CompletableFuture<byte[]> entry : follower.readEntries(followed.id, next, count)) {
            assertThat(entry).succeedsWithin(Duration.ofSeconds(30));
            wrongRecords.addAndGet(Arrays.equals(entry.join(), followed.entry(next++)) ? 0 : 1);
        }
    }

    private EntryStore storeOf(int node) {
        return (EntryStore) cluster.bookie(node).bookie().store();
    }

    private BookieLogs reader(int node) {
        BookieLogs logs = cluster.logsOf(node);
        logs.startBulkReads(cluster.bookie(node), ports.get(STRANGER));
        // Bulk reads begin once the chain is known.
        logs.readEntry(log.id, 0).join();
        return logs;
    }

    private void checkRead(BookieLogs logs, int from) {
        List<Integer> right = new ArrayList<>();
        assertThat(read(logs, from, ENTRIES, 23 << 20, right)).succeedsWithin(Duration.ofSeconds(60));
        assertThat(right).isEqualTo(IntStream.range(from, ENTRIES).boxed().toList());
    }

    private CompletableFuture<Void> read(BookieLogs logs, int from, int to, int bytes, List<Integer> right) {
        List<RecordPosition> positions = IntStream.range(from, to)
                .mapToObj(entry -> new RecordPosition(log.id, entry, 0))
                .toList();
        return logs.readRecords(new RecordRequest(positions, positions.size(), bytes), new RecordSink() {
            @Override
            public boolean accept(int index, ByteBuffer record) {
                boolean isRight = record.equals(
                        ByteBuffer.wrap(log.entry((long) from + index)).position(Integer.BYTES));
                wrongRecords.addAndGet(isRight ? 0 : 1);
                return right.add(from + index);
            }

            @Override
            public boolean failed(int index, Throwable cause) {
                throw new IllegalStateException(cause);
            }
        });
    }

    /** It carries 4 MB a second, in order. */
    private final class SlowLink extends ChannelOutboundHandlerAdapter {
        private static final int PIECE_BYTES = 20_000;

        private final Queue<Runnable> pieces = new ArrayDeque<>();

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            ByteBuf frame = (ByteBuf) message;
            sentBytes.addAndGet(frame.readableBytes());
            if (pieces.isEmpty()) {
                sendSoon(context);
            }
            while (frame.readableBytes() > PIECE_BYTES) {
                ByteBuf piece = frame.readRetainedSlice(PIECE_BYTES);
                pieces.add(() -> context.writeAndFlush(piece));
            }
            pieces.add(() -> context.writeAndFlush(frame, promise));
        }

        private void sendSoon(ChannelHandlerContext context) {
            Runnable send = () -> {
                pieces.remove().run();
                if (!pieces.isEmpty()) {
                    sendSoon(context);
                }
            };
            var unused = context.executor().schedule(send, 5, TimeUnit.MILLISECONDS);
        }
    }

    /** Strikes the third frame of every link. */
    private final class Meddler extends ChannelOutboundHandlerAdapter {
        private int frames;

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            ByteBuf frame = (ByteBuf) message;

            Fault now = ++frames == 3 || (frames > 3 && fault == Fault.SILENCE) ? fault : Fault.NONE;
            faults.addAndGet(now == Fault.NONE ? 0 : 1);
            switch (now) {
                case NONE -> context.write(frame, promise);
                case DAMAGE ->
                    context.write(
                            frame.setByte(frame.writerIndex() / 2, ~frame.getByte(frame.writerIndex() / 2)), promise);
                case HANG_UP -> context.close().addListener(closed -> context.write(frame, promise));
                case SILENCE -> {
                    frame.release();
                    promise.setSuccess();
                }
            }
        }
    }
}
