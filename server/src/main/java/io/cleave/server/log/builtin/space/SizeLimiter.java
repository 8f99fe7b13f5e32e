package io.cleave.server.log.builtin.space;

import io.cleave.core.log.BackupMark;
import io.cleave.core.table.LogCut;
import io.cleave.core.table.Member;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.bookie.DistrustingBookie;
import io.cleave.server.log.builtin.disk.Stretch;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainLookup;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.retention.RetentionFence;
import io.cleave.server.log.time.Scheduler;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Takes this disk's oldest entries out of their chains, whoever wrote them, when it holds more than the size limit. If
 * the oldest are in an open ledger, or a replay needs them, it asks their writer to release them, and drops nothing
 * younger meanwhile. So it is with entries that no round has released.
 * It serves for one pass, and blocks.
 */
final class SizeLimiter {
    private record Fronts(LogCut released, LogCut unreleased) {}

    private final int node;
    private final Table table;
    private final ChainStore chains;
    private final ChainLookup lookup;
    private final DistrustingBookie bookie;
    private final Scheduler scheduler;
    private final Map<Long, Ledger> ledgers = new HashMap<>();
    private final Map<Long, Chain> chainsByLog = new HashMap<>();
    private boolean isHeldByBackup;

    SizeLimiter(
            int node,
            Table table,
            ChainStore chains,
            ChainLookup lookup,
            DistrustingBookie bookie,
            Scheduler scheduler) {
        this.node = node;
        this.table = table;
        this.chains = chains;
        this.lookup = lookup;
        this.bookie = bookie;
        this.scheduler = scheduler;
    }

    /**
     * Returns what it would have dropped too, had a round released it.
     *
     * @param onDisk none of which has left its chain
     */
    LogCut dropOldest(List<Stretch> onDisk) throws InterruptedException, ExecutionException, TimeoutException {
        boolean full = bookie.space().isFull();
        List<Stretch> stretches = inChains(onDisk, full && !isDrained());
        SizePlan plan = new SizePlan(table.retention(), stretches);
        if (plan.isOverLimit()) {
            LedgerTimeline timeline = new LedgerTimeline(chainsByLog.values(), plan::isLarge);
            Supplier<OldestFirst> order = () -> new OldestFirst(stretches, ledgers, timeline, this::cameByRepair);
            BackupMark backup = scheduler.await(chains.recentBackup());
            LogCut wanted = drop(withoutHeld(plan.excess(order.get(), full), new BackupHold(backup)));
            boolean roundsMayWait = table.rounds().gated() && !backup.equals(BackupMark.NONE);
            return roundsMayWait
                    ? wanted.with(prepare(plan.soonExcess(order.get())).unreleased())
                    : wanted;
        }
        return LogCut.NONE;
    }

    /** Whether this pass has left something that only the newest backup needs. */
    boolean isHeldByBackup() {
        return isHeldByBackup;
    }

    /** What no round has released stays among them, so that one is asked for. */
    private List<Stretch> withoutHeld(List<Stretch> excess, BackupHold hold) {
        excess.forEach(stretch -> hold.limitHasReached(logOf(stretch), stretch.ledgerId()));
        List<Stretch> free = new ArrayList<>(excess);
        isHeldByBackup = free.removeIf(stretch -> stretch.highest() < released(logOf(stretch))
                && hold.forbidsDroppingBelow(
                        stretch.highest() + 1,
                        logOf(stretch),
                        Objects.requireNonNull(chainsByLog.get(logOf(stretch)))));
        return free;
    }

    private long logOf(Stretch stretch) {
        return lookup.logOf(stretch.ledgerId()).orElseThrow();
    }

    private boolean isDrained() {
        Member member = table.member(node);
        return member == null || member.draining();
    }

    /**
     * What the store doesn't mention can't be dropped, and nothing else must go in its place. Nor must the three copies
     * that count go for the sake of a fourth, which repair has made again elsewhere, while appends have room.
     *
     * @param needsRoom whether such surplus copies count, since nothing else would give this disk's room back
     */
    private List<Stretch> inChains(List<Stretch> onDisk, boolean needsRoom)
            throws InterruptedException, ExecutionException, TimeoutException {
        List<Stretch> known = new ArrayList<>();
        for (Stretch stretch : onDisk) {
            Long logId = lookup.logOf(stretch.ledgerId()).orElse(null);
            if (logId != null && !chainsByLog.containsKey(logId)) {
                Chain chain = lookup.chain(logId);
                chainsByLog.put(logId, chain);
                chain.ledgers().forEach(each -> ledgers.put(each.id(), each));
            }
            Ledger ledger = ledgers.get(stretch.ledgerId());
            if (ledger != null
                    && (needsRoom || ledger.isOpen() || ledger.copyOn(node).isPresent())) {
                known.add(stretch);
            }
        }
        return known;
    }

    /** Asks writers for what they still hold of these, and sorts the others by whether a round has released them. */
    private Fronts prepare(List<Stretch> excess) throws InterruptedException, ExecutionException, TimeoutException {
        Map<Long, Long> droppedBelow = new TreeMap<>();
        Map<Long, Long> wantedBelow = new TreeMap<>();
        Map<Long, Long> unreleasedBelow = new TreeMap<>();
        for (Stretch stretch : excess) {
            long logId = logOf(stretch);
            Ledger ledger = Objects.requireNonNull(ledgers.get(stretch.ledgerId()));
            long end = ledger.isOpen() ? stretch.highest() + 1 : Math.min(stretch.highest() + 1, ledger.end());
            long replayFrom = Objects.requireNonNull(chainsByLog.get(logId)).replayFrom();
            if (ledger.isOpen() || (mayReplay(logId) && end > replayFrom)) {
                wantedBelow.merge(logId, end, Math::max);
            } else if (wantedBelow.isEmpty()) {
                boolean released = unreleasedBelow.isEmpty() && end <= released(logId);
                (released ? droppedBelow : unreleasedBelow).merge(logId, end, Math::max);
            }
        }
        for (Map.Entry<Long, Long> wanted : wantedBelow.entrySet()) {
            scheduler.await(chains.update(wanted.getKey(), chain -> chain.wantingRelease(wanted.getValue())));
        }
        return new Fronts(LogCut.below(droppedBelow), LogCut.below(unreleasedBelow));
    }

    private LogCut drop(List<Stretch> excess) throws InterruptedException, ExecutionException, TimeoutException {
        Fronts fronts = prepare(excess);
        RetentionFence fence = new RetentionFence(table, chains, scheduler);
        for (LogCut.Front dropped : fronts.released().fronts()) {
            long logId = dropped.logId();
            if (fence.drop(logId, chain -> chain.dropBelow(dropped.below(), mayReplay(logId), released(logId)))
                    .isEmpty()) {
                break;
            }
        }
        return fronts.unreleased();
    }

    private long released(long logId) {
        return table.rounds().droppableBelow(logId);
    }

    private boolean mayReplay(long logId) {
        return PackTiers.mayReplay(logId, table);
    }

    /** A writer sends its watermarks with each entry, and repair sends none. The chain dates an unreadable one too. */
    private boolean cameByRepair(Stretch stretch) {
        try {
            Optional<ByteBuf> entry = bookie.store().read(stretch.ledgerId(), stretch.highest());
            boolean fromWriter = entry.filter(found -> !Envelope.stampOf(found).equals(Envelope.Watermarks.NONE))
                    .isPresent();
            entry.ifPresent(ByteBuf::release);
            return !fromWriter;
        } catch (IOException unreadable) {
            return true;
        }
    }
}
