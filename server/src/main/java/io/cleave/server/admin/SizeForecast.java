package io.cleave.server.admin;

import com.google.common.collect.Maps;
import io.cleave.core.Units;
import io.cleave.core.table.Retention;
import io.cleave.server.log.LedgerExtent;
import java.util.List;
import java.util.Map;

/**
 * What a size limit would delete now.
 *
 * @param goneBytes if the disks' records are equally old, and their files end just where the limit cuts
 * @param mostGoneBytes of the logs on disks that are over the limit, whatever their ages and files are
 */
record SizeForecast(long fullestBytes, long goneBytes, long mostGoneBytes) {
    private static final int COPIES = 3;
    private static final long LARGEST_FILE_BYTES = 256 << 20;

    /** For an operator. It gives no figure while a node that holds ledgers hasn't said how full its disk is, or will be. */
    static List<String> describe(Map<Integer, Long> bytesByNode, List<LedgerExtent> ledgers, Retention wanted) {
        List<Integer> silent = ledgers.stream()
                .flatMap(ledger -> ledger.nodes().stream())
                .filter(node -> !bytesByNode.containsKey(node))
                .distinct()
                .sorted()
                .toList();
        if (!silent.isEmpty()) {
            return List.of(("Nodes %s hold records, but are down or haven't said how many. So nobody can say how much"
                            + " would go once they are back, and it may be most of the records.")
                    .formatted(silent));
        }
        SizeForecast forecast = of(bytesByNode, ledgers, wanted);
        if (ledgers.stream().anyMatch(LedgerExtent::awaitsRefill)) {
            return List.of(
                    "The fullest node holds %s.".formatted(Units.bytes(forecast.fullestBytes)),
                    "Repair has yet to make copies, as it does after a drain, or for a new or replaced disk. So"
                            + " nobody can say how much would go once it is done, and it may be most of the records.");
        }
        String estimate = "The fullest node holds %s, and about %s would go from all disks now."
                .formatted(Units.bytes(forecast.fullestBytes), Units.bytes(forecast.goneBytes));
        String ofSameLogs =
                "That can grow to %s, since whole files are freed, and with them every copy and every earlier record of their logs."
                        .formatted(Units.bytes(forecast.mostGoneBytes));
        // No chain says which topics a log holds, so nothing less than everything is a bound.
        String most = ("Up to %s may go, since a topic also loses all its earlier records in other logs, from before a"
                        + " restart, failover or move.")
                .formatted(Units.bytes(sumOf(bytesByNode)));
        return forecast.goneBytes == 0 ? List.of(estimate) : List.of(estimate, ofSameLogs, most);
    }

    /** With the {@link EarlierLedgers} that go from other disks. At the most, every log on a disk that is over is cut. */
    static SizeForecast of(Map<Integer, Long> bytesByNode, List<LedgerExtent> ledgers, Retention wanted) {
        SizeForecast own = of(List.copyOf(bytesByNode.values()), wanted);
        EarlierLedgers earlier = new EarlierLedgers(bytesByNode, ledgers);
        Map<Integer, Long> over = Maps.filterValues(bytesByNode, wanted::isExceededBy);
        long likely = earlier.bytesGoneWith(Maps.transformValues(over, bytes -> bytes - wanted.targetBytes()));
        long total = sumOf(bytesByNode);
        return new SizeForecast(
                own.fullestBytes,
                Math.min(total, own.goneBytes + likely),
                Math.min(total, own.mostGoneBytes + earlier.bytesGoneWith(over)));
    }

    private static long sumOf(Map<Integer, Long> bytesByNode) {
        return bytesByNode.values().stream().mapToLong(Long::longValue).sum();
    }

    /** What goes from a disk that is over the limit also goes from the disks with its other copies, however empty. */
    static SizeForecast of(List<Long> bytesByDisk, Retention wanted) {
        long fullest = 0;
        long total = 0;
        long excess = 0;
        long toEndsOfFiles = 0;
        for (long bytes : bytesByDisk) {
            fullest = Math.max(fullest, bytes);
            total += bytes;
            if (wanted.isExceededBy(bytes)) {
                excess += bytes - wanted.targetBytes();
                toEndsOfFiles += LARGEST_FILE_BYTES;
            }
        }
        if (excess == 0) {
            return new SizeForecast(fullest, 0, 0);
        }
        double share = 1 - (double) wanted.targetBytes() / fullest;
        return new SizeForecast(
                fullest,
                Math.min(COPIES * excess, (long) (share * total)),
                Math.min(COPIES * (excess + toEndsOfFiles), total));
    }
}
