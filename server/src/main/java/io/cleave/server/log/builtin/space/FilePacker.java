package io.cleave.server.log.builtin.space;

import io.cleave.core.log.DiskUsage;
import io.cleave.core.table.Retention;
import io.cleave.server.log.builtin.bookie.DistrustingBookie;
import io.cleave.server.log.builtin.disk.Entries;
import io.cleave.server.log.builtin.disk.FileId;
import io.cleave.server.log.builtin.disk.Stretch;
import io.cleave.server.log.chain.ChainLookup;
import io.cleave.server.log.chain.Ledger;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;

/**
 * Frees files that the size limit has only partly emptied, by storing the rest of their entries again. Repair puts old and young
 * entries into the same files, which would otherwise stay until the young ones have gone too. It blocks.
 */
final class FilePacker {
    /** The file at which the limit has arrived is always partly unused, and soon goes by itself. */
    private static final int TOLERATED_SHARE_OF_LIMIT = 8;

    /** So at most three bytes are copied for each that is freed. */
    private static final int LEAST_UNUSED_SHARE_OF_FILE = 4;

    private static final long MAX_BYTES_PER_PASS = 1L << 30;

    private record Usage(FileId file, long spannedBytes, long keptBytes) {
        static Usage of(List<Stretch> stretches) {
            return new Usage(
                    stretches.get(0).file(),
                    stretches.stream().mapToLong(Stretch::endOffset).max().orElseThrow(),
                    stretches.stream().mapToLong(Stretch::bytes).sum());
        }

        long unusedBytes() {
            return spannedBytes - keptBytes;
        }
    }

    private FilePacker() {}

    /** @param kept all that the disk holds */
    static void pack(DistrustingBookie bookie, Retention retention, List<Stretch> kept, ChainLookup lookup)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        Entries store = bookie.store();
        Map<FileId, Set<Long>> finished = store.filesUntouchedFor(Duration.ZERO);
        List<Usage> files = kept.stream()
                .collect(Collectors.groupingBy(Stretch::file, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(Usage::of)
                .toList();
        List<Usage> sparse = files.stream()
                .filter(each -> finished.containsKey(each.file())
                        && each.unusedBytes() >= each.spannedBytes() / LEAST_UNUSED_SHARE_OF_FILE)
                .toList();
        long excessBytes = files.stream().mapToLong(Usage::spannedBytes).sum() - retention.targetBytes();
        long unusedBytes = sparse.stream().mapToLong(Usage::unusedBytes).sum();
        if (sparse.size() < 2
                || Math.min(excessBytes, unusedBytes) <= retention.maxBytes() / TOLERATED_SHARE_OF_LIMIT) {
            return;
        }
        long copiedBytes = 0;
        for (Usage each : sparse) {
            if (copiedBytes < MAX_BYTES_PER_PASS
                    && hasRoomFor(each.keptBytes(), bookie.space().usage())
                    && haveEnded(finished.getOrDefault(each.file(), Set.of()), lookup)) {
                if (!store.storeAgain(each.file())) {
                    return;
                }
                store.delete(each.file());
                copiedBytes += each.keptBytes();
            }
        }
    }

    static boolean hasRoomFor(long bytes, DiskUsage disk) {
        return bytes <= disk.freeBytes() - disk.reserveBytes() / 2;
    }

    /** Only an ended ledger has a date, by which the limit knows that entries are older than their place on the disk says. */
    static boolean haveEnded(Set<Long> ledgerIds, ChainLookup lookup)
            throws InterruptedException, ExecutionException, TimeoutException {
        for (long ledgerId : ledgerIds) {
            if (lookup.ledger(ledgerId).filter(Ledger::isOpen).isPresent()) {
                return false;
            }
        }
        return true;
    }
}
