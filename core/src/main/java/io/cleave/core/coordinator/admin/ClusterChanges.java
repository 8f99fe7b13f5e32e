package io.cleave.core.coordinator.admin;

import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.request.PolicyVerdict;
import io.cleave.core.coordinator.request.RefusedException;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.SplitEdits;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.table.Change;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Member;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The requests that change an open split, a member, the policy or the retention. Repeating one changes nothing more. */
final class ClusterChanges {
    /** A log keeps its copies on this many machines. */
    private static final int FEWEST_MACHINES = 3;

    /** Nodes report their loads this often. */
    private static final long SHORTEST_WINDOW_MS = 1000;

    private static final long LONGEST_COOLDOWN_MS = Duration.ofDays(30).toMillis();
    private static final int MAX_AT_ONCE = 16;
    private static final int MAX_PINS = 256;

    private final CommitDraft draft;
    private final Table table;

    ClusterChanges(CommitDraft draft, Table table) {
        this.draft = draft;
        this.table = table;
    }

    OperatorAnswer apply(OperatorRequest request) {
        if (request instanceof OperatorRequest.Abort abort) {
            return abort(known(abort.split()), abort.who());
        } else if (request instanceof OperatorRequest.SetPace pace) {
            checkPace(pace.topicsPerSecond());
            Split split = beforeCutover(known(pace.split()), "change its pace");
            Split paced = SplitEdits.withTerms(
                    split, pace.topicsPerSecond(), split.terms().held());
            return change(split, paced, "is paced at " + pace.topicsPerSecond() + " topics a second");
        } else if (request instanceof OperatorRequest.Hold hold) {
            return hold(known(hold.split()), hold.held());
        } else if (request instanceof OperatorRequest.Pin pin) {
            return pin(pin);
        }
        return request instanceof OperatorRequest.SetPolicy set
                ? setPolicy(set.policy())
                : drain((OperatorRequest.Drain) request);
    }

    static void checkPace(int topicsPerSecond) {
        if (topicsPerSecond < 0) {
            throw RefusedException.invalid("a pace is a number of topics a second, or 0 for no limit");
        }
    }

    private OperatorAnswer abort(Split split, String who) {
        if (split.phase() == Phase.ABORTED) {
            return new OperatorAnswer.OfSplit(split, List.of());
        }
        beforeCutover(split, "abort it; once it is done, a merge or a move undoes it");
        return change(
                split, SplitEdits.ended(split, Phase.ABORTED, draft.wallMillis(), "aborted by " + who), "is ABORTED");
    }

    private OperatorAnswer hold(Split split, boolean held) {
        if (split.terms().held() != held) {
            beforeCutover(split, held ? "hold it" : "release it");
        }
        return change(
                split,
                SplitEdits.withTerms(split, split.terms().topicsPerSecond(), held),
                held ? "is held" : "is released");
    }

    private OperatorAnswer change(Split before, Split after, String what) {
        if (!after.equals(before)) {
            draft.put(after);
            draft.because(SplitEdits.name(after) + " " + what);
        }
        return new OperatorAnswer.OfSplit(after, List.of());
    }

    private OperatorAnswer drain(OperatorRequest.Drain request) {
        Member member = table.member(request.node());
        if (member == null) {
            throw RefusedException.unknown("there is no node " + request.node() + "; 'cleave node list' shows them");
        }
        if (member.draining() == request.draining()) {
            return new OperatorAnswer.OfMember(member);
        }
        long machinesLeft = table.members().stream()
                .filter(other -> other.live() && !other.draining() && other.id() != member.id())
                .map(other -> other.info().machine())
                .distinct()
                .count();
        if (request.draining() && machinesLeft < FEWEST_MACHINES) {
            throw RefusedException.conflict(
                    "draining node %d would leave %d machines, and every record needs %d; add a node first"
                            .formatted(member.id(), machinesLeft, FEWEST_MACHINES));
        }
        Member changed = member.withDraining(request.draining());
        draft.add(new Change.PutMember(changed));
        draft.because("node " + member.id() + (request.draining() ? " is draining" : " is no longer draining"));
        return new OperatorAnswer.OfMember(changed);
    }

