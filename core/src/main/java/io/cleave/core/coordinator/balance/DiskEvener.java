package io.cleave.core.coordinator.balance;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.state.Overview;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.log.DiskUsage;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Network;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Member;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import io.cleave.core.table.Zones;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Has a disk that holds far less than its share of the records, such as a new node's, given copies from the fullest ones.
 * Shares go by size, and copies stay in their zone.
 *
 * <p>A disk takes from one other at a time. A giver gets room only from files whose ledgers have all gone, and two givers
 * would each take some of the other's only way out.
 */
public final class DiskEvener {
    private static final int COPIES = 3;
    private static final double BEGIN_BELOW_SHARE = 0.8;
    private static final double END_AT_SHARE = 0.95;

    /** Less isn't worth the copying while every disk has room. */
    private static final long WORTHWHILE_BYTES = 1L << 30;

    /** Before a giver that had nothing for a taker is asked again, which has it read the chains of all its files. */
    private static final long REST_MS = 60_000;

    private record Disk(Member node, DiskUsage usage, long shareBytes) {
        long excessBytes() {
            return usage.recordBytes() - shareBytes;
        }

        /** The other half is for the appends that come meanwhile. */
        long roomBytes() {
            return Math.max(1, (usage.freeBytes() - usage.reserveBytes()) / 2);
        }

        boolean isBelow(double part) {
            return usage.recordBytes() < part * shareBytes;
        }
    }

    private record Pair(int giver, int taker) {}

    private final TermClock time;
    private final FailureDetector failureDetector;
    private final Network network;
    private final Map<Pair, Long> spentAt = new HashMap<>();
    private Map<Integer, Integer> giverByTaker = Map.of();
    private long plannedAt;

    public DiskEvener(TermClock time, FailureDetector failureDetector, Network network) {
        this.time = time;
        this.failureDetector = failureDetector;
        this.network = network;
    }

    public void heard(Control.NothingToShed report) {
        spentAt.put(new Pair(report.giver(), report.taker()), time.now());
    }

    public void tick(Table table) {
        if (table.formatLevel() < FormatLevel.THIRD
                || failureDetector.inGrace()
                || time.since(plannedAt) < Control.Shed.REPEATED_EVERY_MS) {
            return;
        }
        plannedAt = time.now();
        spentAt.values().removeIf(then -> time.since(then) > REST_MS);
        Map<Integer, Overview.NodeReport> reports = failureDetector.reports();
        Map<String, Map<Member, DiskUsage>> byZone = new TreeMap<>();
        for (Member member : table.members()) {
            Overview.NodeReport report = reports.get(member.id());
            if (report != null
                    && capacityOf(report.storage().disk()) > 0
                    && failureDetector.isHeard(member.incarnation())
                    && !failureDetector.isRetiring(member)) {
                byZone.computeIfAbsent(member.info().zone(), zone -> new LinkedHashMap<>())
                        .put(member, report.storage().disk());
            }
        }
        Map<Integer, Integer> pairs = new HashMap<>();
        int copiesInAZone = Zones.usable(table) > 1 ? 1 : COPIES;
        byZone.values().forEach(zone -> pair(withShares(zone, copiesInAZone), table.retention(), pairs));
        giverByTaker = pairs;
    }

    private void pair(List<Disk> disks, Retention retention, Map<Integer, Integer> pairs) {
        // A size limit evens disks out by itself, and is hindered by files that mix old records with new.
        List<Disk> givers = disks.stream()
                .filter(disk -> disk.excessBytes() > 0 && (!retention.limitsSize() || isPressed(disk)))
                .sorted(Comparator.comparing((Disk disk) -> disk.usage().level())
                        .thenComparingLong(Disk::excessBytes)
                        .reversed())
                .collect(Collectors.toCollection(ArrayList::new));
        boolean pressing = givers.stream().anyMatch(DiskEvener::isPressed);
        List<Disk> takers = disks.stream()
                .filter(disk -> shouldTake(disk, pressing))
                .sorted(Comparator.comparing(
                        disk -> !giverByTaker.containsKey(disk.node().id())))
                .toList();
        Set<String> takingMachines = new HashSet<>();
        for (Disk taker : takers) {
            if (takingMachines.add(taker.node().info().machine())) {
                giverFor(taker.node().id(), givers).ifPresent(giver -> {
                    givers.remove(giver);
                    pairs.put(taker.node().id(), giver.node().id());
                    order(giver, taker, -taker.excessBytes(), taker.roomBytes());
                });
            }
        }
        relieve(givers, disks, new HashSet<>(pairs.keySet()));
    }

