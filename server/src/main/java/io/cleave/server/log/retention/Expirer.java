package io.cleave.server.log.retention;

import io.cleave.core.Clock;
import io.cleave.core.log.BackupMark;
import io.cleave.core.log.ExpiryWish;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.LogCut;
import io.cleave.core.table.Member;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.repair.RepairPlan;
import io.cleave.server.log.builtin.space.DiskSweeper;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Scheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Takes old ledgers out of the chains of the logs that this node keeps, and spent chains out of the store. It touches
 * no bookie: each {@link DiskSweeper} learns from the chains what it may delete.
 */
public final class Expirer {
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration CATCH_UP_POLL = Duration.ofMillis(50);

    /** A round waits for a grain, and so may the one before it. */
    private static final int GRAINS_AHEAD = 2;

    private static final int AGES_STORED_PER_GRAIN = 4;

    private final int self;

    private final ChainStore chains;
    private final LedgerAges ages;
    private final LongUnaryOperator replayFrom;
    private final Scheduler scheduler;
    private LogCut wanted = LogCut.NONE;
    private LogCut endedPacks = LogCut.NONE;
    private List<Long> removedLogs = List.of();

    /** @param replayFrom by log id, the first entry that an heir may need; 0 if unknown */
    public Expirer(int self, ChainStore chains, Clock clock, LongUnaryOperator replayFrom, Scheduler scheduler) {

        this.scheduler = scheduler;
        this.self = self;

        this.chains = chains;
        this.ages = new LedgerAges(clock);
        this.replayFrom = replayFrom;
    }

    /** Blocks. Returns the logs that the store had. */
    List<Long> expire(Supplier<Table> tables) throws InterruptedException, ExecutionException, TimeoutException {
        ChainStore.Survey survey = scheduler.await(chains.survey());
        ages.tick(survey);
        Table table = awaitVersion(tables, survey.tableVersion());
        RetentionFence fence = new RetentionFence(table, chains, scheduler);
        List<Integer> live =
                table.members().stream().filter(Member::live).map(Member::id).toList();

        // The chains of a series are removed oldest first, which is the order of their ids.
        Set<Integer> withOlderLogs = new HashSet<>();
        Map<Integer, Map<Long, Chain>> removable = new HashMap<>();
        Map<Long, Long> wantedBelow = new HashMap<>();
        Map<Long, Long> endedBelow = new HashMap<>();
        BackupMark backup = scheduler.await(chains.recentBackup());
        long backupAgeMs = ages.ageMsOf(backup);
        for (long logId : survey.logIds()) {
            Incarnation writer = Incarnation.ofLog(logId);
            int series = PackTiers.seriesOf(logId);
            boolean blocksLaterLogs = true;
            if (live.contains(self) && isOwnShare(logId, live, table)) {
                long checkpoint = replayFrom.applyAsLong(logId);
                Chain left = scheduler.await(
                        chains.update(logId, chain -> aged(logId, chain, table).checkpointed(checkpoint)));
                long released = table.rounds().droppableBelow(logId);
                if (!withoutOld(left, logId, table, released).equals(left)) {
                    long below = Math.min(released, backup.neededFrom(logId, table.retention(), backupAgeMs));
                    left = fence.drop(logId, chain -> withoutOld(chain, logId, table, below))
                            .orElse(left);
                }
                ages.note(logId, left);
                if (PackTiers.isPack(logId)) {
                    left.ledgers().forEach(ledger -> endedBelow.merge(logId, ledger.end(), Math::max));
                }
                if (table.rounds().gated()) {
                    wantedBelow.put(logId, Math.max(soonOldBelow(left, logId, table), lostBelow(left)));
                }
                boolean isForgotten =
                        PackTiers.isPack(logId) ? isPackForgotten(logId, survey) : isForgotten(writer, table);
                if (left.isSpent() && !withOlderLogs.contains(series) && isForgotten) {
                    Map<Long, Chain> spent = removable.computeIfAbsent(series, same -> new TreeMap<>());
                    spent.put(logId, left);
                    blocksLaterLogs = (PackTiers.isPack(logId) || mayEndOlderLedgers(left, table)) && !removeAll(spent);
                }
            }
            if (blocksLaterLogs) {
                withOlderLogs.add(series);
            }
        }
        wanted = LogCut.below(wantedBelow);
        endedPacks = LogCut.below(endedBelow);
        removedLogs = table.rounds().cut().fronts().stream()
                .map(LogCut.Front::logId)
                .filter(logId -> live.contains(self) && RepairPlan.keeperOf(logId, live) == self)
                .filter(logId -> chains.remembered(logId).equals(Chain.REMOVED))
                .toList();
        return survey.logIds();
    }

    /** Passes follow the own logs' short age, so a pack's chain isn't written for each. */
    private Chain aged(long logId, Chain chain, Table table) {
        Chain raised = ages.raise(logId, chain);
        long leastMs = PackTiers.grainOf(PackTiers.of(logId), table).toMillis() / AGES_STORED_PER_GRAIN;
        boolean isWorthStoring = !PackTiers.isPack(logId)
                || IntStream.range(0, chain.ledgers().size())
                        .anyMatch(i -> raised.ledgers().get(i).ageMs()
                                        - chain.ledgers().get(i).ageMs()
                                >= leastMs);
        return isWorthStoring ? raised : chain;
    }

