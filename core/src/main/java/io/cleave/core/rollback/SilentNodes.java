package io.cleave.core.rollback;

import io.cleave.core.table.Member;
import io.cleave.core.table.Snapshot;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides which nodes stand in the way of a new epoch. Appends don't need the store, so a node that never hears of the
 * epoch can go on acknowledging what has been given up. One such node is enough: on BookKeeper it needs no other, and the
 * older table may not list those that are cut off with it.
 */
public final class SilentNodes {
    private SilentNodes() {}

    /**
     * A node that the table has as down counts too, since it may have joined again in the history that is lost.
     *
     * @param accountedFor those that will hear of the epoch, or are known or declared to be stopped
     */
    public static List<Member> among(Snapshot table, Set<Integer> accountedFor) {
        return table.members().stream()
                .filter(member -> member.live() || !member.draining())
                .filter(member -> !accountedFor.contains(member.id()))
                .toList();
    }

    /** What to tell the operator, unless none is silent. */
    public static Optional<String> objection(List<Member> silent) {
        return objection("nothing was changed", silent);
    }

    /** The same, for nodes that fell silent when the others were already being stopped. */
    public static Optional<String> lateObjection(List<Member> silent) {
        return objection("the store stays barred until this command is repeated", silent);
    }

    private static Optional<String> objection(String outcome, List<Member> silent) {
        if (silent.isEmpty()) {
            return Optional.empty();
        }
        String ids = silent.stream().map(member -> "" + member.id()).collect(Collectors.joining(","));
        String named = silent.stream()
                .map(member ->
                        "node %d at %s".formatted(member.id(), member.info().peer()))
                .collect(Collectors.joining(", "));
        return Optional.of(("%s, because there is no sign of whether these run: %s. A node that is cut"
                        + " off goes on acknowledging appends, which would be lost. Stop them or switch their machines off, and"
                        + " say so with --stopped %s")
                .formatted(outcome, named, ids));
    }
}
