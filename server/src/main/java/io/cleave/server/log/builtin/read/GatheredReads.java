package io.cleave.server.log.builtin.read;

import io.cleave.core.Bugs;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.log.RecordRequest;
import io.cleave.core.log.RecordSink;
import io.cleave.server.log.chain.Ledger;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Turns the reads of single records that come at about the same time into a request for each ledger, in log order. */
final class GatheredReads {
    private static final int MAX_UNFINISHED = 100_000;
    private static final int RECORDS_PER_REQUEST = 1024;

    /** A record that has no good copy takes seconds to fail, and strangers' reads mustn't wait behind it. */
    private static final long STUCK_MILLIS = 1500;

    private record Read(RecordPosition position, int expectedBytes, CompletableFuture<byte[]> result) {}

    private final BulkReader reader;
    private final Semaphore room = new Semaphore(MAX_UNFINISHED);
    private final Queue<Read> arrived = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean stepDue = new AtomicBoolean();

    GatheredReads(BulkReader reader) {
        this.reader = reader;
    }

    CompletableFuture<byte[]> read(RecordPosition position, int expectedBytes) {
        if (!room.tryAcquire()) {
            return CompletableFuture.failedFuture(new IOException("too many reads of the log are waiting"));
        }
        Read read = new Read(position, expectedBytes, new CompletableFuture<>());
        arrived.add(read);
        if (!stepDue.get() && stepDue.compareAndSet(false, true)) {
            reader.loop().execute(this::step);
        }
        return read.result();
    }

    private void step() {
        stepDue.set(false);
        List<Read> reads = new ArrayList<>();
        for (Read read = arrived.poll(); read != null; read = arrived.poll()) {
            reads.add(read);
        }
        reads.sort(Comparator.comparing(Read::position));
        int from = 0;
        long ledgerId = Ledger.UNKNOWN;
        for (int i = 0; i < reads.size(); i++) {
            Ledger ledger = reader.ledgerOf(reads.get(i).position());
            if (ledger == null || ledger.id() != ledgerId || i - from == RECORDS_PER_REQUEST) {
                request(reads.subList(from, i));
                from = i;
                ledgerId = ledger == null ? Ledger.UNKNOWN : ledger.id();
            }
        }
        request(reads.subList(from, reads.size()));
    }

    private void request(List<Read> reads) {
        if (!reads.isEmpty()) {
            new Group(List.copyOf(reads)).start();
        }
    }

    private final class Group implements RecordSink {
        private volatile List<Read> reads;
        private volatile @Nullable BulkRead unfinished;
        private volatile int heard;

        Group(List<Read> reads) {
            this.reads = reads;
        }

        void start() {
            int count = reads.size();
            List<RecordPosition> positions = reads.stream().map(Read::position).toList();
            long bytes = reads.stream().mapToLong(Read::expectedBytes).sum();
            BulkRead bulk = new BulkRead(reader, new RecordRequest(positions, count, bytes), this);
            unfinished = bulk;
            var unused = bulk.start().whenComplete(Bugs.guarded((nothing, failure) -> {
                room.release(count);
                if (failure != null) {
                    reads.forEach(read -> read.result().completeExceptionally(failure));
                }
                reads = List.of();
                unfinished = null;
            }));
            watch();
        }

        private void watch() {
            int before = heard;
            if (before + 1 < reads.size()) {
                reader.loop().schedule(() -> overtakeIfStillAt(before), STUCK_MILLIS, TimeUnit.MILLISECONDS);
            }
        }

        private void overtakeIfStillAt(int before) {
            BulkRead bulk = unfinished;
            if (heard > before || bulk == null || !bulk.isReadingSingly()) {
                watch();
                return;
            }
            reads.stream().skip(before + 1).forEach(read -> {
                var unused = reader.readSingly(read.position())
                        .thenApply(read.result()::complete)
                        .exceptionally(read.result()::completeExceptionally);
            });
        }

        @Override
        public boolean accept(int index, ByteBuffer record) {
            byte[] bytes = new byte[record.remaining()];
            record.get(bytes);
            heard = index + 1;
            reads.get(index).result().complete(bytes);
            return true;
        }

        @Override
        public boolean failed(int index, Throwable cause) {
            heard = index + 1;
            reads.get(index).result().completeExceptionally(cause);
            return true;
        }
    }
}
