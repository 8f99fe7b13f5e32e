package io.cleave.server.log.chain;

import java.util.List;
import java.util.Optional;

/** Asks a store, which needn't be trusted yet, whether ledgers ever joined a log there. */
public final class KnownLedgers {
    /** So few chains are no more to read than the register. */
    private static final int FEW = 8;

    private List<Long> listed = List.of();

    /** Blocks. It throws {@link java.util.concurrent.CompletionException} if the store doesn't answer. */
    public synchronized Optional<Long> firstUnknown(ChainStore chains, List<Long> ledgerIds) {
        JoinedLedgers registered =
                ledgerIds.size() > FEW ? chains.register().read().join() : JoinedLedgers.NONE;
        return ledgerIds.stream()
                .filter(id -> !registered.has(id) && !isInChains(chains, id))
                .findFirst();
    }

    private boolean isInChains(ChainStore chains, long ledgerId) {
        if (!listed.isEmpty() && chains.knowsLedger(ledgerId, listed).join()) {
            return true;
        }
        listed = chains.logIds().join();
        return chains.knowsLedger(ledgerId, listed).join();
    }
}