    /** What the last pass found nearly old enough. */
    ExpiryWish wish(LogCut forSize) {
        return new ExpiryWish(wanted, forSize, removedLogs, endedPacks, ExpiryWish.Uploads.NONE);
    }

    /** Asks ahead of time, so that a ledger has usually been released when it is old enough. Gives 0 if none is near that. */
    private static long soonOldBelow(Chain chain, long logId, Table table) {
        long dueMs = table.reclaimAgeMsOf(logId);
        // A pack that is asked for before its stay is over still has records that must be copied.
        boolean isStay = PackTiers.isPack(logId) && dueMs == PackTiers.lifeMs(PackTiers.of(logId));
        long ageMs = isStay
                ? dueMs
                : dueMs - GRAINS_AHEAD * table.logRetention().grain().toMillis();
        Chain left = chain.expire(ledger -> ledger.ageMs() >= ageMs, PackTiers.mayReplay(logId, table), Long.MAX_VALUE);
        return left.equals(chain) ? 0 : left.firstKept();
    }

    /** Owners find out what a lost object has cost them when a round makes them leave its ledger. */
    private static long lostBelow(Chain chain) {
        return chain.ledgers().stream()
                .filter(Ledger::hasLostObjects)
                .mapToLong(Ledger::end)
                .max()
                .orElse(0);
    }

    /** A round on full disks may release only the front of an old ledger, where the engine can drop that. */
    private static Chain withoutOld(Chain chain, long logId, Table table, long released) {
        if (PackTiers.isPack(logId)) {
            // Only archives lead into a pack, and a release says that none does any more. So its age doesn't matter.
            return table.rounds().gated() ? chain.dropBelow(released, false, released) : chain;
        }
        long ageMs = table.logRetention().ageMs();
        boolean mayBeReplayed = table.mayReplay(Incarnation.ofLog(logId));
        Chain left = chain.expire(ledger -> ledger.ageMs() >= ageMs, mayBeReplayed, released);
        Ledger oldest = left.ledgers().isEmpty() ? null : left.ledgers().get(0);
        boolean cutThrough = oldest != null && !oldest.isOpen() && oldest.ageMs() >= ageMs && released < oldest.end();
        return cutThrough && table.logEngine().supportsSizeLimit()
                ? left.dropBelow(released, mayBeReplayed, released)
                : left;
    }

    /**
     * Removing a chain also expires every earlier ledger of its node. After an accepted loss those include ledgers that
     * no chain lists, and a log that never had an entry says nothing of their age. It goes with the node's next log.
     */
    private static boolean mayEndOlderLedgers(Chain spent, Table table) {
        return table.tableEpoch() == 0 || spent.end() > 0;
    }

    /** Oldest first, and says whether all have gone. */
    private boolean removeAll(Map<Long, Chain> spent)
            throws InterruptedException, ExecutionException, TimeoutException {
        for (Map.Entry<Long, Chain> each : spent.entrySet()) {
            if (!scheduler.await(chains.remove(each.getKey(), each.getValue()))) {
                return false;
            }
        }
        spent.clear();
        return true;
    }

    /** A node that keeps restarting sees no time pass, so the node after it also looks after its share of past logs. */
    private boolean isOwnShare(long logId, List<Integer> live, Table table) {
        int keeper = RepairPlan.keeperOf(logId, live);
        int deputy = live.get((live.indexOf(keeper) + 1) % live.size());
        return keeper == self || (deputy == self && !table.isLive(Incarnation.ofLog(logId)));
    }

    /**
     * A node that has missed a commit could go by a retention that an operator has since lengthened. One whose gossip is
     * always late never catches up while rounds go on, so it looks in the store at what it has missed.
     */
    private Table awaitVersion(Supplier<Table> tables, long version)
            throws InterruptedException, ExecutionException, TimeoutException {
        long began = scheduler.nanos();
        while (tables.get().version() < version) {
            if (scheduler.nanos() - began > CATCH_UP_TIMEOUT.toNanos()) {
                Table late = tables.get();
                if (new RetentionFence(late, chains, scheduler).holdsThrough(version)) {
                    return late;
                }
                throw new TimeoutException("this node hasn't yet seen version " + version + " of the table");
            }
            scheduler.sleepNanos(CATCH_UP_POLL.toNanos());
        }
        return tables.get();
    }

    /**
     * An older incarnation may have begun a pack of that tier since the survey. Nothing can lead there if its own log had been
     * removed by then, as those of all older ones were before this writer's.
     */
    private boolean isPackForgotten(long logId, ChainStore.Survey survey) {
        long ownLog = Incarnation.ofLog(logId).logId();
        return chains.remembered(ownLog).equals(Chain.REMOVED)
                && Collections.binarySearch(survey.logIds(), ownLog) < 0
                && chains.removed().hasRoomFor(logId);
    }

    /** An older incarnation that isn't buried may have no chain yet, and must not be counted as removed too. */
    private static boolean isForgotten(Incarnation writer, Table table) {
        return !table.mayReplay(writer)
                && table.evicted().stream()
                        .noneMatch(other -> other.node() == writer.node() && other.joinedAt() < writer.joinedAt());
    }
}
