package io.cleave.core.coordinator;

import io.cleave.core.protocol.Control.Join;
import io.cleave.core.table.Change;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.util.Map;
import java.util.TreeMap;

/** Admits the nodes that ask to join, and evicts those that are overdue. */
final class Membership {
    private final Liveness liveness;
    private final Map<Integer, Join> asking = new TreeMap<>();

    Membership(Liveness liveness) {
        this.liveness = liveness;
    }

    void asked(Join join, Table table) {
        int node = join.info().id();
        Member member = table.member(node);
        if (isCurrent(join, table)) {
            asking.put(node, join);
        } else if (member != null && member.run() == join.run()) {
            liveness.heard(member.incarnation());
        }
    }

    void follow(Table table) {
        asking.values().removeIf(join -> !isCurrent(join, table));
    }

    void admit(Draft draft, Table table) {
        for (Join join : asking.values()) {
            if (draft.isFull()) {
                return;
            }
            Member old = table.member(join.info().id());
            Incarnation fresh = new Incarnation(join.info().id(), draft.version());
            draft.add(new Change.PutMember(
                    new Member(join.info(), join.run(), fresh, true, old != null && old.draining())));
            draft.because(old != null && old.live() ? fresh + " replaced " + old.incarnation() : fresh + " joined");
        }
    }

    void evict(Draft draft, Holdings holdings) {
        liveness.overdue().forEach((incarnation, why) -> {
            // One that asks to join is about to replace its old self, and can then have its partitions back.
            if (!draft.isFull() && !asking.containsKey(incarnation.node())) {
                draft.evict(holdings.memberOf(incarnation), why);
            }
        });
    }

    /** A delayed request must not end the incarnation that came after it. */
    private static boolean isCurrent(Join join, Table table) {
        Member member = table.member(join.info().id());
        return join.replaces().equals(member == null ? Incarnation.NONE : member.incarnation());
    }
}
