package io.cleave.server.log.builtin.objects;

import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Bytes;
import io.cleave.core.Clock;
import io.cleave.core.archive.ArchiveRecords;
import io.cleave.core.log.Expired;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads entries and records of uploaded ledgers. A record usually takes one ranged request, and one more for its row of the index.
 * Only the chain can say that anything has expired, so a missing or damaged object is an error. Safe for any thread.
 */
public final class ObjectReader {
    public static final String ADVICE =
            "Check that every node has the same bucket, and put lost objects back, or give them up"
                    + " with 'cleave table accept-lost-objects'";

    /** Fetched at once, for a reader who goes on to the next entries. */
    private static final int ROWS_PER_PAGE = 32;

    private static final int MAX_PAGES = 8192;
    private static final int USUAL_RECORD_BYTES = 8 << 10;
    private static final long DAMAGE_IS_NEWS_NANOS = Duration.ofMinutes(1).toNanos();

    private record Page(LedgerObjects ledger, long firstEntry) {}

    private record Damage(String text, long atNanos) {}

    private final Bucket bucket;
    private final ChainStore chains;
    private final Supplier<Table> tables;
    private final Clock clock;
    private final Map<Page, CompletableFuture<byte[]>> pages = CacheBuilder.newBuilder()
            .maximumSize(MAX_PAGES)
            .<Page, CompletableFuture<byte[]>>build()
            .asMap();
    private volatile @Nullable Damage lastDamage;

    /** An object isn't there, or isn't as it was written. */
    private static final class DamagedObject extends IOException {
        private static final long serialVersionUID = 1;

        DamagedObject(String key, String how) {
            super("the object " + key + " is " + how);
        }
    }

    public ObjectReader(Bucket bucket, ChainStore chains, Supplier<Table> tables, Clock clock) {
        this.bucket = bucket;
        this.chains = chains;
        this.tables = tables;
        this.clock = clock;
    }

    public CompletableFuture<byte[]> read(long logId, Ledger uploaded, long id) {
        return read(logId, uploaded, id, USUAL_RECORD_BYTES);
    }

    /** @param id as in {@link EntryIds} */
    public CompletableFuture<byte[]> read(long logId, Ledger uploaded, long id, int expectedRecordBytes) {
        long entry = EntryIds.entryOf(id);
        if (uploaded.holes().at(entry).isPresent()) {
            return CompletableFuture.failedFuture(new LostEntryException(logId, entry));
        }
        return read(LedgerObjects.of(logId, uploaded), id, expectedRecordBytes)
                .exceptionallyCompose(failure -> Throwables.getRootCause(failure) instanceof DamagedObject damage
                        ? chains.readAfresh(logId)
                                .thenCompose(
                                        chain -> CompletableFuture.failedFuture(explained(damage, chain, logId, entry)))
                        : CompletableFuture.failedFuture(failure));
    }

    /**
     * For what every disk has just denied having. It may have been uploaded since the chain was read, or in a history that a restore
     * has given up. It gives nothing only if neither is so.
     */
    public CompletableFuture<Optional<byte[]>> lookFor(long logId, long ledgerId, long id) {
        if (!PackTiers.isPack(logId)) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return chains.readAfresh(logId).thenCompose(chain -> {
            Optional<Ledger> uploaded = chain.uploaded(EntryIds.entryOf(id));
            if (uploaded.isPresent()) {
                return read(logId, uploaded.get(), id).thenApply(Optional::of);
            }
            return bucket.equals(Bucket.NONE) || !chains.isRestored(ledgerId)
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : readUnlisted(logId, ledgerId, id);
        });
    }

    /** What a reader has lately met, in words for an operator, or nothing. */
    public String recentDamage() {
        Damage last = lastDamage;
        return last != null && clock.nanos() - last.atNanos() < DAMAGE_IS_NEWS_NANOS ? last.text() : "";
    }

    private Exception explained(DamagedObject damage, Chain chain, long logId, long entry) {
        if (entry < chain.firstKept()) {
            return new Expired(logId, entry);
        }
        if (chain.holeAt(entry).isPresent()) {
            return new LostEntryException(logId, entry);
        }
        lastDamage = new Damage(damage.getMessage() + ". " + ADVICE, clock.nanos());
        return damage;
    }

