package io.cleave.core.coordinator;

import io.cleave.core.Clock;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Carries out the table's {@link Policy}. It asks for splits and merges just as an operator does, so they are planned,
 * checked and refused in the same way, and it keeps the reason for all that it does and doesn't do.
 */
final class Autopilot {
    private static final long LOOK_EVERY_MS = 500;
    private static final int REASONS_OF_EACH_KIND = 6;
    private static final int DEEDS_KEPT = 50;

    private final Clock clock;
    private final Attention time;
    private final Liveness liveness;
    private final Requests requests;
    private final HotPartitions hot;
    private final ColdNeighbours cold;

    /** When it last asked about each partition. One that still exists afterwards was refused or aborted. */
    private final Map<Long, Long> askedAt = new HashMap<>();

    private final Deque<Overview.Deed> deeds = new ArrayDeque<>();
    private List<String> reasons = List.of();
    private int unanswered;
    private long lookedAt;

    Autopilot(Clock clock, Attention time, Liveness liveness, Loads loads, Requests requests) {
        this.clock = clock;
        this.time = time;
        this.liveness = liveness;
        this.requests = requests;
        hot = new HotPartitions(liveness, loads);
        cold = new ColdNeighbours(time, loads);
    }

    void tick(Holdings holdings) {
        long passedMs = time.since(lookedAt);
        if (passedMs < LOOK_EVERY_MS) {
            return;
        }
        lookedAt = time.now();
        Table table = holdings.table();
        if (!table.policy().isOn()) {
            reasons = List.of();
        } else if (liveness.inGrace() || !table.evicted().isEmpty()) {
            reasons = List.of("doing nothing while nodes are failing or coming back");
        } else {
            askedAt.replaceAll((id, at) -> holdings.busyWith(id) == null ? at : time.now());
            askedAt.values().removeIf(at -> time.since(at) >= table.policy().cooldownMs());
            reasons = new ArrayList<>(act(hot.look(holdings, passedMs), holdings));
            reasons.addAll(act(cold.look(holdings, passedMs), holdings));
        }
    }

    Overview.Reasoning reasoning(Policy policy) {
        return new Overview.Reasoning(policy.isOn() ? List.copyOf(reasons) : List.of(), List.copyOf(deeds));
    }

    private List<String> act(List<Verdict> verdicts, Holdings holdings) {
        List<String> said = new ArrayList<>();
        for (Verdict verdict : verdicts) {
            String reason = act(verdict, holdings);
            if (said.size() < REASONS_OF_EACH_KIND) {
                said.add(reason);
            }
        }
        if (verdicts.size() > said.size()) {
            said.add("and " + (verdicts.size() - said.size()) + " more like these");
        }
        return said;
    }

    private String act(Verdict verdict, Holdings holdings) {
        Request.Start request = verdict.request();
        if (request == null) {
            return verdict.why();
        }
        Policy policy = holdings.table().policy();
        Long lastAsked = askedAt.get(request.partition());
        if (lastAsked != null) {
            return "%s in %d s, since the last attempt hasn't gone through"
                    .formatted(verdict.why(), (policy.cooldownMs() - time.since(lastAsked)) / 1000);
        }
        long open = holdings.openSplits().stream()
                .filter(split -> split.terms().requestedBy().equals(Policy.NAME))
                .count();
        if (open + unanswered >= policy.atOnce()) {
            return "%s next: at most %d changes are open at once".formatted(verdict.why(), policy.atOnce());
        }
        unanswered++;
        askedAt.put(request.partition(), time.now());
        requests.add(request, answer -> answered(verdict, request, answer, holdings.table()));
        return verdict.why();
    }

    private void answered(Verdict verdict, Request.Start request, Answer answer, Table table) {
        unanswered--;
        if (answer instanceof Answer.OfSplit granted) {
            cold.noteStarted(granted.split(), table);
            remember(Splits.name(granted.split()) + ": " + verdict.why());
        } else if (answer instanceof Answer.Refused refused) {
            if (refused.reason() == Answer.Reason.UNAVAILABLE) {
                askedAt.remove(request.partition());
            }
            remember("refused: " + verdict.why() + "; but " + refused.message());
        }
    }

    private void remember(String what) {
        if (deeds.size() == DEEDS_KEPT) {
            deeds.removeFirst();
        }
        deeds.addLast(new Overview.Deed(clock.wallMillis(), what));
    }
}
