package io.cleave.core.coordinator.balance;

import io.cleave.core.Clock;
import io.cleave.core.coordinator.admin.PendingRequests;
import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.request.Basis;
import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.request.PolicyVerdict;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.coordinator.state.Overview;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.SplitEdits;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Carries out the table's {@link Policy}. It asks for splits, moves and merges just as an operator does, so they are planned,
 * checked and refused in the same way, and it keeps the reason for all that it does and doesn't do.
 */
public final class PolicyRunner {
    private static final long LOOK_EVERY_MS = 250;
    private static final long SHED_EVERY_MS = 50;
    private static final long FULL_FOR_MS = 5000;
    private static final int REASONS_OF_EACH_KIND = 6;
    private static final int DEEDS_KEPT = 50;

    private final CoordinatorSettings settings;
    private final Clock clock;
    private final TermClock time;
    private final FailureDetector failureDetector;
    private final PendingRequests requests;
    private final AutoSplitPlanner hot;
    private final HotNodePlanner hotNodes;
    private final MemoryPlanner memory;
    private final RelayedOwners relayed;
    private final NoisyOwners noisy;
    private final AutoMergePlanner cold;
    private final LoadShedder shedder;
    private final Queue<LoadShedder.Relief> passes = new ArrayDeque<>();

    /** The partitions about which the shedder has had no answer yet. */
    private final Set<Long> awaited = new HashSet<>();

    /** When it last asked about each partition. One that still exists afterwards was refused or aborted. */
    private final Map<Long, Long> askedAt = new HashMap<>();

    private final Deque<Overview.Deed> deeds = new ArrayDeque<>();
    private List<String> reasons = List.of();
    private List<String> shedding = List.of();
    private int unanswered;
    private long shedAt;
    private long hadRoomAt;
    private long lookedAt;

    public PolicyRunner(
            CoordinatorSettings settings,
            Clock clock,
            TermClock time,
            FailureDetector failureDetector,
            PartitionLoads loads,
            PendingRequests requests,
            Rebalancer rebalancer) {
        this.settings = settings;
        this.clock = clock;
        this.time = time;
        this.failureDetector = failureDetector;
        this.requests = requests;
        hot = new AutoSplitPlanner(failureDetector, loads);
        hotNodes = new HotNodePlanner(loads, rebalancer.overloaded);
        shedder = new LoadShedder(settings.relieveAbove(), time, failureDetector, loads, rebalancer.overloaded);
        memory = new MemoryPlanner(time, failureDetector, loads);
        relayed = new RelayedOwners(settings.relayAbove(), failureDetector, loads);
        noisy = new NoisyOwners(settings.relieveAbove(), time, failureDetector, loads);
        cold = new AutoMergePlanner(settings.relieveAbove(), time, failureDetector.slowNodes, loads, memory, relayed);
    }

    public void tick(TableIndex index) {
        Table table = index.table();
        index.openSplits().forEach(cold::noteOpen);
        if (time.since(shedAt) >= SHED_EVERY_MS) {
            shedAt = time.now();
            shed(
                    settings.relievesIn(table)
                            ? shedder.look(index, partition -> isResting(partition, table))
                            : List.of());
        }
        long passedMs = time.since(lookedAt);
        if (passedMs < LOOK_EVERY_MS) {
            return;
        }
        lookedAt = time.now();
        reasons = new ArrayList<>();
        boolean hasLimits = table.policy().hasLimits();
        if (!hasLimits && !settings.relievesIn(table)) {
            if (table.policy().relieves()) {
                reasons.add(
                        settings.relieveAbove() == 0
                                ? "no owner is relieved, because relief.above is 0 on the lease holder"
                                : "no owner is relieved before format level 8; run 'cleave format raise'");
            }
        } else if (failureDetector.inGrace() || !table.evicted().isEmpty()) {
            reasons.add("only relieving owners while nodes are failing or coming back");
        } else {
            askedAt.replaceAll((id, at) -> index.busyWith(id) == null ? at : time.now());
            askedAt.values().removeIf(at -> time.since(at) >= table.policy().cooldownMs());
            if (hasLimits) {
                reasons.addAll(act(hot.look(index, passedMs), index));
                reasons.addAll(act(hotNodes.look(index), index));
            } else if (shedding.isEmpty()) {
                reasons.add("nothing to relieve: no busy owner is slow, behind or nearly full");
            }
            if (settings.relievesIn(table)) {
                reasons.addAll(act(memory.look(index), index));
                reasons.addAll(act(relayed.look(index, passedMs, partition -> isResting(partition, table)), index));
                reasons.addAll(act(noisy.look(index, partition -> isResting(partition, table)), index));
            }
            reasons.addAll(act(cold.look(index, passedMs), index));
        }
    }

