package io.cleave.server.log.builtin.upload;

import io.cleave.core.log.BackupMark;
import io.cleave.core.table.PackTiers;
import io.cleave.server.log.builtin.bookie.DistrustingBookie;
import io.cleave.server.log.builtin.objects.Bucket;
import io.cleave.server.log.builtin.objects.LedgerObjects;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainLookup;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.Rotation;
import io.cleave.server.log.time.Scheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * Frees this node's disk of ledgers that have been uploaded. A copy stays until the newest backup knows of the upload, and until this
 * node has found the object itself: another may have been given the wrong bucket. It blocks.
 */
final class UploadedCopies {
    private final Bucket bucket;
    private final ChainStore chains;
    private final DistrustingBookie bookie;
    private final Scheduler scheduler;
    private final Rotation rotation;
    private long awaitsBackupAfter;

    UploadedCopies(Bucket bucket, ChainStore chains, DistrustingBookie bookie, Scheduler scheduler) {
        this.bucket = bucket;
        this.chains = chains;
        this.bookie = bookie;
        this.scheduler = scheduler;
        rotation = new Rotation(scheduler);
    }

    /** Looks at a few logs' ledgers, and gives the keys of the objects that it couldn't find. */
    List<String> forgetSome(ChainLookup lookup)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        Map<Long, List<Long>> byLog = new TreeMap<>();
        for (long ledgerId : new TreeSet<>(bookie.store().ledgers())) {
            lookup.logOf(ledgerId)
                    .filter(PackTiers::isPack)
                    .ifPresent(logId -> byLog.computeIfAbsent(logId, same -> new ArrayList<>())
                            .add(ledgerId));
        }
        List<String> missing = new ArrayList<>();
        for (long logId : rotation.next(byLog.keySet(), Rotation.FEW)) {
            Chain chain = lookup.chain(logId);
            List<Ledger> uploaded = Objects.requireNonNull(byLog.get(logId)).stream()
                    .flatMap(ledgerId -> chain.ledger(ledgerId).stream())
                    .filter(ledger -> ledger.isUploaded() && !ledger.hasLostObjects())
                    .toList();
            // After the chain, since a first backup leaves its mark before it reads any.
            BackupMark backup = uploaded.isEmpty() ? BackupMark.NONE : scheduler.await(chains.newestBackup());
            for (Ledger ledger : uploaded) {
                long uploadedAt = Objects.requireNonNull(ledger.upload()).tableVersion();
                if (backup.equals(BackupMark.NONE) || backup.tableVersion() > uploadedAt) {
                    forgetIfFound(LedgerObjects.of(logId, ledger), missing);
                } else {
                    awaitsBackupAfter = Math.max(awaitsBackupAfter, uploadedAt);
                }
            }
        }
        return missing;
    }

    /** The highest version of the table after which a backup has been awaited, or 0. */
    long awaitsBackupAfter() {
        return awaitsBackupAfter;
    }

    private void forgetIfFound(LedgerObjects objects, List<String> missing)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        if (scheduler
                .await(bucket.get(objects.indexKey(), 0, LedgerObjects.ROW_BYTES))
                .flatMap(row -> objects.decode(objects.first(), row, 0))
                .isPresent()) {
            bookie.delete(objects.ledgerId());
        } else {
            missing.add(objects.indexKey());
        }
    }
}
