package io.cleave.core.coordinator;

import io.cleave.core.table.Change;
import io.cleave.core.table.Member;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.List;

/** The requests that change an open split, a member or the policy. Repeating one changes nothing more. */
final class Steering {
    /** A log keeps its copies on this many machines. */
    private static final int FEWEST_MACHINES = 3;

    /** Nodes report their loads this often. */
    private static final long SHORTEST_WINDOW_MS = 1000;

    private static final long LONGEST_COOLDOWN_MS = Duration.ofDays(30).toMillis();
    private static final int MOST_AT_ONCE = 16;

    private final Draft draft;
    private final Table table;

    Steering(Draft draft, Table table) {
        this.draft = draft;
        this.table = table;
    }

    Answer apply(Request request) {
        if (request instanceof Request.Abort abort) {
            return abort(known(abort.split()), abort.who());
        } else if (request instanceof Request.SetPace pace) {
            checkPace(pace.topicsPerSecond());
            Split split = beforeCutover(known(pace.split()), "change its pace");
            Split paced = Splits.withTerms(
                    split, pace.topicsPerSecond(), split.terms().held());
            return change(split, paced, "is paced at " + pace.topicsPerSecond() + " topics a second");
        } else if (request instanceof Request.Hold hold) {
            return hold(known(hold.split()), hold.held());
        }
        return request instanceof Request.SetPolicy set ? setPolicy(set.policy()) : drain((Request.Drain) request);
    }

    static void checkPace(int topicsPerSecond) {
        if (topicsPerSecond < 0) {
            throw Refusal.invalid("a pace is a number of topics a second, or 0 for no limit");
        }
    }

    private Answer abort(Split split, String who) {
        if (split.phase() == Phase.ABORTED) {
            return new Answer.OfSplit(split, List.of());
        }
        beforeCutover(split, "abort it; once it is done, a merge or a move undoes it");
        return change(split, Splits.ended(split, Phase.ABORTED, draft.wallMillis(), "aborted by " + who), "is ABORTED");
    }

    private Answer hold(Split split, boolean held) {
        if (split.terms().held() != held) {
            beforeCutover(split, held ? "hold it" : "release it");
        }
        return change(
                split,
                Splits.withTerms(split, split.terms().topicsPerSecond(), held),
                held ? "is held" : "is released");
    }

    private Answer change(Split before, Split after, String what) {
        if (!after.equals(before)) {
            draft.put(after);
            draft.because(Splits.name(after) + " " + what);
        }
        return new Answer.OfSplit(after, List.of());
    }

    private Answer drain(Request.Drain request) {
        Member member = table.member(request.node());
        if (member == null) {
            throw Refusal.unknown("there is no node " + request.node() + "; 'cleave node list' shows them");
        }
        if (member.draining() == request.draining()) {
            return new Answer.OfMember(member);
        }
        long machinesLeft = table.members().stream()
                .filter(other -> other.live() && !other.draining() && other.id() != member.id())
                .map(other -> other.info().machine())
                .distinct()
                .count();
        if (request.draining() && machinesLeft < FEWEST_MACHINES) {
            throw Refusal.conflict(
                    "draining node %d would leave %d machines, and every record needs %d; add a node first"
                            .formatted(member.id(), machinesLeft, FEWEST_MACHINES));
        }
        Member changed =
                new Member(member.info(), member.run(), member.incarnation(), member.live(), request.draining());
        draft.add(new Change.PutMember(changed));
        draft.because("node " + member.id() + (request.draining() ? " is draining" : " is no longer draining"));
        return new Answer.OfMember(changed);
    }

    private Answer setPolicy(Policy policy) {
        if (policy.mergeBelow() < 0 || policy.splitAbove() < 2L * policy.mergeBelow()) {
            throw Refusal.invalid(
                    "the limit for merging is from 0 to half that for splitting, or the two would undo each other");
        }
        if (policy.windowMs() < SHORTEST_WINDOW_MS
                || policy.cooldownMs() < policy.windowMs()
                || policy.cooldownMs() > LONGEST_COOLDOWN_MS) {
            throw Refusal.invalid("the window is 1 s or more, and the cooldown is from the window's length to 30 days");
        }
        if (policy.atOnce() < 1 || policy.atOnce() > MOST_AT_ONCE) {
            throw Refusal.invalid("the policy has 1 to " + MOST_AT_ONCE + " changes open at once");
        }
        if (!policy.equals(table.policy())) {
            draft.add(new Change.PutPolicy(policy));
            draft.because(
                    policy.isOn()
                            ? "the policy splits above %s and merges below %s"
                                    .formatted(Verdict.rate(policy.splitAbove()), Verdict.rate(policy.mergeBelow()))
                            : "the policy is off");
        }
        return new Answer.OfPolicy(policy);
    }

    private Split known(long id) {
        return table.split(id)
                .orElseThrow(() -> Refusal.unknown("there is no split " + id + "; 'cleave split list' shows them"));
    }

    private static Split beforeCutover(Split split, String wish) {
        if (split.phase() != Phase.INTENT) {
            throw Refusal.conflict("%s is already %s, so it is too late to %s"
                    .formatted(
                            Splits.name(split), split.phase() == Phase.CUTOVER ? "past cutover" : split.phase(), wish));
        }
        return split;
    }
}