    private OperatorAnswer pin(OperatorRequest.Pin request) {
        HashRange range = table.partition(request.partition())
                .orElseThrow(() -> RefusedException.unknown(
                        "there is no partition " + request.partition() + "; 'cleave partition list' shows them"))
                .range();
        if (request.pinned() && table.formatLevel() < FormatLevel.EIGHTH) {
            throw RefusedException.conflict(
                    "a pin needs format level 8; upgrade every process, and then run 'cleave format raise'");
        }
        List<HashRange> pins = new ArrayList<>(
                new HashRanges(table.policy().pins()).without(List.of(range)).toList());
        if (request.pinned()) {
            pins.add(range);
        }
        Policy policy = table.policy().withPins(new HashRanges(pins).toList());
        if (request.pinned() && policy.pins().size() > MAX_PINS) {
            throw RefusedException.conflict(MAX_PINS + " ranges are pinned already; unpin one, or turn the policy off");
        }
        if (!policy.equals(table.policy())) {
            draft.add(new Change.PutPolicy(policy));
            draft.because(
                    "partition " + request.partition() + (request.pinned() ? " is pinned" : " is no longer pinned"));
        }
        return new OperatorAnswer.OfPolicy(policy);
    }

    private OperatorAnswer setPolicy(Policy wanted) {
        Policy policy = wanted.withPins(table.policy().pins())
                .relieving(wanted.relieves() || table.formatLevel() < FormatLevel.EIGHTH);
        if (policy.mergeBelow() < 0 || policy.splitAbove() < 2L * policy.mergeBelow()) {
            throw RefusedException.invalid(
                    "the limit for merging is from 0 to half that for splitting, or the two would undo each other");
        }
        if (policy.windowMs() < SHORTEST_WINDOW_MS
                || policy.cooldownMs() < policy.windowMs()
                || policy.cooldownMs() > LONGEST_COOLDOWN_MS) {
            throw RefusedException.invalid(
                    "the window is 1 s or more, and the cooldown is from the window's length to 30 days");
        }
        if (policy.atOnce() < 1 || policy.atOnce() > MAX_AT_ONCE) {
            throw RefusedException.invalid("the policy has 1 to " + MAX_AT_ONCE + " changes open at once");
        }
        if (!policy.equals(table.policy())) {
            draft.add(new Change.PutPolicy(policy));
            draft.because(
                    policy.hasLimits()
                            ? "the policy splits above %s and merges below %s"
                                    .formatted(
                                            PolicyVerdict.rate(policy.splitAbove()),
                                            PolicyVerdict.rate(policy.mergeBelow()))
                            : policy.relievesAt(table.formatLevel())
                                    ? "the policy is on, without a limit"
                                    : "the policy is off");
        }
        return new OperatorAnswer.OfPolicy(policy);
    }

    /** @param fence is given the new retention before the change is drafted, and throws if that must wait */
    OperatorAnswer setRetention(OperatorRequest.SetRetention request, Consumer<Retention> fence) {
        Retention before = table.retention();
        Retention after = request.applyTo(before);
        if (!after.isValid()) {
            throw RefusedException.invalid(Retention.RULE);
        }
        if (after.needsConfirmingIn(table) && !request.confirmed()) {
            throw RefusedException.conflict(
                    "changing the retention from %s to %s deletes records, so it must be confirmed"
                            .formatted(before.describe(), after.describe()));
        }
        fence.accept(after);
        if (after.reclaimAfterMs() != Retention.AUTOMATIC && !table.rounds().gated()) {
            if (table.formatLevel() < FormatLevel.THIRD) {
                throw RefusedException.conflict(
                        "a time for reclaiming needs format level 3; upgrade every process, and then run 'cleave format raise'");
            }
            draft.add(new Change.GateExpiry());
        }
        if (!after.equals(before)) {
            if (!after.allowsEarlyReclaim() && table.rounds().earlyAgeMs() > 0) {
                draft.add(new Change.ReclaimEarly(0));
            }
            draft.add(new Change.PutRetention(after));
            draft.because("the retention is %s, and was %s".formatted(after.describe(), before.describe()));
        }
        return new OperatorAnswer.OfRetention(after);
    }

    private Split known(long id) {
        return table.split(id)
                .orElseThrow(
                        () -> RefusedException.unknown("there is no split " + id + "; 'cleave split list' shows them"));
    }

    private static Split beforeCutover(Split split, String wish) {
        if (split.phase() != Phase.INTENT) {
            throw RefusedException.conflict("%s is already %s, so it is too late to %s"
                    .formatted(
                            SplitEdits.name(split),
                            split.phase() == Phase.CUTOVER ? "past cutover" : split.phase(),
                            wish));
        }
        return split;
    }
}
