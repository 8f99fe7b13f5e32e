package io.cleave.core.sim;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.log.BackupMark;
import io.cleave.core.log.ExpiryWish;
import io.cleave.core.table.Change;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.LogCut;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/**
 * Drops the oldest entries of {@link FakeLogs} by the server's rules: when they are old enough or in a pack, no heir needs them, and the
 * committed table allows it. Nothing expires until it is started.
 */
final class FakeExpiry {
    private static final long LONGEST_PAUSE = 600 * World.MS;
    private static final long LONGEST_STALENESS = World.SECOND;

    private final World world;
    private final LongUnaryOperator durable;
    private final LongUnaryOperator replayFrom;
    private final Map<Long, List<Long>> writtenAt = new TreeMap<>();

    /** By log and by the time of the drop, the first entry that was kept. */
    private final Map<Long, NavigableMap<Long, Long>> starts = new HashMap<>();

    private final List<Consumer<LogCut>> releaseObservers = new ArrayList<>();
    private ExpiryWish wish = ExpiryWish.NONE;
    private BackupMark newestBackup = BackupMark.NONE;

    /** By log, the entry from which a restore of the newest backup would replay it. */
    private final Map<Long, Long> pinned = new HashMap<>();

    private int releases;
    private boolean isUneven;
    private boolean isPaused;
    private final Map<Long, Long> lags = new HashMap<>();

    FakeExpiry(World world, LongUnaryOperator durable, LongUnaryOperator replayFrom) {
        this.world = world;
        this.durable = durable;
        this.replayFrom = replayFrom;
    }

    /** Has the cluster's retention set to this age, and waits for that. */
    void start(Cluster cluster, Duration age) {
        var order = new OperatorRequest.SetRetention(age.toMillis(), null, true, "operator");
        while (!cluster.store.table().retention().age().equals(age)) {
            cluster.leader().request(order, answer -> {});
            world.runFor(100 * World.MS);
        }
        cluster.store.observe((before, commit) -> {
            if (commit.changes().stream().anyMatch(Change.ReleaseRound.class::isInstance)) {
                releases++;
                releaseObservers.forEach(
                        each -> each.accept(cluster.store.table().rounds().released()));
            }
        });
        pass(cluster);
    }

    /** The observer is shown all that is released, as the commit lands and before any more is dropped. */
    void onRelease(Consumer<LogCut> observer) {
        releaseObservers.add(observer);
    }

    /** From now on some logs age much later than others, as when their keeper is away or the size limit picks the others. */
    void ageUnevenly() {
        isUneven = true;
    }

    /** What a restore would replay stays until the next backup. */
    void markBackup(Table table) {
        newestBackup = new BackupMark(table.version(), world.now() / World.MS);
        pinned.clear();
        writtenAt.keySet().stream()
                .filter(logId -> PackTiers.of(logId) == PackTiers.NONE && table.mayReplay(Incarnation.ofLog(logId)))
                .forEach(logId -> pinned.put(logId, replayFrom.applyAsLong(logId)));
    }

    BackupMark newestBackup() {
        return newestBackup;
    }

    void setPaused(boolean paused) {
        isPaused = paused;
    }

    void spare(long logId) {
        lags.put(logId, Long.MAX_VALUE / 2);
    }

    private long lagOf(long logId) {
        return isUneven
                ? lags.computeIfAbsent(
                        logId, id -> world.chance(0.5) ? world.between(World.SECOND, 20 * World.SECOND) : 0)
                : lags.getOrDefault(logId, 0L);
    }

    int releases() {
        return releases;
    }

    void appended(long logId) {
        writtenAt.computeIfAbsent(logId, id -> new ArrayList<>()).add(world.now());
    }

    ExpiryWish wish() {
        return wish;
    }

    LongUnaryOperator agedEntries(long logId) {
        long now = world.now();
        return ageMs -> writtenAt.getOrDefault(logId, List.of()).stream()
                .takeWhile(time -> time <= now - ageMs * World.MS)
                .count();
    }

    long firstKept(long logId) {
        return firstKeptAt(logId, world.now());
    }

    /** As a process remembers it. */
    long firstKeptLately(long logId) {
        return firstKeptAt(logId, world.now() - LONGEST_STALENESS);
    }

    private long firstKeptAt(long logId, long time) {
        NavigableMap<Long, Long> drops = starts.get(logId);
        Map.Entry<Long, Long> last = drops == null ? null : drops.floorEntry(time);
        return last == null ? 0 : last.getValue();
    }

    private void pass(Cluster cluster) {
        Table table = cluster.store.table();
        Map<Long, Long> wanted = new HashMap<>();
        Map<Long, Long> ended = new HashMap<>();
        List<Long> removed = new ArrayList<>();
        writtenAt.forEach((logId, times) -> {
            boolean mayBeReplayed = table.mayReplay(Incarnation.ofLog(logId));
            long needed =
                    (mayBeReplayed && PackTiers.of(logId) == PackTiers.NONE ? replayFrom : durable).applyAsLong(logId);
            long oldBefore = world.now() - table.reclaimAgeMsOf(logId) * World.MS - lagOf(logId);
            long old = firstKept(logId);
            while (old < needed && times.get((int) old) <= oldBefore) {
                old++;
            }
            wanted.put(logId, old > firstKept(logId) ? old : 0);
            if (PackTiers.isPack(logId)) {
                ended.put(logId, needed > firstKept(logId) ? needed : 0);
                old = table.rounds().gated() ? needed : 0;
            }
            long unpinned = Math.min(old, pinned.getOrDefault(logId, old));
            dropBelow(logId, Math.min(unpinned, table.rounds().droppableBelow(logId)));
            if (!mayBeReplayed
                    && firstKept(logId) >= needed
                    && table.rounds().cut().of(logId) > 0) {
                removed.add(logId);
            }
        });
        wish = new ExpiryWish(LogCut.below(wanted), LogCut.NONE, removed, LogCut.below(ended), ExpiryWish.Uploads.NONE);
        world.after(world.between(10 * World.MS, LONGEST_PAUSE), () -> pass(cluster));
    }

    /** Each log has a keeper of its own, which may be slow. */
    private void dropBelow(long logId, long entry) {
        if (!isPaused && entry > firstKept(logId) && world.chance(0.5)) {
            world.trace(() -> "log " + Incarnation.ofLog(logId) + " drops the entries below " + entry);
            starts.computeIfAbsent(logId, id -> new TreeMap<>()).put(world.now(), entry);
        }
    }
}
