package io.cleave.core.node.recovery;

import io.cleave.core.Futures;
import io.cleave.core.item.ItemMap;
import io.cleave.core.log.Logs;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.node.state.Continuation;
import io.cleave.core.node.state.Transfer;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Finds the items that a log may have adopted in entries that are lost, as their earlier holders left them. The table forgets
 * those holders once an adoption is settled, so every log is asked which ranges it has had.
 *
 * <p>An item counts only if no log shows a later adoption of its hash. Otherwise a topic that was deleted since would come back.
 * The changes of holders that never finished rewriting what they served are then applied, in the order of their tenures.
 */
final class EarlierHolders {
    /** @param last a replay of the whole log, which knows all its transfers */
    private record Holder(Replay last, long end) {}

    private record Unfinished(long logId, long end, Continuation continuation) {}

    private final Logs logs;
    private final Table table;
    private final Replayer replayer;
    private final Replay damaged;
    private final List<Holder> holders = new ArrayList<>();
    private final List<Transfer> adoptions = new ArrayList<>();
    private final Map<Continuation, Unfinished> unfinished = new LinkedHashMap<>();
    private final ItemMap found = new ItemMap();

    /** @param damaged has been given all the entries that are left */
    EarlierHolders(Logs logs, Table table, Replayer replayer, Replay damaged) {
        this.table = table;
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
                .thenCompose(learned -> collectAll())
                .thenCompose(collected -> inTurn(toApply(), this::apply))
                .thenApply(applied -> found);
    }

    /** A holder that turns out not to have finished, or to have lost its adoption, makes its own source count, so they are all gone through again. */
    private CompletableFuture<Void> collectAll() {
        int[] known = {Integer.MIN_VALUE};
        return Futures.repeatWhile(
                () -> known[0] < unfinished.size() - adoptions.size(),
                () -> {
                    known[0] = unfinished.size() - adoptions.size();
                    found.cutOut(HashRange.ALL);
                    return inTurn(holders, this::collect);
                },
                replayer.background());
    }

    private List<Unfinished> toApply() {
        return unfinished.values().stream()
                .filter(each -> !isInLineage(each.continuation()))
                .sorted(Comparator.comparingLong(each -> each.continuation().epoch()))
                .toList();
    }

    /** Such a one comes after the damaged log, and the heir applies it in its turn. */
    private boolean isInLineage(Continuation continuation) {
        return table.partition(continuation.partition()).stream()
                .flatMap(partition -> partition.lineage().stream())
                .anyMatch(tenure -> tenure.epoch() == continuation.epoch());
    }

    private CompletableFuture<?> apply(Unfinished log) {
        Continuation continuation = log.continuation();
        List<HashRange> ranges = new HashRanges(within(continuation.range(), damaged.limit.ranges()))
                .without(adoptions.stream()
                        .filter(adoption -> adoption.ringVersion() > continuation.epoch())
                        .map(Transfer::range)
                        .toList())
                .toList();
        if (ranges.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        ItemMap base = new ItemMap();
        ranges.forEach(range -> base.paste(range, found.cutOut(range)));
        Replay replay = new Replay(log.logId(), ranges);
        replay.bases().give(continuation, Estate.doubted(base, damaged.lostAt()));
        return new LogScan(logs, replay.logId(), replayer.background())
                .forwards(continuation.entry(), log.end(), (entry, bytes) -> {
                    damaged.countStep();
                    replay.applyOrPassOver(entry, bytes, new ItemMap());
                    return true;
                })
                .thenRun(() -> ranges.forEach(range -> found.paste(range, replay.takeTopics(range))));
    }

    private static List<HashRange> within(HashRange outer, List<HashRange> ranges) {
        return ranges.stream().filter(outer::overlaps).map(outer::intersection).toList();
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
        return inTurn(givenAway, gift -> collect(holder, gift.entriesBefore(), within(gift.range(), wanted)))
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
            for (Continuation open : then.openContinuations()) {
                unfinished.putIfAbsent(open, new Unfinished(then.logId(), entries, open));
                adoptions.removeIf(adoption -> adoption.ringVersion() == open.epoch()
                        && adoption.range().equals(open.range()));
                items.cutOut(open.range());
            }
            if (then.hasGaps()) {
                adoptions.removeAll(itsOwn.stream()
                        .filter(own -> own.entriesBefore() >= then.firstLostEntry())
                        .filter(own -> !then.hasAdopted(
                                Objects.requireNonNull(own.adoption()).partition(), own.ringVersion()))
                        .toList());
            }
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
