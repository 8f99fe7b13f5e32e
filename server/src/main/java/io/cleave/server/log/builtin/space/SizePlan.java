package io.cleave.server.log.builtin.space;

import io.cleave.core.table.Retention;
import io.cleave.server.log.builtin.disk.FileId;
import io.cleave.server.log.builtin.disk.Stretch;
import io.cleave.server.log.chain.Ledger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides how much of a disk must go for the size limit. It counts the entries that are still kept, and not the files'
 * lengths: deleting more records is no remedy for a file that is mostly unused.
 */
final class SizePlan {
    /** A file that is a larger part of the limit than this isn't worth emptying for its own sake. */
    private static final int LEAST_FILES_PER_LIMIT = 4;

    private static final int LARGE_LEDGERS_PER_LIMIT = 8;

    private final long maxBytes;
    private final long targetBytes;
    private final Map<FileId, Long> spanned = new HashMap<>();
    private final Map<FileId, Long> kept = new HashMap<>();
    private final Map<Long, Long> bytesByLedger = new HashMap<>();

    /** @param stretches all that the disk has of the ledgers in the chains */
    SizePlan(Retention retention, List<Stretch> stretches) {
        maxBytes = retention.maxBytes();
        targetBytes = retention.targetBytes();
        for (Stretch stretch : stretches) {
            spanned.merge(stretch.file(), stretch.endOffset(), Math::max);
            kept.merge(stretch.file(), stretch.bytes(), Long::sum);
            bytesByLedger.merge(stretch.ledgerId(), stretch.bytes(), Long::sum);
        }
    }

    /** As those can be that were written before the limit was set. */
    boolean isLarge(long ledgerId) {
        return bytesByLedger.getOrDefault(ledgerId, 0L) > maxBytes / LARGE_LEDGERS_PER_LIMIT;
    }

    boolean isOverLimit() {
        return sum(spanned) > maxBytes;
    }

    /**
     * The stretches that must go, oldest first. Only a whole file gives room back, so it goes on to the end of one.
     *
     * @param full whether the disk needs the oldest file emptied, however large it is
     */
    List<Stretch> excess(OldestFirst order, boolean full) {
        return beyond(targetBytes, order, full);
    }

    /** Those too that will have to go when a further quarter of the limit has been written. A round can be over by then. */
    List<Stretch> soonExcess(OldestFirst order) {
        return beyond(targetBytes - maxBytes / 4, order, false);
    }

    private List<Stretch> beyond(long bytes, OldestFirst order, boolean full) {
        List<Stretch> excess = new ArrayList<>();
        Map<FileId, Long> left = new HashMap<>(kept);
        long total = sum(kept);
        for (Stretch next = order.next().orElse(null);
                next != null;
                next = order.next().orElse(null)) {
            boolean roomNeeded =
                    full && (excess.isEmpty() || excess.get(0).file().equals(next.file()));
            if (total + unusedIn(next.file(), left, roomNeeded) <= bytes) {
                break;
            }
            excess.add(next);
            left.merge(next.file(), -next.bytes(), Long::sum);
            total -= next.bytes();
        }
        return full ? excess : withoutNeedlessGuesses(excess, order, left, bytes - total);
    }

    /** A stretch that went first by a guess stays if those after it make room enough, since they may have been the older ones. */
    private List<Stretch> withoutNeedlessGuesses(
            List<Stretch> excess, OldestFirst order, Map<FileId, Long> left, long spareBytes) {
        Set<Integer> droppedSeries = new HashSet<>();
        long spare = spareBytes;
        for (int i = excess.size() - 1; i >= 0; i--) {
            Stretch stretch = excess.get(i);
            int series = Ledger.series(stretch.ledgerId());
            // Its file would stay with it.
            long cost = Math.max(stretch.bytes(), unusedIn(stretch.file(), left, false));
            if (order.wasGuessed(stretch) && !droppedSeries.contains(series) && cost <= spare) {
                spare -= cost;
                left.merge(stretch.file(), stretch.bytes(), Long::sum);
                excess.remove(i);
            } else {
                droppedSeries.add(series);
            }
        }
        return excess;
    }

    /** Of a file that is worth emptying. */
    private long unusedIn(FileId file, Map<FileId, Long> left, boolean roomNeeded) {
        long fileBytes = spanned.getOrDefault(file, 0L);
        return roomNeeded || fileBytes <= maxBytes / LEAST_FILES_PER_LIMIT
                ? fileBytes - left.getOrDefault(file, 0L)
                : 0;
    }

    private static long sum(Map<FileId, Long> bytes) {
        return bytes.values().stream().mapToLong(Long::longValue).sum();
    }
}
