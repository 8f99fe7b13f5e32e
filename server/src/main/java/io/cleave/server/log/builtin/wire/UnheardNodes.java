package io.cleave.server.log.builtin.wire;

import io.cleave.core.rollback.PossibleHolders;
import io.cleave.server.log.chain.Ledger;
import java.io.IOException;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Before any part of a ledger is given up, finds the {@link PossibleHolders} that haven't been asked for it. */
public final class UnheardNodes {
    private UnheardNodes() {}

    /**
     * Those that the table lists, since any may have a copy that the chain has forgotten. For a ledger from before a restore, also
     * those that a node which has answered remembers. One that won't say whom it remembers then counts too.
     */
    public static CompletableFuture<List<Integer>> besides(
            Collection<Integer> answered, Ledger ledger, boolean isRestored, Bookies bookies) {
        if (!isRestored) {
            return CompletableFuture.completedFuture(ledger.possibleHolders(bookies.table()).stream()
                    .filter(node -> !answered.contains(node))
                    .boxed()
                    .toList());
        }
        Map<Integer, CompletableFuture<BookieAnswer>> memories = new TreeMap<>();
        answered.forEach(node -> memories.put(node, bookies.read(node, ledger.id(), EntryIds.POSSIBLE_HOLDERS)));
        return CompletableFuture.allOf(memories.values().toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> {
                    BitSet unheard = ledger.possibleHolders(bookies.table());
                    memories.values()
                            .forEach(memory ->
                                    unheard.or(BitSet.valueOf(memory.join().payload())));
                    memories.forEach(
                            (node, memory) -> unheard.set(node, memory.join().kind() == BookieAnswer.Kind.SILENT));
                    return unheard.stream().boxed().toList();
                });
    }

    /** Why an entry that these nodes have denied can't be given up yet, if it can't. */
    public static CompletableFuture<Optional<IOException>> objection(
            Collection<Integer> denying, Ledger ledger, long entry, boolean isRestored, Bookies bookies) {
        return besides(denying, ledger, isRestored, bookies)
                .thenCompose(unheard -> unheard.isEmpty()
                        ? UnreadableCopies.objection(denying, ledger.id(), entry, bookies)
                        : CompletableFuture.completedFuture(Optional.of(waitingFor(unheard, ledger.id()))));
    }

    public static IOException waitingFor(List<Integer> nodes, long ledgerId) {
        return new IOException(("waiting for nodes %s to say whether they hold ledger %d. Start them, or if"
                        + " their disks are gone for good, nodes with the same node.id and empty disks")
                .formatted(nodes, ledgerId));
    }
}