    private CompletableFuture<Optional<byte[]>> readUnlisted(long logId, long ledgerId, long id) {
        String cluster = tables.get().clusterId();
        long entry = EntryIds.entryOf(id);
        return bucket.list(LedgerObjects.folderOf(cluster, logId, ledgerId))
                .thenCompose(names -> names.stream()
                        .flatMap(name -> LedgerObjects.withIndex(name, cluster, logId, ledgerId).stream())
                        .filter(found -> found.first() <= entry && entry < found.end())
                        .findFirst()
                        .map(found -> read(found, id, USUAL_RECORD_BYTES).thenApply(Optional::of))
                        .orElse(CompletableFuture.completedFuture(Optional.empty())));
    }

    private CompletableFuture<byte[]> read(LedgerObjects ledger, long id, int expectedRecordBytes) {
        return rowOf(ledger, EntryIds.entryOf(id)).thenCompose(row -> {
            String key = ledger.partKey(row.part());
            return EntryIds.isRecord(id)
                    ? record(key, row, EntryIds.positionOf(id), expectedRecordBytes)
                    : get(key, row.offset(), row.length())
                            .thenCompose(entry -> ifSound(key, entry, row.describes(entry)));
        });
    }

    private CompletableFuture<LedgerObjects.Row> rowOf(LedgerObjects ledger, long entry) {
        int place = (int) ((entry - ledger.first()) % ROWS_PER_PAGE);
        Page page = new Page(ledger, entry - place);
        CompletableFuture<byte[]> rows = pages.computeIfAbsent(
                page,
                absent -> get(
                        ledger.indexKey(),
                        (page.firstEntry() - ledger.first()) * LedgerObjects.ROW_BYTES,
                        (int) Math.min(ROWS_PER_PAGE, ledger.end() - page.firstEntry()) * LedgerObjects.ROW_BYTES));
        return rows.thenCompose(bytes -> ledger.decode(entry, bytes, place * LedgerObjects.ROW_BYTES)
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> damaged(ledger.indexKey())))
                .whenComplete((row, failure) -> {
                    if (failure != null) {
                        pages.remove(page, rows);
                    }
                });
    }

    /** Every record of a pack ends in a checksum of its own. */
    private CompletableFuture<byte[]> record(String key, LedgerObjects.Row row, int position, int expectedBytes) {
        int room = row.length() - position - Integer.BYTES;
        if (room <= 0) {
            return CompletableFuture.failedFuture(
                    new IOException("an entry in " + key + " has no record at " + position));
        }
        long start = (long) row.offset() + position;
        return get(key, start, Integer.BYTES + Math.min(room, expectedBytes)).thenCompose(head -> {
            int length = ByteBuffer.wrap(head).getInt();
            if (length < 0 || length > room) {
                return damaged(key);
            }
            int lacking = Integer.BYTES + length - head.length;
            return (lacking > 0
                            ? get(key, start + head.length, lacking).thenApply(rest -> Bytes.concat(head, rest))
                            : CompletableFuture.completedFuture(head))
                    .thenApply(all -> Arrays.copyOfRange(all, Integer.BYTES, Integer.BYTES + length))
                    .thenCompose(record -> ifSound(key, record, ArchiveRecords.isSoundInPack(record)));
        });
    }

    private CompletableFuture<byte[]> get(String key, long offset, int length) {
        return bucket.get(key, offset, length)
                .thenCompose(found -> found.isEmpty()
                        ? CompletableFuture.failedFuture(new DamagedObject(key, "missing"))
                        : ifSound(key, found.get(), found.get().length == length));
    }

    private static CompletableFuture<byte[]> ifSound(String key, byte[] bytes, boolean isSound) {
        return isSound ? CompletableFuture.completedFuture(bytes) : damaged(key);
    }

    private static <T> CompletableFuture<T> damaged(String key) {
        return CompletableFuture.failedFuture(new DamagedObject(key, "damaged"));
    }
}
