package io.cleave.server.log.builtin.read;

import io.cleave.core.log.RecordPosition;
import io.cleave.server.log.builtin.read.CopyChooser.Source;
import io.cleave.server.log.builtin.wire.RecordOrder;
import io.cleave.server.log.builtin.wire.RecordOrder.End;
import io.cleave.server.log.chain.Ledger;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * One request for a run of entries that have only just become durable. It asks the nearest bookie for what that has in
 * memory, and leaves the rest to the {@link EntryReader}.
 */
final class FreshRead {
    /** For all the bookies together. A failover may be waiting for this read. */
    private static final long PATIENCE_MILLIS = 50;

    private final BulkReader reader;
    private final long logId;
    private final long first;
    private final List<CompletableFuture<byte[]>> entries;

    // Guarded by this.
    private final Set<Source> asked = new HashSet<>();
    private int next;

    FreshRead(BulkReader reader, long logId, long first, int count) {
        this.reader = reader;
        this.logId = logId;
        this.first = first;
        entries = Stream.generate(CompletableFuture<byte[]>::new).limit(count).toList();
    }

    List<CompletableFuture<byte[]>> start() {
        reader.loop().schedule(this::readTheRestSingly, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
        askAnother();
        return entries;
    }

    private synchronized void askAnother() {
        RecordPosition position = new RecordPosition(logId, first + next, 0);
        Ledger ledger = next == entries.size() ? null : reader.ledgerOf(position);
        Source source = ledger == null ? null : reader.choose(ledger, position, asked);
        if (ledger == null || source == null) {
            readTheRestSingly();
            return;
        }
        asked.add(source);
        RecordOrder order = RecordOrder.forFreshEntries(ledger.id(), first + next, entries.size() - next);
        reader.send(source, order, new RecordOrder.Delivery() {
            @Override
            public boolean record(ByteBuffer entry) {
                return give(entry);
            }

            @Override
            public void ended(End end) {
                if (end == End.LACKING) {
                    // The others keep entries only for their own followers, and the links to them may not be open.
                    readTheRestSingly();
                } else {
                    askAnother();
                }
            }
        });
    }

    private synchronized boolean give(ByteBuffer entry) {
        if (next == entries.size()) {
            return false;
        }
        byte[] bytes = new byte[entry.remaining()];
        entry.get(bytes);
        entries.get(next++).complete(bytes);
        return true;
    }

    private synchronized void readTheRestSingly() {
        while (next < entries.size()) {
            CompletableFuture<byte[]> entry = entries.get(next);
            var unused = reader.readSingly(logId, first + next++)
                    .thenApply(entry::complete)
                    .exceptionally(entry::completeExceptionally);
        }
    }
}
