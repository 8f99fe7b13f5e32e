package io.cleave.server.log.sim;

import com.google.common.base.Splitter;
import io.cleave.core.sim.World;
import io.cleave.server.log.builtin.objects.LedgerObjects;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.Ledger;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;

/** A chain names an upload only if the bucket has every entry of it, and no object goes while its chain has the ledger. */
final class UploadRule {
    private final World world;
    private final FakeBucket bucket;

    UploadRule(World world, FakeBucket bucket, LongFunction<Chain> chains) {
        this.world = world;
        this.bucket = bucket;
        bucket.onDelete(key -> {
            List<String> names = Splitter.on('/').splitToList(key);
            world.require(
                    chains.apply(Long.parseLong(names.get(2)))
                            .ledger(Long.parseLong(names.get(3)))
                            .isEmpty(),
                    () -> "deleted too soon: " + key);
        });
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