    /** Hands the parent of an open split to another node, as a failover would. Its old owner lives, and is asked to seal. */
    public void passOn(CommitDraft draft, TableIndex index) {
        while (draft.isEmpty() && !passes.isEmpty()) {
            LoadShedder.Relief relief = passes.remove();
            Move pass = Objects.requireNonNull(relief.pass());
            Partition parent = pass.partition();
            Incarnation taker = pass.to().incarnation();
            Split open = index.busyWith(parent.id());
            if (parent.equals(index.partition(parent.id()))
                    && open != null
                    && open.phase() == Phase.INTENT
                    && open.parent() == parent.id()
                    && failureDetector.isHeard(parent.owner())
                    && failureDetector.isFit(taker)) {
                draft.pass(parent, taker);
                draft.put(SplitEdits.withSource(open, taker));
                draft.onBehalfOf(Policy.NAME);
                draft.because(relief.why());
                draft.onLanding(() -> remember(relief.why()));
            }
        }
    }

    public Overview.Reasoning reasoning() {
        return new Overview.Reasoning(
                Stream.concat(shedding.stream(), reasons.stream()).toList(), List.copyOf(deeds));
    }

    /** What no move can mend, in plain words, once it has lasted. */
    public List<String> waitingFor() {
        return time.since(hadRoomAt) < FULL_FOR_MS
                ? List.of()
                : List.of("appends queue, and every other node is full or slow, so no move would help; add nodes");
    }

    private void shed(List<LoadShedder.Relief> reliefs) {
        shedding = reliefs.stream()
                .limit(REASONS_OF_EACH_KIND)
                .map(LoadShedder.Relief::why)
                .toList();
        if (reliefs.stream().noneMatch(LoadShedder.Relief::lacksRoom)) {
            hadRoomAt = time.now();
        }
        passes.clear();
        for (LoadShedder.Relief relief : reliefs) {
            OperatorRequest request = relief.request();
            if (relief.pass() != null) {
                passes.add(relief);
            } else if (request != null) {
                long partition = request instanceof OperatorRequest.Start start ? start.partition() : -1;
                awaited.add(partition);
                requests.add(request, Basis.PRESENT, relief.why(), answer -> {
                    awaited.remove(partition);
                    if (answer instanceof OperatorAnswer.OfSplit granted
                            && granted.split().isPolicys()) {
                        cold.noteStarted(granted.split());
                    }
                    remember(relief.why(), answer);
                });
            }
        }
    }

    /** An operator who has aborted one of the policy's changes doesn't want it again at once. */
    private boolean isResting(Partition partition, Table table) {
        return awaited.contains(partition.id())
                || table.splits().stream()
                        .anyMatch(split -> split.parent() == partition.id()
                                && split.isPolicys()
                                && split.phase() == Phase.ABORTED
                                && clock.wallMillis() - split.timeline().endedAtMs()
                                        < table.policy().cooldownMs());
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
        long open = index.openSplits().stream().filter(Split::isPolicys).count();
        if (open + unanswered >= policy.atOnce()) {
            return "%s next: at most %d changes are open at once".formatted(verdict.why(), policy.atOnce());
        }
        unanswered++;
        askedAt.put(request.partition(), time.now());
        requests.add(request, Basis.PRESENT, verdict.why(), answer -> answered(verdict, request, answer));
        return verdict.why();
    }

    private void answered(PolicyVerdict verdict, OperatorRequest.Start request, OperatorAnswer answer) {
        unanswered--;
        if (answer instanceof OperatorAnswer.OfSplit granted) {
            cold.noteStarted(granted.split());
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
