package io.cleave.server.log.sim;

import io.cleave.core.sim.World;
import io.cleave.core.table.Incarnation;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * An entry goes for size only if the entries on some disk have really exceeded the limit, and nothing older is kept
 * there in its place. So the entries on that disk that are no older must fill most of the limit by themselves.
 */
final class SizeRule {
    /**
     * A disk is cut to 95% of the limit, and on to the end of a file, which may be a quarter of it. The rest allows for
     * entries that reach a disk late, and for repaired ones, whose age is known only to within their ledger.
     */
    private static final double LEAST_SHARE_KEPT = 0.5;

    private record Entry(long logId, long number) {}

    private final World world;
    private final Map<Entry, Long> acknowledgedAt = new HashMap<>();
    private final Map<FakeDisk, Map<Entry, Map<Long, Long>>> bytesByLedger = new LinkedHashMap<>();

    SizeRule(World world) {
        this.world = world;
    }

    void acknowledged(long logId, long entry) {
        acknowledgedAt.put(new Entry(logId, entry), world.now());
    }

    void stored(FakeDisk disk, long logId, FakeDisk.Frame frame) {
        bytesByLedger
                .computeIfAbsent(disk, same -> new HashMap<>())
                .computeIfAbsent(new Entry(logId, frame.id()), same -> new HashMap<>())
                .put(frame.ledgerId(), frame.bytesOnDisk());
    }

    void dropped(long logId, long entry, long maxBytes) {
        Long time = acknowledgedAt.get(new Entry(logId, entry));
        long younger = bytesByLedger.entrySet().stream()
                .filter(disk -> disk.getKey().mostUsedBytes() > maxBytes)
                .mapToLong(disk -> bytesSince(time == null ? 0 : time, disk.getValue()))
                .max()
                .orElse(0);
        world.require(
                younger >= LEAST_SHARE_KEPT * maxBytes,
                () ->
                        "dropped too young: entry %d of log %s, though no disk over the limit of %d has had more than %d since"
                                .formatted(entry, Incarnation.ofLog(logId), maxBytes, younger));
    }

    private long bytesSince(long time, Map<Entry, Map<Long, Long>> onDisk) {
        return onDisk.entrySet().stream()
                .filter(each -> acknowledgedAt.getOrDefault(each.getKey(), time) >= time)
                .flatMap(each -> each.getValue().values().stream())
                .mapToLong(Long::longValue)
                .sum();
    }
}
