package io.cleave.lab.run;

import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import io.cleave.lab.agent.Gates;
import io.cleave.lab.fault.Fault;
import io.cleave.lab.fault.RoleAssignment;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.history.RunRecord.Happening;
import io.cleave.lab.os.Threads;
import io.cleave.lab.workload.Action;
import io.cleave.lab.workload.Event;
import io.cleave.lab.workload.Trigger;
import io.cleave.lab.workload.Workload;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Plays a workload's events: waits for each trigger in turn, strikes, and leaves the rest to the background. */
final class EventRunner implements AutoCloseable {
    private static final long LOOK_AGAIN = 100 * LabClock.MILLISECOND;
    /**
     * How long faults and splits may go on after the traffic, before the first are ended and the second count as open.
     */
    private static final long OVERTIME = 60 * LabClock.SECOND;

    private interface Task {
        void run() throws InterruptedException;
    }

    private final RunningCluster stage;
    private final Operator operator;
    private final HotTargets hotTargets;
    private final ProgressLog progress;
    private final PartRole duty;
    private final List<Event> events;
    private final List<EventState> cues;
    private final long seed;
    private final long clockStart;
    private final long trafficEnd;
    private final ExecutorService background = Executors.newCachedThreadPool(Threads.named("event"));

    EventRunner(
            Workload workload,
            RunningCluster stage,
            Operator operator,
            ProgressLog progress,
            long clockStart,
            PartRole duty) {
        this.duty = duty;
        this.stage = stage;
        this.operator = operator;
        hotTargets = new HotTargets(stage.history().session(), operator::heat, duty);
        this.progress = progress;
        this.events = workload.events();
        this.cues = events.stream().map(EventState::new).toList();
        this.seed = workload.seed();
        this.clockStart = clockStart;
        this.trafficEnd = clockStart + LabClock.micros(workload.traffic().duration());
    }

    /** Takes over from a part that died: what it had fired stays fired, and its splits are followed again. */
    void resume(List<Happening> earlier) {
        for (int i = 0; i < earlier.size() && earlier.get(i).fired(); i++) {
            EventState state = cues.get(i);
            state.restore(earlier.get(i));
            if (state.event().action() instanceof Action.Split) {
                Operator.Order order = operator.draft(keyOf(state), state.firedAt());
                if (duty.operates()) {
                    inBackground(state, () -> operator.awaitEnd(order, trafficEnd + OVERTIME));
                }
            } else if (state.event().action() instanceof Action.AddNode) {
                stage.cluster().addNode();
            }
        }
    }

    /** Returns when the last event has fired, or when one no longer can. */
    void play() throws InterruptedException {
        try (Gates gates = new Gates(stage.cluster().folder())) {
            play(gates);
            LabClock.sleepUntil(LabClock.now() + duty.grace());
        }
    }

    private void play(Gates gates) throws InterruptedException {
        long previous = clockStart;
        for (int i = 0; i < cues.size(); i++) {
            EventState state = cues.get(i);
            long dueAt = Triggers.dueAt(state.event().trigger(), clockStart, previous) - duty.lagOf(state.event());
            stage.history().setUrgent(state.event().trigger() instanceof Trigger.AtPhase);
            boolean fired = state.firedAt() != RunRecord.NEVER || play(state, seed * 1000 + i, dueAt, gates);
            stage.history().setUrgent(false);
            if (!fired) {
                return;
            }
            previous = state.firedAt();
        }
    }

    /** Waits until every fault is over and every split has ended, or the overtime is used up. */
    void finish() throws InterruptedException {
        background.shutdown();
        long left = trafficEnd + 2 * OVERTIME - LabClock.now();
        background.awaitTermination(Math.max(OVERTIME, left), TimeUnit.MICROSECONDS);
    }

    /** Gives the changes that Cleave has begun by itself as long to end as the workload's own get. */
    void awaitUnasked() throws InterruptedException {
        List<Long> open = stage.history().view().table().openSplits().stream()
                .filter(split -> split.terms().requestedBy().equals(Policy.NAME))
                .map(Split::id)
                .toList();
        stage.history()
                .await(
                        view -> view.table().openSplits().stream().noneMatch(split -> open.contains(split.id())),
                        trafficEnd + OVERTIME);
    }

    List<Happening> happenings() {
        return cues.stream()
                .map(state -> state.happening(stage.history().commits()))
                .toList();
    }

