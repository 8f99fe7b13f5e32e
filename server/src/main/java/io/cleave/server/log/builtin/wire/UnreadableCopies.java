package io.cleave.server.log.builtin.wire;

import com.google.common.primitives.Longs;
import io.cleave.core.Futures;
import io.cleave.core.table.Member;
import io.cleave.server.log.chain.Ledger;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A bookie denies an entry that it can't read just as one that it lacks. But a disk's errors may pass, so before an entry is given up,
 * each node that has denied it must also say that its index lacks it, unless an operator has accepted that node's loss.
 */
public final class UnreadableCopies {
    private UnreadableCopies() {}

    /** Why the entry must be waited for, if it must. */
    public static CompletableFuture<Optional<IOException>> objection(
            Collection<Integer> denying, long ledgerId, long entry, Bookies bookies) {
        List<Integer> asked = denying.stream()
                .filter(node -> !isExcused(bookies.table().member(node), ledgerId))
                .sorted()
                .toList();
        return Futures.all(asked, node -> bookies.read(node, ledgerId, EntryIds.firstHeld(entry)))
                .thenApply(answers -> IntStream.range(0, asked.size())
                        .filter(place -> mayHold(answers.get(place), entry))
                        .mapToObj(asked::get)
                        .toList())
                .thenApply(holders ->
                        holders.isEmpty() ? Optional.empty() : Optional.of(waitingFor(holders, ledgerId, entry)));
    }

    private static boolean isExcused(@Nullable Member member, long ledgerId) {
        return member == null || member.lossAcceptedAt() > Ledger.tableVersion(ledgerId);
    }

    private static boolean mayHold(BookieAnswer firstHeld, long entry) {
        return !firstHeld.has() || Longs.fromByteArray(firstHeld.payload()) <= entry;
    }

    private static IOException waitingFor(List<Integer> nodes, long ledgerId, long entry) {
        return new IOException(
                ("waiting for nodes %s, which may have the last copy of entry %d of ledger %d, and can't read"
                                + " it. If this lasts and their disks can't be mended, restart them with those disks, and give up"
                                + " what they can't read with 'cleave node accept-loss %s'")
                        .formatted(
                                nodes,
                                entry,
                                ledgerId,
                                nodes.stream().map(String::valueOf).collect(Collectors.joining(" "))));
    }
}
