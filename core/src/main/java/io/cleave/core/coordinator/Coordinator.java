package io.cleave.core.coordinator;

import io.cleave.core.Clock;
import io.cleave.core.Invariant;
import io.cleave.core.coordinator.admin.FormatUpgrade;
import io.cleave.core.coordinator.admin.LostRevocations;
import io.cleave.core.coordinator.admin.PendingRequests;
import io.cleave.core.coordinator.admin.UnnotedCarriers;
import io.cleave.core.coordinator.balance.DiskEvener;
import io.cleave.core.coordinator.balance.PolicyRunner;
import io.cleave.core.coordinator.balance.Rebalancer;
import io.cleave.core.coordinator.expiry.RoundRunner;
import io.cleave.core.coordinator.failover.Failover;
import io.cleave.core.coordinator.failover.FollowerPlanner;
import io.cleave.core.coordinator.failover.HeirPlanner;
import io.cleave.core.coordinator.failover.LogClosings;
import io.cleave.core.coordinator.failover.OverfullHeirs;
import io.cleave.core.coordinator.failover.SizeNotes;
import io.cleave.core.coordinator.membership.AvoidedNodes;
import io.cleave.core.coordinator.membership.CommitBatching;
import io.cleave.core.coordinator.membership.DeadlinePause;
import io.cleave.core.coordinator.membership.DiskAdmission;
import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.membership.GracefulShutdowns;
import io.cleave.core.coordinator.membership.HotNodeDetector;
import io.cleave.core.coordinator.membership.InitialAssignment;
import io.cleave.core.coordinator.membership.IsolationDetector;
import io.cleave.core.coordinator.membership.Membership;
import io.cleave.core.coordinator.membership.SurgeDetector;
import io.cleave.core.coordinator.membership.UnrecordedZones;
import io.cleave.core.coordinator.request.Basis;
import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.split.AdoptionTracker;
import io.cleave.core.coordinator.split.LoadSurveys;
import io.cleave.core.coordinator.split.SplitProgress;
import io.cleave.core.coordinator.split.SplitSteps;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.coordinator.state.Decision;
import io.cleave.core.coordinator.state.HeatHistory;
import io.cleave.core.coordinator.state.Overview;
import io.cleave.core.coordinator.state.Pacing;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.log.LogEnds;
import io.cleave.core.metrics.LatencyHistory;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The lease holder's decisions, for one term. One thread drives it:
 *
 * <pre>
 * while the lease is held:
 *     hand over every input that has arrived (receive, request, the executor's tasks), waiting 20 ms at most
 *     tick()
 *     if decide() gives a decision: write its commit, publish the table, and call landed(decision)
 * resign()
 * </pre>
 *
 * <p>Nothing comes of a decision until it lands, so a write that certainly didn't needs no call: just decide again.
 * Inputs may arrive while a write is under way, but {@link #decide} must wait until its fate is known.
 *
 * <p>A turn costs what has changed. Whatever visits every node or partition is spaced out by a {@link Pacing}.
 */
public final class Coordinator {
    private static final long CALL_THE_UNHEARD_EVERY_MS = 250;
    private static final long LONGEST_ADMISSION_GAP_MS = 1500;

    /** Nodes that were admitted together are ready together, so a shorter gap makes few more commits. */
    private static final long LONGEST_INHERITANCE_GAP_MS = 500;

    private final Clock clock;
    private final RandomGenerator random;
    private final TermClock time;
    private final PartitionLoads loads;
    private final SurgeDetector surge;
    private final FailureDetector failureDetector;
    private final DeadlinePause deadlinePause;
    private final HotNodeDetector hotNodes;
    private final IsolationDetector isolationDetector;
    private final Membership membership;
    private final UnrecordedZones zones;
    private final UnnotedCarriers carriers;
    private final DiskEvener disks;
    private final InitialAssignment initialAssignment;
    private final LogClosings closings;
    private final HeirPlanner heirPlanner;
    private final FollowerPlanner followers;
    private final Failover failover;
    private final SizeNotes sizes;
    private final OverfullHeirs overfull;
    private final SplitProgress progress;
    private final AdoptionTracker adoptions;
    private final SplitSteps steps;
    private final LoadSurveys surveys;
    private final FormatUpgrade formats;
    private final LostRevocations revocations = new LostRevocations();
    private final PendingRequests requests;
    private final Rebalancer rebalancer;
    private final GracefulShutdowns shutdowns;
    private final PolicyRunner policyRunner;
    private final RoundRunner rounds;
    private final HeatHistory heat;
    private final LatencyHistory latencies;
    private final AvoidedNodes avoided;
    private final CommitNotifier notifier;
    private final CommitBatching admissions;
    private final CommitBatching inheritances;
    private final TableIndex index;
    private final Pacing nodeChecks;
    private final Pacing joinChecks;

    /** Whether the nodes have been checked since the last turn that found nothing to do about them. */
    private boolean nodesChecked = true;

    private @Nullable Overview overview;
    private long overviewExpiresAtNanos;
    private long calledAt = -CALL_THE_UNHEARD_EVERY_MS;

    /**
     * @param table seeded, and naming this coordinator as its leader
     * @param thread runs a task later on the driving thread; it is how closed logs are reported
     */
    public Coordinator(
            CoordinatorSettings settings,
            Table table,
            Clock clock,
            RandomGenerator random,
            Network network,
            LogEnds logs,
            Executor thread) {
        this.clock = clock;
        this.random = random;
        time = new TermClock(clock);
        loads = new PartitionLoads(time);
        surge = new SurgeDetector(settings, time);
        failureDetector = new FailureDetector(settings, time, surge, table);
        deadlinePause = new DeadlinePause(settings, time, failureDetector);
        hotNodes = new HotNodeDetector(settings, time, failureDetector, loads, surge, logs, thread);
        isolationDetector = new IsolationDetector(settings, time);
        membership = new Membership(
                time,
                failureDetector,
                new DiskAdmission(time, settings.grace(), failureDetector, logs, thread),
                network);
        zones = new UnrecordedZones(time);
        carriers = new UnnotedCarriers(time);
        disks = new DiskEvener(time, failureDetector, network);
        initialAssignment = new InitialAssignment(settings, failureDetector);
        closings = new LogClosings(time, logs, thread);
        heirPlanner = new HeirPlanner(time, failureDetector, hotNodes, loads, network, logs);
        followers = new FollowerPlanner(settings, time, failureDetector, loads, network);
        failover = new Failover(settings, time, failureDetector, loads, closings, heirPlanner);
        sizes = new SizeNotes(time, failureDetector, loads);
        overfull = new OverfullHeirs(time, failureDetector, loads);
        progress = new SplitProgress(time);
        adoptions = new AdoptionTracker(settings, time, failureDetector, progress);
        steps = new SplitSteps(settings, time, failureDetector, loads, progress, adoptions);
        surveys = new LoadSurveys(time, network, random);
        formats = new FormatUpgrade(time, FormatLevel.newest());
        requests = new PendingRequests(time, failureDetector, loads, surveys, formats, membership, network);
        rebalancer = new Rebalancer(settings, time, failureDetector, loads);
        shutdowns = new GracefulShutdowns(failureDetector, network);
        policyRunner = new PolicyRunner(settings, clock, time, failureDetector, loads, requests, rebalancer);
        rounds = new RoundRunner(time, failureDetector, loads, logs, thread);
        heat = new HeatHistory(clock, time, loads);
        latencies = new LatencyHistory(clock);
        avoided = new AvoidedNodes(time, failureDetector, loads);
        notifier =
                new CommitNotifier(hotNodes::shortestTimeoutMs, rebalancer::meanAppends, avoided::by, network, table);
        admissions = new CommitBatching(time, failureDetector, LONGEST_ADMISSION_GAP_MS);
        inheritances = new CommitBatching(time, failureDetector, LONGEST_INHERITANCE_GAP_MS);
        nodeChecks = new Pacing(time);
        joinChecks = new Pacing(time);
        index = new TableIndex(table);
        followTable(new TableIndex.Edits(List.of(), List.copyOf(index.unsettled())));
    }

    /** Ignores the messages that aren't meant for a lease holder. */
    public void receive(Address from, Control message) {
        Table table = index.table();
        if (message instanceof Control.JoinAfterOlderBuilds after) {
            receive(from, after.join());
        } else if (message instanceof Control.Join join) {
            if (join.info().newestFormatLevel() < table.formatLevel()) {
                return; // Left without an answer, it reads the store, where it finds why it must stop.
            }
            isolationDetector.heard(join.info());
            hotNodes.askedToJoin(join);
            membership.asked(join, table);
            notifier.remind(from, Incarnation.NONE, table);
        } else if (message instanceof Control.Heartbeat heartbeat) {
            Member member = table.member(heartbeat.from().node());
            if (member != null) {
                isolationDetector.heard(member.info());
                hotNodes.heard(heartbeat.from(), member.info().machine());
            }
            failureDetector.heard(heartbeat);
            loads.heard(heartbeat, index);
            latencies.heard(heartbeat.from().node(), heartbeat.latencies());
            progress.heard(heartbeat, index);
            adoptions.heard(heartbeat, index);
            overfull.heard(heartbeat, index);
            notifier.heard(heartbeat);
            notifier.remind(from, heartbeat.from(), table);
        } else if (message instanceof Control.Leaving leaving) {
            shutdowns.asked(from, leaving, table);
        } else if (message instanceof Control.InZone placed) {
            zones.heard(placed);
        } else if (message instanceof Control.CarrierNews news) {
            carriers.heard(news);
        } else if (message instanceof Control.NothingToShed report) {
            disks.heard(report);
        } else if (message instanceof Control.Surveyed surveyed) {
            surveys.answered(surveyed);
        } else if (message instanceof Control.Standby standby) {
            formats.heard(from, standby);
        } else if (message instanceof Control.Revoked revoked) {
            revocations.heard(revoked);
        } else if (message instanceof Control.RetentionPledge pledge) {
            requests.heard(pledge);
        } else if (message instanceof Control.Swept swept) {
            rounds.heard(swept, table);
        } else if (message instanceof Control.Symptoms symptoms) {
            failureDetector.heard(from, symptoms);
        }
    }

    /** The process at this address has hung up, and nothing listens there. If that is wrong, no more than time is lost. */
    public void vanished(Address peer) {
        failureDetector.vanished(peer);
    }

    /** The listener is told, on the driving thread, of each node that was heard again after its heirs had been warned. */
    public void onFalseSuspicion(Consumer<Incarnation> listener) {
        heirPlanner.onFalseSuspicion(listener);
    }

    /** What an order that is given now is based on. */
    public Basis basis() {
        return Basis.of(index.table().version());
    }

    /** The same, for accepting the loss of a node's earlier disks. It throws if the node isn't running. */
    public Basis basisOfLoss(int node) {
        return basis().withDisk(membership.presentDisk(node, index.table()));
    }

    /** The reply is called exactly once, on the driving thread. */
    public void request(OperatorRequest request, Basis basis, Consumer<OperatorAnswer> reply) {
        requests.add(request, basis, reply);
    }

    public void tick() {
        long passedMs = time.tick();
        surge.tick(loads);
        if (nodeChecks.isDue()) {
            nodeChecks.visited(index.table().members().size());
            nodesChecked = true;
            failureDetector.tick();
            failureDetector.emptiedMachines.tick(index, loads);
            hotNodes.tick(index);
            heirPlanner.tick(index);
            rebalancer.tick(index);
        }
        failureDetector.slowNodes.tick(index.table());
        avoided.tick(index);
        closings.tick();
        disks.tick(index.table());
        formats.tick();
        followers.tick(index);
        policyRunner.tick(index);
        heat.tick(index.table());
        latencies.tick();
        progress.passed(passedMs, deadlinePause.tick(index.table()));
        if (!failureDetector.inGrace()) {
            adoptions.passed(passedMs);
        }
        if (time.since(calledAt) >= CALL_THE_UNHEARD_EVERY_MS) {
            calledAt = time.now();
            callTheUnheard();
        }
    }

    /**
     * The most urgent write, if any is needed. A write serves one concern, so its changes can't contradict each other.
     * Requests that need no write are answered on the way.
     */
    public Optional<Decision> decide() {
        CommitDraft draft = new CommitDraft(index, clock.wallMillis());
        List<Runnable> byUrgency = List.of(
                ifNodesChecked(() -> membership.evict(overdue(), draft, index)),
                () -> admissions.ifDue(
                        draft, index, membership.applicants() >= failureDetector.unfit(), () -> admit(draft)),
                () -> inheritances.ifDue(
                        draft,
                        index,
                        failureDetector.unfit() == 0 && closings.areAllClosed(),
                        () -> failover.bequeath(draft, index)),
                () -> steps.step(draft, index),
                ifNodesChecked(() -> initialAssignment.deal(draft, index)),
                () -> adoptions.settle(draft, index),
                ifNodesChecked(() -> shutdowns.dismiss(draft, index)),
                () -> revocations.revoke(draft, index.table()),
                () -> zones.record(draft, index),
                () -> requests.weigh(draft, index),
                () -> policyRunner.passOn(draft, index),
                () -> overfull.relieve(draft, index),
                () -> adoptions.unstick(draft, index),
                unlessPolling(() -> progress.record(draft)),
                unlessPolling(() -> sizes.record(draft, index)),
                unlessPolling(() -> carriers.record(draft, index.table())),
                unlessPolling(() -> rounds.step(draft, index.table())),
                ifNodesChecked(() -> rebalanceUnlessAsked(draft)));
        for (Runnable concern : byUrgency) {
            concern.run();
            if (!draft.isEmpty()) {
                return Optional.of(draft.toDecision(random.nextLong()));
            }
        }
        nodesChecked = false;
        return Optional.empty();
    }

    public void landed(Decision decision) {
        Table before = index.table();
        Invariant.check(decision.commit().version() == before.version() + 1, "a decision landed out of turn");
        TableIndex.Edits edits = index.editsOf(decision);
        loads.landed(edits, index);
        index.advance(decision.after(), edits);
        notifier.landed(decision, before, index);
        rebalancer.landed(decision.commit(), index);
        followTable(edits);
        decision.onLanding().forEach(Runnable::run);
    }

    /**
     * Whether it has heard too few nodes for so long that another candidate should have the lease.
     *
     * @param madeWayBefore whether this candidate's last term ended for that reason
     */
    public boolean shouldMakeWay(boolean madeWayBefore) {
        return isolationDetector.isDeaf(madeWayBefore);
    }

    /** Ends the term, and answers the requests that are still waiting. */
    public void resign() {
        requests.resign();
    }

    /**
     * Always of the newest table. All who ask share one copy of the rest, which is up to a third of a second old at 1,000 nodes.
     * Any thread may read it.
     */
    public Overview overview() {
        Table table = index.table();
        if (overview == null || overview.table() != table || clock.nanos() - overviewExpiresAtNanos >= 0) {
            overview = copyState();
            long restMs = Pacing.restMsAfter(
                    table.members().size() + table.partitions().size());
            overviewExpiresAtNanos = clock.nanos() + TimeUnit.MILLISECONDS.toNanos(restMs);
        }
        return overview;
    }

    private Overview copyState() {
        List<String> waitingFor = new ArrayList<>(membership.waitingFor(index.table()));
        waitingFor.addAll(initialAssignment.waitingFor(index));
        waitingFor.addAll(failover.waitingFor(index));
        waitingFor.addAll(adoptions.waitingFor());
        waitingFor.addAll(overfull.waitingFor());
        waitingFor.addAll(rebalancer.waitingFor(index));
        waitingFor.addAll(policyRunner.waitingFor());
        return new Overview(
                index.table(),
                failureDetector.reports(),
                loads.all(),
                loads.heaviest(),
                waitingFor,
                policyRunner.reasoning(),
                formats.support(index.table()),
                heirPlanner.falseSuspicions(),
                rounds.overview(index.table()),
                failureDetector.slowNodes.waits());
    }

    /** Oldest first, and only from this term. */
    public List<HeatHistory.Sample> heatAfter(long wallMillis) {
        return heat.after(wallMillis);
    }

    /** Only for the driving thread. */
    public LatencyHistory latencies() {
        return latencies;
    }

    private Map<Incarnation, String> overdue() {
        Map<Incarnation, String> overdue = new LinkedHashMap<>(hotNodes.overdue(index));
        overdue.putAll(failureDetector.overdue());
        return overdue;
    }

    private Runnable ifNodesChecked(Runnable concern) {
        return nodesChecked ? concern : () -> {};
    }

    /** Any commit makes a poll of the owners begin again. */
    private Runnable unlessPolling(Runnable concern) {
        return () -> {
            if (!requests.isPollingOwners(index.table())) {
                concern.run();
            }
        };
    }

    private void admit(CommitDraft draft) {
        if (joinChecks.isDue()) {
            joinChecks.visited(membership.applicants());
            membership.admit(draft, index.table());
        }
    }

    private void followTable(TableIndex.Edits edits) {
        failureDetector.follow(index.table());
        isolationDetector.follow(index.table());
        membership.follow(index.table());
        closings.follow(index.table());
        progress.follow(index);
        adoptions.follow(edits);
        latencies.follow(index.table());
    }

    /** They may still be sending their heartbeats to a predecessor. */
    private void callTheUnheard() {
        for (Member member : index.table().members()) {
            if (member.live() && !failureDetector.isHeard(member.incarnation())) {
                notifier.tell(member, index.table());
            }
        }
    }

    private void rebalanceUnlessAsked(CommitDraft draft) {
        if (requests.isEmpty()) {
            rebalancer.move(draft, index);
        }
    }
}
