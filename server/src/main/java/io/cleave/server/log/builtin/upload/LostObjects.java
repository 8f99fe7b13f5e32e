package io.cleave.server.log.builtin.upload;

import io.cleave.core.table.PackTiers;
import io.cleave.server.log.builtin.objects.Bucket;
import io.cleave.server.log.builtin.objects.LedgerObjects;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Holes;
import io.cleave.server.log.chain.Ledger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;

/**
 * Finds the entries whose objects are missing or damaged, and gives them up for an operator. They become holes in their ledgers, the
 * next round of expiry asks for those, and the owners' rewrites write off what has no other copy. It blocks, and throws a {@link
 * CompletionException} if either store fails.
 */
public final class LostObjects {
    /** What one ledger has lost, and hasn't been given up yet. */
    public record Loss(LedgerObjects objects, SortedSet<String> keys, Holes entries) {}

    public record Findings(int uploadedLedgers, List<Loss> losses) {}

    private final Bucket bucket;
    private final ChainStore chains;

    public LostObjects(Bucket bucket, ChainStore chains) {
        this.bucket = bucket;
        this.chains = chains;
    }

    /** @param suspects the keys of the parts that are to be read through. Others only have to exist */
    public Findings find(Set<String> suspects) {
        int uploaded = 0;
        List<Loss> losses = new ArrayList<>();
        for (long logId : chains.survey().join().logIds()) {
            for (Ledger ledger :
                    PackTiers.isPack(logId) ? chains.read(logId).join().ledgers() : List.<Ledger>of()) {
                if (ledger.isUploaded()) {
                    uploaded++;
                    lossOf(LedgerObjects.of(logId, ledger), ledger, suspects)
                            .filter(loss -> isStillListed(loss.objects()))
                            .ifPresent(losses::add);
                }
            }
        }
        return new Findings(uploaded, losses);
    }

    /** A ledger that has expired or been uploaded again meanwhile is left alone. */
    public void giveUp(Loss loss) {
        LedgerObjects objects = loss.objects();
        chains.update(
                        objects.logId(),
                        chain -> chain.repair(
                                objects.ledgerId(),
                                ledger -> liesIn(objects, ledger) ? ledger.withLostObjects(loss.entries()) : ledger))
                .join();
    }

    private Optional<Loss> lossOf(LedgerObjects objects, Ledger ledger, Set<String> suspects) {
        String folder = LedgerObjects.folderOf(objects.clusterId(), objects.logId(), objects.ledgerId());
        Set<String> names = Set.copyOf(bucket.list(folder).join());
        byte[] index =
                read(objects.indexKey(), Math.toIntExact((objects.end() - objects.first()) * LedgerObjects.ROW_BYTES));
        Map<String, byte[]> parts = new HashMap<>();
        SortedSet<String> keys = new TreeSet<>();
        Holes lost = Holes.NONE;
        for (long entry = ledger.holes().skip(ledger.first());
                entry < ledger.end();
                entry = ledger.holes().skip(entry + 1)) {
            Optional<LedgerObjects.Row> row =
                    objects.decode(entry, index, (int) (entry - objects.first()) * LedgerObjects.ROW_BYTES);
            String key = row.map(found -> objects.partKey(found.part())).orElse(objects.indexKey());
            // Some stores list an object late, so only a read says that it is missing.
            boolean isSound = row.isPresent()
                    && ((names.contains(key.substring(folder.length())) && !suspects.contains(key))
                            || holds(
                                    parts.computeIfAbsent(key, absent -> read(key, 2 * LedgerObjects.PART_BYTES)),
                                    row.get()));
            if (!isSound) {
                keys.add(key);
                lost = lost.with(new Holes.Run(entry, entry + 1, false));
            }
        }
        return lost.isEmpty() ? Optional.empty() : Optional.of(new Loss(objects, keys, lost));
    }

    private static boolean holds(byte[] part, LedgerObjects.Row row) {
        int end = row.offset() + row.length();
        return end <= part.length && row.describes(Arrays.copyOfRange(part, row.offset(), end));
    }

    private byte[] read(String key, int mostBytes) {
        return bucket.get(key, 0, mostBytes).join().orElse(new byte[0]);
    }

    private boolean isStillListed(LedgerObjects objects) {
        return chains.readAfresh(objects.logId())
                .join()
                .ledger(objects.ledgerId())
                .filter(ledger -> liesIn(objects, ledger))
                .isPresent();
    }

    private static boolean liesIn(LedgerObjects objects, Ledger ledger) {
        return ledger.isUploaded() && LedgerObjects.of(objects.logId(), ledger).equals(objects);
    }
}
