package io.cleave.core.coordinator.balance;

import io.cleave.core.Clock;
import io.cleave.core.coordinator.admin.PendingRequests;
import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.request.Basis;
import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.request.PolicyVerdict;
import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.coordinator.state.Overview;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.SplitEdits;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries out the table's {@link Policy}. It asks for splits and merges just as an operator does, so they are planned,
 * checked and refused in the same way, and it keeps the reason for all that it does and doesn't do.
 */
public final class PolicyRunner {
    private static final long LOOK_EVERY_MS = 250;
    private static final int REASONS_OF_EACH_KIND = 6;
    private static final int DEEDS_KEPT = 50;

    private final Clock clock;
    private final TermClock time;
    private final FailureDetector failureDetector;
    private final PendingRequests requests;
    private final AutoSplitPlanner hot;
    private final HotNodePlanner hotNodes;
    private final AutoMergePlanner cold;
    private final @Nullable LoadShedder shedder;

    /** When it last asked about each partition. One that still exists afterwards was refused or aborted. */
    private final Map<Long, Long> askedAt = new HashMap<>();

    private final Deque<Overview.Deed> deeds = new ArrayDeque<>();
    private List<String> reasons = List.of();
    private List<String> shedding = List.of();
    private int unanswered;
    private int unansweredReliefs;
    private long lookedAt;

    public PolicyRunner(
            CoordinatorSettings settings,
            Clock clock,
            TermClock time,
            FailureDetector failureDetector,
            PartitionLoads loads,
            PendingRequests requests,
            Rebalancer rebalancer) {
        this.clock = clock;
        this.time = time;
        this.failureDetector = failureDetector;
        this.requests = requests;
        hot = new AutoSplitPlanner(failureDetector, loads);
        hotNodes = new HotNodePlanner(loads, rebalancer.overloaded);
        shedder = settings.shedsLoad() ? new LoadShedder(time, failureDetector, loads) : null;
        cold = new AutoMergePlanner(time, loads);
    }

    public void tick(TableIndex index) {
        if (shedder != null && shedder.isDue() && unansweredReliefs == 0) {
            shed(failureDetector.inGrace() || !index.table().evicted().isEmpty() ? List.of() : shedder.look(index));
        }
        long passedMs = time.since(lookedAt);
        if (passedMs < LOOK_EVERY_MS) {
            return;
        }
        lookedAt = time.now();
        Table table = index.table();
        if (!table.policy().isOn()) {
            reasons = List.of();
        } else if (failureDetector.inGrace() || !table.evicted().isEmpty()) {
            reasons = List.of("doing nothing while nodes are failing or coming back");
        } else {
            askedAt.replaceAll((id, at) -> index.busyWith(id) == null ? at : time.now());
            askedAt.values().removeIf(at -> time.since(at) >= table.policy().cooldownMs());
            reasons = new ArrayList<>(act(hot.look(index, passedMs), index));
            reasons.addAll(act(hotNodes.look(index), index));
            reasons.addAll(act(cold.look(index, passedMs), index));
        }
    }

    public Overview.Reasoning reasoning(Policy policy) {
        return new Overview.Reasoning(
                Stream.concat(shedding.stream(), policy.isOn() ? reasons.stream() : Stream.empty())
                        .toList(),
                List.copyOf(deeds));
    }

    private void shed(List<LoadShedder.Relief> reliefs) {
        shedding = reliefs.stream()
                .limit(REASONS_OF_EACH_KIND)
                .map(LoadShedder.Relief::why)
                .toList();
        for (LoadShedder.Relief relief : reliefs) {
            OperatorRequest request = relief.request();
            if (request != null) {
                unansweredReliefs++;
                requests.add(request, Basis.PRESENT, answer -> {
                    unansweredReliefs--;
                    remember(relief.why(), answer);
                });
            }
        }
    }

    private List<String> act(List<PolicyVerdict> verdicts, TableIndex index) {
        List<String> said = new ArrayList<>();
        for (PolicyVerdict verdict : verdicts) {
            String reason = act(verdict, index);
            if (said.size() < REASONS_OF_EACH_KIND) {
                said.add(reason);
            }
        }
        if (verdicts.size() > said.size()) {
            said.add("and " + (verdicts.size() - said.size()) + " more like these");
        }
        return said;
    }

    private String act(PolicyVerdict verdict, TableIndex index) {
        OperatorRequest.Start request = verdict.request();
        if (request == null) {
            return verdict.why();
        }
        Policy policy = index.table().policy();
        Long lastAsked = askedAt.get(request.partition());
        if (lastAsked != null) {
            return "%s in %d s, since the last attempt hasn't gone through"
                    .formatted(verdict.why(), (policy.cooldownMs() - time.since(lastAsked)) / 1000);
        }
        long open = index.openSplits().stream()
                .filter(split -> split.terms().requestedBy().equals(Policy.NAME))
                .count();
        if (open + unanswered >= policy.atOnce()) {
            return "%s next: at most %d changes are open at once".formatted(verdict.why(), policy.atOnce());
        }
        unanswered++;
        askedAt.put(request.partition(), time.now());
        requests.add(request, Basis.PRESENT, answer -> answered(verdict, request, answer, index.table()));
        return verdict.why();
    }

    private void answered(PolicyVerdict verdict, OperatorRequest.Start request, OperatorAnswer answer, Table table) {
        unanswered--;
        if (answer instanceof OperatorAnswer.OfSplit granted) {
            cold.noteStarted(granted.split(), table);
        } else if (answer instanceof OperatorAnswer.Refused refused
                && refused.reason() == OperatorAnswer.Reason.UNAVAILABLE) {
            askedAt.remove(request.partition());
        }
        remember(verdict.why(), answer);
    }

    private void remember(String why, OperatorAnswer answer) {
        if (answer instanceof OperatorAnswer.OfSplit granted) {
            remember(SplitEdits.name(granted.split()) + ": " + why);
        } else if (answer instanceof OperatorAnswer.Refused refused) {
            remember("refused: " + why + "; but " + refused.message());
        }
    }

    private void remember(String what) {
        if (deeds.size() == DEEDS_KEPT) {
            deeds.removeFirst();
        }
        deeds.addLast(new Overview.Deed(clock.wallMillis(), what));
    }
}
