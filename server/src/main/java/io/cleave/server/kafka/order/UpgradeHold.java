package io.cleave.server.kafka.order;

import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.ClientConnection.Route;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Servers of commit 5ad369d and later ones don't learn of each other's changes, so neither could tell that one which was held up
 * has been repeated. While they are mixed, the changes that can take records away are therefore refused. Thread-safe.
 */
final class UpgradeHold {
    /** Such a gateway passes on no deletion of records for a missing topic, so that repeat isn't noted. */
    static final String OLD_GATEWAY = "no records are deleted through a gateway that still runs commit 5ad369d";

    private @Nullable String reason;
    private boolean listsOldNodes;
    private OptionalLong endedAtNanos = OptionalLong.empty();

    /**
     * A node that has just been upgraded may see the mix only in its own earlier entry.
     *
     * @return whether the connections so far have become void
     */
    synchronized boolean tableChanged(Table table, long nowNanos) {
        List<Member> old = table.formatLevel() > FormatLevel.FIRST
                ? List.of()
                : table.members().stream()
                        .filter(member -> isOld(member) && !member.isRetired())
                        .toList();
        String now = old.stream()
                .filter(Member::live)
                .findFirst()
                .map(member -> refusal(member.id()))
                .orElse(null);
        boolean ends = (reason != null && now == null) || (listsOldNodes && old.isEmpty());
        reason = now;
        listsOldNodes = !old.isEmpty();
        endedAtNanos = ends ? OptionalLong.of(nowNanos) : endedAtNanos;
        return ends;
    }

    static boolean isOld(Member node) {
        return node.info().newestFormatLevel() <= FormatLevel.FIRST;
    }

    /** Null unless an old node is live. */
    synchronized @Nullable String reason() {
        return reason;
    }

    /** Whether a stock client may have repeated it at an old node, which left no record. */
    synchronized boolean mayBeFromTheMix(Attempt attempt) {
        return endedAtNanos.isPresent()
                && attempt.connection().route() != Route.RING
                && attempt.sentAfterNanos() <= endedAtNanos.getAsLong();
    }

    private static String refusal(int old) {
        return ("nothing is deleted and no setting is changed while node %d still runs commit 5ad369d, because a request that"
                        + " was held up could act twice. Finish the upgrade, and ask again")
                .formatted(old);
    }
}