    /**
     * Disks that are about even may still differ in whether they are nearly full. The taker gets only half of what would make it
     * so, or the copies would come straight back.
     */
    private void relieve(List<Disk> givers, List<Disk> disks, Set<Integer> taking) {
        for (Disk giver : givers.stream().filter(DiskEvener::isPressed).toList()) {
            disks.stream()
                    .filter(taker -> !isPressed(taker)
                            && taker.usage().spareBytes() > 1
                            && !taking.contains(taker.node().id())
                            && !spentAt.containsKey(
                                    new Pair(giver.node().id(), taker.node().id())))
                    .max(Comparator.comparingLong(taker -> taker.usage().spareBytes()))
                    .ifPresent(taker -> {
                        taking.add(taker.node().id());
                        order(giver, taker, giver.excessBytes(), taker.usage().spareBytes() / 2);
                    });
        }
    }

    private void order(Disk giver, Disk taker, long lackingBytes, long roomBytes) {
        network.send(giver.node().info().peer(), new Control.Shed(taker.node().id(), lackingBytes, roomBytes));
    }

    private boolean shouldTake(Disk disk, boolean pressing) {
        if (disk.usage().level() == DiskUsage.Level.FULL) {
            return false;
        }
        return giverByTaker.containsKey(disk.node().id())
                ? disk.isBelow(END_AT_SHARE)
                : disk.isBelow(BEGIN_BELOW_SHARE) && (pressing || -disk.excessBytes() >= WORTHWHILE_BYTES);
    }

    /** The last giver goes on unless another is in more need, since each change leaves a few files that neither can empty. */
    private Optional<Disk> giverFor(int taker, List<Disk> fullestFirst) {
        int last = giverByTaker.getOrDefault(taker, -1);
        return fullestFirst.stream()
                .filter(giver -> !spentAt.containsKey(new Pair(giver.node().id(), taker)))
                .min(Comparator.comparing((Disk giver) -> giver.usage().level())
                        .reversed()
                        .thenComparing(giver -> giver.node().id() != last));
    }

    /** However large a disk is, it holds one copy of a ledger. The others share what is left, or the first giver would leave them nothing to give. */
    private static List<Disk> withShares(Map<Member, DiskUsage> disks, int copiesAmongThem) {
        double bytes =
                disks.values().stream().mapToDouble(DiskUsage::recordBytes).sum();
        double capacity =
                disks.values().stream().mapToDouble(DiskEvener::capacityOf).sum();
        double most = bytes / Math.min(copiesAmongThem, disks.size());
        List<Map.Entry<Member, DiskUsage>> largestFirst = new ArrayList<>(disks.entrySet());
        largestFirst.sort(Comparator.comparingDouble(each -> -capacityOf(each.getValue())));
        List<Disk> shared = new ArrayList<>();
        for (Map.Entry<Member, DiskUsage> each : largestFirst) {
            double share = Math.min(most, bytes * capacityOf(each.getValue()) / capacity);
            shared.add(new Disk(each.getKey(), each.getValue(), Math.round(share)));
            bytes -= share;
            capacity -= capacityOf(each.getValue());
        }
        return shared;
    }

    /** Other programs' files are left out. */
    private static double capacityOf(DiskUsage usage) {
        return (double) (usage.recordBytes() + usage.freeBytes());
    }

    private static boolean isPressed(Disk disk) {
        return disk.usage().level() != DiskUsage.Level.OK;
    }
}
