package io.cleave.server.log.builtin.read;

import com.google.common.collect.ImmutableMap;
import io.cleave.core.Bugs;
import io.cleave.core.Futures;
import io.cleave.server.log.builtin.wire.BookieAnswer;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Learns how much of a log is durable from the stamps on its newest entries, without fencing it. */
public final class DurableProbe {
    private DurableProbe() {}

    /** Any stamp is true, so the first to arrive will do, and a silent bookie costs nothing. */
    public static CompletableFuture<Long> of(Chain chain, Bookies bookies) {
        if (chain.state() == Chain.State.CLOSED) {
            return CompletableFuture.completedFuture(chain.end());
        }
        CompletableFuture<Long> durable = new CompletableFuture<>();
        List<CompletableFuture<?>> asked = new ArrayList<>();
        for (Ledger ledger : chain.openLedgers()) {
            for (int node : ledger.nodes()) {
                asked.add(bookies.read(node, ledger.id(), EntryIds.LAST).thenAccept(answer -> {
                    if (answer.has()) {
                        durable.complete(answer.stamp().durable());
                    }
                }));
            }
        }
        CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
                .whenComplete(Bugs.guarded((all, failure) -> durable.complete(0L)));
        return durable;
    }

    /** By log id. */
    public static CompletableFuture<Map<Long, Long>> ofAll(ChainStore chains, Bookies bookies) {
        return chains.logIds()
                .thenCompose(logIds -> Futures.all(
                        logIds,
                        logId -> chains.read(logId)
                                .thenComposeAsync(chain -> closely(chain, bookies), bookies.loop())
                                .thenApply(end -> Map.entry(logId, end))))
                .thenApply(ImmutableMap::copyOf);
    }

    /** As {@link #of}, but it leaves out only what was in flight with the newest entry, and fails if too few bookies answer. */
    private static CompletableFuture<Long> closely(Chain chain, Bookies bookies) {
        if (chain.state() == Chain.State.CLOSED) {
            return CompletableFuture.completedFuture(chain.end());
        }
        return Futures.all(chain.openLedgers(), ledger -> closely(ledger, bookies))
                .thenApply(each -> each.stream().reduce(0L, Math::max));
    }

    private static CompletableFuture<Long> closely(Ledger open, Bookies bookies) {
        return Futures.all(open.nodes(), node -> bookies.read(node, open.id(), EntryIds.LAST))
                .thenCompose(answers -> {
                    long silent = answers.stream()
                            .filter(answer -> answer.kind() == BookieAnswer.Kind.SILENT)
                            .count();
                    return silent >= Ledger.quorum(answers.size())
                            ? CompletableFuture.failedFuture(new IOException(
                                    "too few of nodes " + open.nodes() + " answer for ledger " + open.id()))
                            : CompletableFuture.completedFuture(answers.stream()
                                    .filter(BookieAnswer::has)
                                    .map(answer -> answer.stamp().durable())
                                    .reduce(open.first(), Math::max));
                });
    }
}
