package io.cleave.server.log.builtin;

import io.cleave.core.table.Member;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.WatchedChains;
import io.cleave.server.log.retention.CopyReport;
import io.cleave.server.util.SharedRounds;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Counts the logs' copies for all who ask. A chain's closed ledgers are counted again only when it or the members change. */
final class CopyCensus {
    private record Counted(CopyReport closed, List<Ledger> open) {}

    private final Supplier<Table> tables;
    private final SharedRounds<CopyReport> rounds;
    private volatile Map<Integer, List<Integer>> laggingByWriter = Map.of();
    private Map<Chain, Counted> counted = new IdentityHashMap<>();
    private List<Member> countedAmong = List.of();

    /** @param counting where it counts, which mustn't be a thread that the store's answers wait for */
    CopyCensus(WatchedChains chains, Supplier<Table> tables, Executor counting) {
        this.tables = tables;
        rounds = new SharedRounds<>(() -> chains.all().thenApplyAsync(this::count, counting));
    }

    /** @param lagging for each node, whose copies of its open ledger lack entries. No chain says that */
    CompletableFuture<CopyReport> next(Map<Integer, List<Integer>> lagging) {
        laggingByWriter = lagging;
        return rounds.next();
    }

    private CopyReport count(List<Chain> chains) {
        Table table = tables.get();
        Map<Chain, Counted> known = table.members().equals(countedAmong) ? counted : Map.of();
        Map<Chain, Counted> next = new IdentityHashMap<>();
        List<CopyReport> parts = new ArrayList<>();
        List<Ledger> open = new ArrayList<>();
        for (Chain chain : chains) {
            Counted each = known.get(chain);
            each = each == null ? count(chain, table) : each;
            next.put(chain, each);
            parts.add(each.closed());
            each.open().forEach(ledger -> open.add(withoutLagging(ledger)));
        }
        counted = next;
        countedAmong = table.members();
        parts.add(CopyReport.of(open, table));
        return CopyReport.sum(parts);
    }

    private static Counted count(Chain chain, Table table) {
        return new Counted(
                CopyReport.of(
                        chain.ledgers().stream()
                                .filter(ledger -> !ledger.isOpen())
                                .toList(),
                        table),
                chain.ledgers().stream().filter(Ledger::isOpen).toList());
    }

    private Ledger withoutLagging(Ledger open) {
        if (Ledger.tier(open.id()) != PackTiers.NONE) {
            return open;
        }
        Ledger left = open;
        for (int node : laggingByWriter.getOrDefault(Ledger.writer(open.id()), List.of())) {
            left = left.without(node);
        }
        return left;
    }
}
