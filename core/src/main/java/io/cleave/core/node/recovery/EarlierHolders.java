package io.cleave.core.node.recovery;

import io.cleave.core.Futures;
import io.cleave.core.item.ItemMap;
import io.cleave.core.log.Logs;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.node.state.Transfer;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.PackTiers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Finds the items that a log may have adopted in entries that are lost, as their earlier holders left them. The table forgets
 * those holders once an adoption is settled, so every log is asked which ranges it has had.
 *
 * <p>An item counts only if no log shows a later adoption of its hash. Otherwise a topic that was deleted since would come back.
 */
final class EarlierHolders {
    /** @param last a replay of the whole log, which knows all its transfers */
    private record Holder(Replay last, long end) {}

    private final Logs logs;
    private final Replayer replayer;
    private final Replay damaged;
    private final List<Holder> holders = new ArrayList<>();
    private final List<Transfer> adoptions = new ArrayList<>();
    private final ItemMap found = new ItemMap();

    /** @param damaged has been given all the entries that are left */
    EarlierHolders(Logs logs, Replayer replayer, Replay damaged) {
        this.logs = logs;
        this.replayer = replayer;
        this.damaged = damaged;
    }

    CompletableFuture<ItemMap> find() {
        return logs.durableEnds()
                .thenCompose(ends -> inTurn(
                        ends.entrySet().stream()
                                .filter(log -> PackTiers.of(log.getKey()) == PackTiers.NONE)
                                .toList(),
                        log -> learnTransfers(log.getKey(), log.getValue())))
                .thenCompose(learned -> inTurn(holders, this::collect))
                .thenApply(collected -> found);
    }

    private CompletableFuture<?> learnTransfers(long logId, long end) {
        return replay(logId, end, List.of()).thenCompose(last -> {
            Supplier<OptionalLong> older = () -> last.entriesWithOlderTransfers(-1, Long.MAX_VALUE);
            return Futures.repeatWhile(
                            () -> older.get().isPresent(),
                            () -> replay(logId, older.get().orElseThrow(), List.of())
                                    .thenAccept(last::addTransfersOf),
                            replayer.background())
                    .thenRun(() -> {
                        holders.add(new Holder(last, end));
                        // The damaged log speaks only for what it had adopted before its first lost entry.
                        adoptions.addAll(adoptionsOf(last, logId == damaged.logId() ? damaged.firstLostEntry() : end));
                    });
        });
    }

    private CompletableFuture<?> collect(Holder holder) {
        List<HashRange> wanted = damaged.limit.ranges();
        List<Transfer> givenAway = holder.last()
                .transfers()
                .filter(transfer -> transfer.adoption() == null)
                .toList();
        return inTurn(
                        givenAway,
                        gift -> collect(
                                holder,
                                gift.entriesBefore(),
                                wanted.stream()
                                        .filter(gift.range()::overlaps)
                                        .map(gift.range()::intersection)
                                        .toList()))
                .thenCompose(done ->
                        collect(holder, holder.end(), holder.last().logId() == damaged.logId() ? List.of() : wanted));
    }

    private CompletableFuture<Void> collect(Holder holder, long entries, List<HashRange> ranges) {
        if (ranges.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        List<Transfer> itsOwn = adoptionsOf(holder.last(), entries);
        return replay(holder.last().logId(), entries, ranges).thenAccept(then -> {
            ItemMap items = then.takeTopics(HashRange.ALL);
            found.raiseFormatLevel(items.formatLevel());
            items.scan(HashRange.ALL, 0, (item, stamp) -> {
                if (lastAdoptionOf(item.hash(), itsOwn) >= lastAdoptionOf(item.hash(), adoptions)) {
                    ReplayGaps.putIfNewer(found, item, stamp);
                }
                return true;
            });
        });
    }

    private List<Transfer> adoptionsOf(Replay replay, long beforeEntry) {
        return replay.transfers()
                .filter(transfer -> transfer.adoption() != null
                        && transfer.entriesBefore() < beforeEntry
                        && damaged.limit.ranges().stream().anyMatch(transfer.range()::overlaps))
                .toList();
    }

    /** Its ring version, or 0. */
    private static long lastAdoptionOf(long hash, List<Transfer> among) {
        return among.stream()
                .filter(adoption -> adoption.range().contains(hash))
                .mapToLong(Transfer::ringVersion)
                .max()
                .orElse(0);
    }

    private CompletableFuture<Replay> replay(long logId, long entries, List<HashRange> ranges) {
        damaged.countStep();
        Replay replay = new Replay(logId, ranges);
        return replayer.advance(replay, entries)
                .exceptionallyCompose(failure -> LostEntryException.isGoneForGood(failure)
                        ? new Salvage(replayer, replay, entries).run()
                        : CompletableFuture.failedFuture(failure));
    }

    private <T> CompletableFuture<Void> inTurn(Collection<T> all, Function<T, CompletableFuture<?>> work) {
        Iterator<T> left = all.iterator();
        return Futures.repeatWhile(left::hasNext, () -> work.apply(left.next()), replayer.background());
    }
}
