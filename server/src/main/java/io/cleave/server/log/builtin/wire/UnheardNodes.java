package io.cleave.server.log.builtin.wire;

import io.cleave.core.rollback.PossibleHolders;
import java.io.IOException;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Before a ledger from before a restore is given up, finds the {@link PossibleHolders} that haven't been asked for it. */
public final class UnheardNodes {
    private UnheardNodes() {}

    /** Those that the table lists, or that a node which has answered remembers. One that won't say whom it remembers counts too. */
    public static CompletableFuture<List<Integer>> besides(
            Collection<Integer> answered, long ledgerId, Bookies bookies) {
        Map<Integer, CompletableFuture<BookieAnswer>> memories = new TreeMap<>();
        answered.forEach(node -> memories.put(node, bookies.read(node, ledgerId, EntryIds.POSSIBLE_HOLDERS)));
        return CompletableFuture.allOf(memories.values().toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> {
                    BitSet unheard = PossibleHolders.among(bookies.table().members());
                    memories.values()
                            .forEach(memory ->
                                    unheard.or(BitSet.valueOf(memory.join().payload())));
                    memories.forEach(
                            (node, memory) -> unheard.set(node, memory.join().kind() == BookieAnswer.Kind.SILENT));
                    return unheard.stream().boxed().toList();
                });
    }

    public static IOException waitingFor(List<Integer> nodes, long ledgerId) {
        return new IOException(("waiting for nodes %s to say whether they hold ledger %d. Start them, or if"
                        + " their disks are gone for good, nodes with the same node.id and empty disks")
                .formatted(nodes, ledgerId));
    }
}
