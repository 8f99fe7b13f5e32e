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
import org.jspecify.annotations.Nullable;

/**
 * One request for a run of whole entries, to the nearest bookie. What that doesn't deliver soon is left to the {@link EntryReader},
 * which knows what to make of slow links, and of entries that are lost.
 */
final class EntryRun {
    /** For all the bookies together, plus a millisecond for each entry. A failover may be waiting for this read. */
    private static final long PATIENCE_MILLIS = 50;

    private final BulkReader reader;
    private final long logId;
    private final long first;
    private final List<CompletableFuture<byte[]>> entries;

    // Guarded by this.
    private final Set<Source> asked = new HashSet<>();
    private int next;
    private @Nullable Source awaited;

    EntryRun(BulkReader reader, long logId, long first, int count) {
        this.reader = reader;
        this.logId = logId;
        this.first = first;
        entries = Stream.generate(CompletableFuture<byte[]>::new).limit(count).toList();
    }

    List<CompletableFuture<byte[]>> start() {
        reader.loop().schedule(this::runOutOfPatience, PATIENCE_MILLIS + entries.size(), TimeUnit.MILLISECONDS);
        askAnother();
        return entries;
    }

    private synchronized void askAnother() {
        RecordPosition position = new RecordPosition(logId, first + next, 0);
        Ledger ledger = next == entries.size() ? null : reader.wholeLedgerOf(position);
        Source source = ledger == null ? null : reader.chooseAny(ledger, position, asked);
        if (ledger == null || source == null) {
            readTheRestSingly();
            return;
        }
        asked.add(source);
        awaited = source;
        RecordOrder order = RecordOrder.forEntries(ledger.id(), first + next, entries.size() - next);
        reader.send(source, order, new RecordOrder.Delivery() {
            @Override
            public boolean record(ByteBuffer entry) {
                return give(entry);
            }

            @Override
            public void ended(End end) {
                if (end == End.UNAVAILABLE) {
                    askAnother();
                } else {
                    // The links to the other bookies may not be open.
                    readTheRestSingly();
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

    /** Otherwise every later run would wait as long for a bookie that has frozen. */
    private synchronized void runOutOfPatience() {
        if (next == 0 && awaited != null) {
            awaited.fellSilent(reader.loop().nanos());
        }
        readTheRestSingly();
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
