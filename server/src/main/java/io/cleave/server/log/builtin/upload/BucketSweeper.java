package io.cleave.server.log.builtin.upload;

import com.google.common.primitives.Longs;
import io.cleave.core.log.BackupMark;
import io.cleave.core.table.PackTiers;
import io.cleave.server.log.builtin.objects.Bucket;
import io.cleave.server.log.builtin.objects.LedgerObjects;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainLookup;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Deletes the objects of ledgers that have left their chains, and finds ledgers whose objects are missing. It asks about whatever the
 * bucket holds, so it also gets uploads that were never finished or that landed late. It looks only in this cluster's folder, so a
 * fork deletes nothing of the original's. It blocks.
 *
 * <p>An object stays until a backup has been taken without its ledger. A restored chain could otherwise name a missing object, and
 * nothing could tell that from a loss or from the wrong bucket.
 */
final class BucketSweeper {
    /** Listing costs money, so a log that hasn't lost a ledger is listed only in one pass of so many. */
    private static final int PASSES_BETWEEN_LISTINGS = 32;

    private record Listed(long firstKept, long inPass, List<String> missing, boolean awaitsBackup) {}

    private final Bucket bucket;
    private final ChainStore chains;
    private final Scheduler scheduler;
    private final Map<Long, Listed> byLog = new TreeMap<>();

    /** By ledger, a version of the table by which it had left its chain. */
    private final Map<Long, Long> expiredBy = new HashMap<>();

    private long passes;

    BucketSweeper(Bucket bucket, ChainStore chains, Scheduler scheduler) {
        this.chains = chains;
        this.bucket = bucket;
        this.scheduler = scheduler;
    }

    /**
     * Gives the keys of the objects that are missing.
     *
     * @param kept the logs of packs in the store that this node looks after
     * @param isKept whether it would look after a log that the store no longer lists
     */
    List<String> sweep(String clusterId, List<Long> kept, LongPredicate isKept, ChainLookup lookup)
            throws InterruptedException, ExecutionException, TimeoutException {
        Set<Long> logs = new TreeSet<>(kept);
        Set<Long> inBucket = numbersIn(LedgerObjects.folderOf(clusterId));
        inBucket.stream()
                .filter(logId -> PackTiers.isPack(logId) && isKept.test(logId))
                .forEach(logs::add);
        byLog.keySet().retainAll(logs);
        passes++;
        for (long logId : logs) {
            // Before the listing, which must have every upload that this names.
            Chain chain = lookup.chain(logId);
            Listed last = byLog.get(logId);
            if (last == null
                    || last.firstKept() != chain.firstKept()
                    || !last.missing().isEmpty()
                    || last.awaitsBackup()
                    || passes - last.inPass() >= PASSES_BETWEEN_LISTINGS) {
                byLog.put(logId, sweep(clusterId, logId, chain, lookup));
            }
        }
        return byLog.values().stream()
                .flatMap(listed -> listed.missing().stream())
                .toList();
    }

    /** The highest version of the table after which a backup has been awaited, or 0. */
    long awaitsBackupAfter() {
        return expiredBy.values().stream().mapToLong(version -> version).max().orElse(0);
    }

    private Listed sweep(String clusterId, long logId, Chain chain, ChainLookup lookup)
            throws InterruptedException, ExecutionException, TimeoutException {
        Set<Long> ledgers = numbersIn(LedgerObjects.folderOf(clusterId, logId));
        boolean awaitsBackup = false;
        for (long ledgerId : ledgers) {
            if (Ledger.series(ledgerId) != PackTiers.seriesOf(logId) || !lookup.hasExpired(ledgerId)) {
                continue;
            }
            if (isNeededByBackup(ledgerId)) {
                awaitsBackup = true;
            } else {
                deleteAllIn(LedgerObjects.folderOf(clusterId, logId, ledgerId));
                expiredBy.remove(ledgerId);
            }
        }
        List<String> missing = new ArrayList<>();
        for (Ledger ledger : chain.ledgers()) {
            if (ledger.isUploaded()
                    && !ledger.hasLostObjects()
                    && !Uploader.isDue(ledger, clusterId)
                    && !ledgers.contains(ledger.id())
                    && !lookup.hasExpired(ledger.id())) {
                missing.add(LedgerObjects.of(logId, ledger).indexKey());
            }
        }
        return new Listed(chain.firstKept(), passes, missing, awaitsBackup);
    }

    /** For a ledger that has left its chain. Both reads follow writes, so neither is from before that. */
    private boolean isNeededByBackup(long ledgerId) throws InterruptedException, ExecutionException, TimeoutException {
        if (!expiredBy.containsKey(ledgerId)) {
            expiredBy.put(ledgerId, scheduler.await(chains.now()).tableVersion());
        }
        BackupMark backup = scheduler.await(chains.newestBackup());
        return !backup.equals(BackupMark.NONE)
                && backup.tableVersion() <= expiredBy.getOrDefault(ledgerId, Long.MAX_VALUE);
    }

    /** The index goes first, since it says that an upload is whole. */
    private void deleteAllIn(String folder) throws InterruptedException, ExecutionException, TimeoutException {
        List<String> names = new ArrayList<>(scheduler.await(bucket.list(folder)));
        names.sort(Comparator.comparing(name -> !name.endsWith(".index")));
        for (String name : names) {
            scheduler.await(bucket.delete(folder + name));
        }
    }

    /** Of the folders there. Anything else isn't Cleave's. */
    private Set<Long> numbersIn(String folder) throws InterruptedException, ExecutionException, TimeoutException {
        return scheduler.await(bucket.list(folder)).stream()
                .filter(name -> name.endsWith("/"))
                .flatMap(name -> Stream.ofNullable(Longs.tryParse(name.substring(0, name.length() - 1))))
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