    private boolean play(EventState state, long draw, long dueAt, Gates gates) throws InterruptedException {
        Action action = state.event().action();
        // A phase may last only milliseconds, so the fault is aimed beforehand, and again only if the cast changes.
        boolean aimAhead = state.event().trigger() instanceof Trigger.AtPhase;
        Optional<Fault> fault = Optional.empty();
        RoleAssignment aimedAt = null;
        RoleAssignment.Hot hot = RoleAssignment.Hot.NONE;
        long hotFoundAt = 0;
        while (true) {
            long now = LabClock.now();
            TableHistory.View view = stage.history().view();
            Optional<Operator.Order> order = operator.newest();
            Optional<Split> newest = order.flatMap(asked -> asked.in(view));
            gates.shutOnly(gatesAt(now, state, order));
            Triggers.Verdict verdict = duty.verdictOn(state.event(), newest, now >= dueAt);
            boolean fire = verdict == Triggers.Verdict.FIRE;
            // Finding the hot targets takes too long for a phase, which strikes those of the second before it. Looking
            // at
            // every commit would make the lab late for the cutover, which closely follows the last one of progress.
            if (fault.isEmpty() ? fire || aimAhead : !fire && now - hotFoundAt > LabClock.SECOND) {
                hot = hotTargets.find(action, view.table(), keyOf(state), draw);
                hotFoundAt = now;
            }
            RoleAssignment assignment = RoleAssignment.of(view.table(), newest, hot);
            boolean aimed = fire && fault.isPresent() && assignment.equals(aimedAt);
            if (action.isFault() && (fire || aimAhead) && !aimed) {
                fault = stage.faults().aim(action, assignment, draw);
                aimedAt = assignment;
            }
            if (fire && fault.isPresent()) {
                LabClock.sleepUntil(now + duty.lagOf(state.event()));
                strike(state, fault.get(), newest);
                return true;
            }
            boolean awaitsIntent = action instanceof Action.Abort && order.isPresent() && newest.isEmpty();
            if (fire && !action.isFault() && !awaitsIntent) {
                operate(state, newest, draw);
                return true;
            }
            if (verdict == Triggers.Verdict.TOO_LATE || now > trafficEnd) {
                giveUp(state, fire, newest);
                return false;
            }
            stage.history().await(next -> next != view, Math.min(now + LOOK_AGAIN, fire ? Long.MAX_VALUE : dueAt));
        }
    }

    /** Those that this event and the later ones need, and that other parts may still need for the ones just played. */
    private Set<Gates.Gate> gatesAt(long now, EventState next, Optional<Operator.Order> newest) {
        Set<Gates.Gate> gates = new HashSet<>();
        int from = cues.indexOf(next);
        do {
            gates.addAll(MidSplit.gatesFor(events, from, newest.map(Operator.Order::key), i -> keyOf(cues.get(i))));
        } while (--from >= 0 && now < cues.get(from).firedAt() + duty.grace());
        return gates;
    }

    private void strike(EventState state, Fault fault, Optional<Split> newest) {
        fault.strike().run();
        long landed = LabClock.now();
        state.fired(landed, newest.map(Split::id).orElse(-1L));
        tell(state, fault.detail());
        inBackground(state, () -> {
            long since = landed;
            for (Fault.Repair repair : fault.repairs()) {
                LabClock.sleepUntil(Math.min(since + LabClock.micros(repair.after()), trafficEnd + OVERTIME));
                repair.step().run();
                since = LabClock.now();
            }
            if (!fault.repairs().isEmpty()) {
                state.ended();
                say(state.event().action().word() + " is over: " + fault.detail());
            }
        });
    }

    private void operate(EventState state, Optional<Split> newest, long draw) {
        state.fired(LabClock.now(), -1);
        if (state.event().action() instanceof Action.AddNode) {
            tell(state, stage.cluster().addNode().name());
        } else if (state.event().action() instanceof Action.Split split) {
            Operator.Order order = operator.draft(keyOf(state), state.firedAt());
            boolean held = MidSplit.mustBeHeld(events, cues.indexOf(state));
            if (duty.operates()) {
                inBackground(state, () -> {
                    tell(state, operator.send(order, split, held, draw, trafficEnd));
                    operator.awaitEnd(order, trafficEnd + OVERTIME);
                    order.in(stage.history().view())
                            .ifPresent(last -> say("split " + last.id() + " is " + last.phase()));
                });
            }
        } else if (duty.operates()) {
            inBackground(
                    state,
                    () -> tell(
                            state,
                            newest.map(split -> operator.abort(split.id())).orElse("there is no split")));
        }
    }

    /** The same in every part of a run, so that each can find the split in the table. */
    private String keyOf(EventState state) {
        return SplitSubject.KEY_PREFIX + "%d-event-%d".formatted(clockStart, cues.indexOf(state));
    }

    private void giveUp(EventState state, boolean triggered, Optional<Split> newest) {
        String split = newest.map(last ->
                        "split %d was %s, with %.0f%% copied".formatted(last.id(), last.phase(), 100 * last.progress()))
                .orElse("there was no split");
        fail(state, triggered ? "nobody was there to strike" : "its trigger never held: " + split);
    }

    private void inBackground(EventState state, Task task) {
        background.execute(() -> {
            try {
                task.run();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            } catch (RuntimeException e) {
                fail(state, "it couldn't be carried out: " + e.getMessage());
            }
        });
    }

    private void tell(EventState state, String detail) {
        state.describe(detail);
        say(state.event().action().word() + ": " + detail);
    }

    private void fail(EventState state, String why) {
        state.failed(why);
        say(state.event().action().word() + " never fired: " + why);
    }

    private void say(String what) {
        progress.say("%6.2f s  %s".formatted((LabClock.now() - clockStart) / 1e6, what));
    }

    @Override
    public void close() {
        background.shutdownNow();
    }
}
