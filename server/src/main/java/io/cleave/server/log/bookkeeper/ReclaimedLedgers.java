package io.cleave.server.log.bookkeeper;

import io.cleave.core.log.LostEntryException;
import io.cleave.core.log.ReclaimedEntryException;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The ledgers that a restored store lists, and that have expired since its backup. */
record ReclaimedLedgers(ChainStore chains, Supplier<Table> tables, InstanceCheck instance) {
    /** BookKeeper's metadata wasn't restored, and lists a ledger wherever its copies are. But it must be the right BookKeeper. */
    boolean explains(Throwable failure, Ledger ledger) {
        return LedgerClient.isNoSuchLedger(failure) && instance.hasPassed() && chains.isRestored(ledger.id());
    }

    /** No node held it, so the operator's word for any of them counts. */
    RuntimeException failureAt(long logId, long entry) {
        List<Member> members = tables.get().members();
        return members.stream().allMatch(member -> chains.isOfEarlierEpoch(member.lossAcceptedAt()))
                ? new ReclaimedEntryException(
                        logId,
                        entry,
                        members.stream()
                                .filter(Member::live)
                                .map(Member::id)
                                .limit(1)
                                .toList())
                : new LostEntryException(logId, entry);
    }

    /** For an open ledger whose recovery has failed. It ends without entries if it has expired, and an operator has accepted that. */
    CompletableFuture<Long> entriesDespite(Throwable failure, long logId, Ledger open) {
        if (!LedgerClient.isNoSuchLedger(failure) || !chains.isRestored(open.id())) {
            return CompletableFuture.failedFuture(failure);
        }
        return instance.pass().thenCompose(passed -> {
            RuntimeException gone = failureAt(logId, open.first());
            return LostEntryException.caused(gone)
                    ? CompletableFuture.completedFuture(0L)
                    : CompletableFuture.failedFuture(gone);
        });
    }

    /** A topic that had moved on may lead beyond the end of a log whose last ledger had expired. */
    boolean isBeyondTheEnd(long logId, long entry) {
        Chain chain = chains.remembered(logId);
        return chain.state() == Chain.State.CLOSED
                && entry >= chain.end()
                && chains.isOfEarlierEpoch(Incarnation.ofLog(logId).joinedAt());
    }
}
