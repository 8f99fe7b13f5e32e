package io.cleave.core.coordinator;

import io.cleave.core.Clock;
import io.cleave.core.Invariant;
import io.cleave.core.log.LogEnds;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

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
 */
public final class Coordinator {
    private static final long CALL_THE_UNHEARD_EVERY_MS = 250;

    private final Clock clock;
    private final RandomGenerator random;
    private final Attention time;
    private final Loads loads = new Loads();
    private final Liveness liveness;
    private final Earshot earshot;
    private final Membership membership;
    private final Founding founding;
    private final LogClosings closings;
    private final Wills wills;
    private final Failover failover;
    private final SplitProgress progress;
    private final Settlement settlement;
    private final SplitSteps steps;
    private final Surveys surveys;
    private final Requests requests;
    private final Rebalancer rebalancer;
    private final Departures departures;
    private final Autopilot autopilot;
    private final HeatHistory heat;
    private final Notices notices;
    private Holdings holdings;
    private long calledAt = -CALL_THE_UNHEARD_EVERY_MS;

    /**
     * @param table seeded, and naming this coordinator as its leader
     * @param thread runs a task later on the driving thread; it is how closed logs are reported
     */
    public Coordinator(
            Settings settings,
            Table table,
            Clock clock,
            RandomGenerator random,
            Network network,
            LogEnds logs,
            Executor thread) {
        this.clock = clock;
        this.random = random;
        time = new Attention(clock);
        liveness = new Liveness(settings, time, table);
        earshot = new Earshot(settings, time);
        membership = new Membership(liveness);
        founding = new Founding(settings, liveness);
        closings = new LogClosings(time, logs, thread);
        wills = new Wills(time, liveness, loads, network, logs);
        failover = new Failover(settings, liveness, loads, closings, wills);
        progress = new SplitProgress(time);
        settlement = new Settlement(settings, time, liveness, progress);
        steps = new SplitSteps(settings, liveness, loads, progress, settlement);
        surveys = new Surveys(time, network, random);
        requests = new Requests(time, liveness, loads, surveys);
        rebalancer = new Rebalancer(settings, time, liveness, loads);
        departures = new Departures(liveness, network);
        autopilot = new Autopilot(clock, time, liveness, loads, requests);
        heat = new HeatHistory(clock, time, loads);
        notices = new Notices(settings, network, table);
        holdings = new Holdings(table);
        followTable();
    }

    /** Takes Join, Heartbeat, Leaving and Surveyed, and ignores the rest. */
    public void receive(Address from, Control message) {
        Table table = holdings.table();
        if (message instanceof Control.Join join) {
            earshot.heard(join.info().machine());
            membership.asked(join, table);
            notices.remind(from, Incarnation.NONE, table);
        } else if (message instanceof Control.Heartbeat heartbeat) {
            Member member = table.member(heartbeat.from().node());
            if (member != null) {
                earshot.heard(member.info().machine());
            }
            liveness.heard(heartbeat);
            loads.heard(heartbeat, holdings);
            progress.heard(heartbeat, holdings);
            settlement.heard(heartbeat, holdings);
            notices.remind(from, heartbeat.from(), table);
        } else if (message instanceof Control.Leaving leaving) {
            departures.asked(from, leaving, table);
        } else if (message instanceof Control.Surveyed surveyed) {
            surveys.answered(surveyed);
        }
    }

    /** The process at this address has hung up, and nothing listens there. If that is wrong, no more than time is lost. */
    public void vanished(Address peer) {
        liveness.vanished(peer);
    }

    /** The reply is called exactly once, on the driving thread. */
    public void request(Request request, Consumer<Answer> reply) {
        requests.add(request, reply);
    }

    public void tick() {
        long passedMs = time.tick();
        liveness.tick();
        closings.tick();
        wills.tick(holdings);
        rebalancer.tick(holdings);
        autopilot.tick(holdings);
        heat.tick(holdings.table());
        if (!liveness.inGrace()) {
            progress.passed(passedMs);
            settlement.passed(passedMs);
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
        Draft draft = new Draft(holdings.table(), clock.wallMillis());
        List<Runnable> byUrgency = List.of(
                () -> membership.evict(draft, holdings),
                () -> membership.admit(draft, holdings.table()),
                () -> failover.bequeath(draft, holdings),
                () -> steps.step(draft, holdings),
                () -> founding.deal(draft, holdings),
                () -> settlement.settle(draft, holdings),
                () -> departures.dismiss(draft, holdings),
                () -> requests.weigh(draft, holdings),
                () -> settlement.unstick(draft, holdings),
                () -> progress.record(draft),
                () -> rebalanceUnlessAsked(draft));
        for (Runnable concern : byUrgency) {
            concern.run();
            if (!draft.isEmpty()) {
                return Optional.of(draft.toDecision(random.nextLong()));
            }
        }
        return Optional.empty();
    }

    public void landed(Decision decision) {
        Holdings before = holdings;
        Invariant.check(decision.commit().version() == before.table().version() + 1, "a decision landed out of turn");
        notices.landed(decision.commit(), before.table(), decision.after());
        holdings = new Holdings(decision.after());
        loads.landed(decision.commit(), before, holdings);
        followTable();
        decision.onLanding().forEach(Runnable::run);
    }

    /**
     * Whether it has heard too few nodes for so long that another candidate should have the lease.
     *
     * @param madeWayBefore whether this candidate's last term ended for that reason
     */
    public boolean shouldMakeWay(boolean madeWayBefore) {
        return earshot.isDeaf(madeWayBefore);
    }

    /** Ends the term, and answers the requests that are still waiting. */
    public void resign() {
        requests.resign();
    }

    public Overview overview() {
        List<String> waitingFor = new ArrayList<>(founding.waitingFor(holdings));
        waitingFor.addAll(failover.waitingFor(holdings));
        return new Overview(
                holdings.table(),
                liveness.reports(),
                loads.all(),
                waitingFor,
                autopilot.reasoning(holdings.table().policy()));
    }

    /** Oldest first, and only from this term. */
    public List<HeatHistory.Sample> heatAfter(long wallMillis) {
        return heat.after(wallMillis);
    }

    private void followTable() {
        liveness.follow(holdings.table());
        earshot.follow(holdings.table());
        membership.follow(holdings.table());
        closings.follow(holdings.table());
        progress.follow(holdings);
        settlement.follow(holdings);
    }

    /** They may still be sending their heartbeats to a predecessor. */
    private void callTheUnheard() {
        for (Member member : holdings.table().members()) {
            if (member.live() && !liveness.isHeard(member.incarnation())) {
                notices.tell(member, holdings.table());
            }
        }
    }

    private void rebalanceUnlessAsked(Draft draft) {
        if (requests.isEmpty()) {
            rebalancer.move(draft, holdings);
        }
    }
}
