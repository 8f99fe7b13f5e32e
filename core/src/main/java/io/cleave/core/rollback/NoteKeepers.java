package io.cleave.core.rollback;

import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * Chooses the two nodes that keep a copy of what a writer has {@link Acknowledged}. With the writer's, the note is then on three
 * machines, and in three zones if there are so many. Any two that go back in time leave a witness of what they have lost.
 */
public final class NoteKeepers {
    private static final int HOLDERS = 3;

    private NoteKeepers() {}

    /** The next live ones by id, so that each node keeps few notes. */
    public static List<Member> of(int writer, Table table) {
        Member self = table.member(writer);
        if (self == null) {
            return List.of();
        }
        List<Member> inTurn = table.members().stream()
                .filter(Member::live)
                .sorted(Comparator.comparing((Member member) -> member.id() < writer)
                        .thenComparingInt(Member::id))
                .toList();
        List<Member> holders = new ArrayList<>(List.of(self));
        addApart(inTurn, holders, NodeInfo::failsWith);
        addApart(inTurn, holders, (one, other) -> one.machine().equals(other.machine()));
        return List.copyOf(holders.subList(1, holders.size()));
    }

    private static void addApart(
            List<Member> candidates, List<Member> holders, BiPredicate<NodeInfo, NodeInfo> areTogether) {
        for (Member candidate : candidates) {
            if (holders.size() < HOLDERS
                    && holders.stream().noneMatch(holder -> areTogether.test(holder.info(), candidate.info()))) {
                holders.add(candidate);
            }
        }
    }
}
