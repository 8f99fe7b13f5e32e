package io.cleave.server.log.sim;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import io.cleave.core.sim.World;
import io.cleave.server.log.builtin.objects.LedgerObjects;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.Ledger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * A chain names an upload only if the bucket has every entry of it. No object goes while its chain or the newest backup has the ledger,
 * and no disk drops an uploaded ledger that this backup knows only on the disks.
 */
final class UploadRule {
    private final World world;
    private final FakeBucket bucket;

    private Map<Long, Ledger> backedUp = Map.of();

    UploadRule(World world, FakeBucket bucket, LongFunction<Chain> chains) {
        this.world = world;
        this.bucket = bucket;
        bucket.onDelete(key -> {
            List<String> names = Splitter.on('/').splitToList(key);
            long ledgerId = Long.parseLong(names.get(3));
            world.require(
                    chains.apply(Long.parseLong(names.get(2))).ledger(ledgerId).isEmpty()
                            && !backedUp.containsKey(ledgerId),
                    () -> "deleted too soon: " + key);
        });
    }

    void backUp(List<Ledger> ledgers) {
        backedUp = Maps.uniqueIndex(ledgers, Ledger::id);
    }

    /** For a ledger that its chain still has. */
    void copyDeleted(Ledger ledger) {
        Ledger saved = backedUp.get(ledger.id());
        world.require(
                !ledger.isUploaded() || saved == null || saved.isUploaded(),
                () -> "deleted too soon: the newest backup needs the copies of " + ledger);
    }

    void recorded(long logId, Ledger ledger, List<byte[]> entries) {
        LedgerObjects objects = LedgerObjects.of(logId, ledger);
        for (long each = ledger.first(); each < ledger.end(); each++) {
            long entry = each;
            boolean isThere = objects.decode(
                            entry,
                            bucket.peek(objects.indexKey()),
                            (int) (entry - objects.first()) * LedgerObjects.ROW_BYTES)
                    .filter(row -> Arrays.equals(
                            entries.get((int) entry),
                            Arrays.copyOfRange(
                                    bucket.peek(objects.partKey(row.part())),
                                    row.offset(),
                                    row.offset() + row.length())))
                    .isPresent();
            world.require(isThere, () -> "lost: the bucket lacks entry " + entry + " of " + ledger);
        }
    }
}
