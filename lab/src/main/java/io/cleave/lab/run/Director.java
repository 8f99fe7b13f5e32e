package io.cleave.lab.run;

import io.cleave.core.table.Split;
import io.cleave.lab.fault.Cast;
import io.cleave.lab.fault.Fault;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.history.RunRecord.Happening;
import io.cleave.lab.os.Threads;
import io.cleave.lab.workload.Action;
import io.cleave.lab.workload.Trigger;
import io.cleave.lab.workload.Workload;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Plays a workload's events: waits for each trigger in turn, strikes, and leaves the rest to the background. */
final class Director implements AutoCloseable {
    private static final long LOOK_AGAIN = 100 * LabClock.MILLISECOND;
    /**
     * How long faults and splits may go on after the traffic, before the first are ended and the second count as open.
     */
    private static final long OVERTIME = 60 * LabClock.SECOND;

    private interface Task {
        void run() throws InterruptedException;
    }

    private final Stage stage;
    private final Operator operator;
    private final Narrator narrator;
    private final Duty duty;
    private final List<Cue> cues;
    private final long seed;
    private final long clockStart;
    private final long trafficEnd;
    private final ExecutorService background = Executors.newCachedThreadPool(Threads.named("event"));

    Director(Workload workload, Stage stage, Operator operator, Narrator narrator, long clockStart, Duty duty) {
        this.duty = duty;
        this.stage = stage;
        this.operator = operator;
        this.narrator = narrator;
        this.cues = workload.events().stream().map(Cue::new).toList();
        this.seed = workload.seed();
        this.clockStart = clockStart;
        this.trafficEnd = clockStart + LabClock.micros(workload.traffic().duration());
    }

    /** Takes over from a part that died: what it had fired stays fired, and its splits are followed again. */
    void resume(List<Happening> earlier) {
        for (int i = 0; i < earlier.size() && earlier.get(i).fired(); i++) {
            Cue cue = cues.get(i);
            cue.restore(earlier.get(i));
            if (cue.event().action() instanceof Action.Split) {
                Operator.Order order = operator.draft(keyOf(cue), cue.firedAt());
                if (duty.operates()) {
                    inBackground(cue, () -> operator.awaitEnd(order, trafficEnd + OVERTIME));
                }
            } else if (cue.event().action() instanceof Action.AddNode) {
                stage.cluster().addNode();
            }
        }
    }

    /** Returns when the last event has fired, or when one no longer can. */
    void play() throws InterruptedException {
        long previous = clockStart;
        for (int i = 0; i < cues.size(); i++) {
            Cue cue = cues.get(i);
            long dueAt = Triggers.dueAt(cue.event().trigger(), clockStart, previous) - duty.lagOf(cue.event());
            if (cue.firedAt() == RunRecord.NEVER && !play(cue, seed * 1000 + i, dueAt)) {
                return;
            }
            previous = cue.firedAt();
        }
    }

    /** Waits until every fault is over and every split has ended, or the overtime is used up. */
    void finish() throws InterruptedException {
        background.shutdown();
        long left = trafficEnd + 2 * OVERTIME - LabClock.now();
        background.awaitTermination(Math.max(OVERTIME, left), TimeUnit.MICROSECONDS);
    }

    List<Happening> happenings() {
        return cues.stream()
                .map(cue -> cue.happening(stage.history().commits()))
                .toList();
    }

    private boolean play(Cue cue, long draw, long dueAt) throws InterruptedException {
        Action action = cue.event().action();
        // A phase may last only milliseconds, so the fault is aimed beforehand, and again only if the cast changes.
        boolean aimAhead = cue.event().trigger() instanceof Trigger.AtPhase;
        Optional<Fault> fault = Optional.empty();
        Cast aimedAt = null;
        while (true) {
            long now = LabClock.now();
            TableHistory.View view = stage.history().view();
            Optional<Operator.Order> order = operator.newest();
            Optional<Split> newest = order.flatMap(asked -> asked.in(view));
            Triggers.Verdict verdict = duty.verdictOn(cue.event(), newest, now >= dueAt);
            boolean fire = verdict == Triggers.Verdict.FIRE;
            Cast cast = Cast.of(view.table(), newest);
            boolean aimed = fire && fault.isPresent() && cast.equals(aimedAt);
            if (action.isFault() && (fire || aimAhead) && !aimed) {
                fault = stage.faults().aim(action, cast, draw);
                aimedAt = cast;
            }
            if (fire && fault.isPresent()) {
                LabClock.sleepUntil(now + duty.lagOf(cue.event()));
                strike(cue, fault.get(), newest);
                return true;
            }
            boolean awaitsIntent = action instanceof Action.Abort && order.isPresent() && newest.isEmpty();
            if (fire && !action.isFault() && !awaitsIntent) {
                operate(cue, newest, draw);
                return true;
            }
            if (verdict == Triggers.Verdict.TOO_LATE || now > trafficEnd) {
                giveUp(cue, fire, newest);
                return false;
            }
            stage.history().await(next -> next != view, Math.min(now + LOOK_AGAIN, fire ? Long.MAX_VALUE : dueAt));
        }
    }

    private void strike(Cue cue, Fault fault, Optional<Split> newest) {
        fault.strike().run();
        long landed = LabClock.now();
        cue.fired(landed, newest.map(Split::id).orElse(-1L));
        tell(cue, fault.detail());
        inBackground(cue, () -> {
            long since = landed;
            for (Fault.Repair repair : fault.repairs()) {
                LabClock.sleepUntil(Math.min(since + LabClock.micros(repair.after()), trafficEnd + OVERTIME));
                repair.step().run();
                since = LabClock.now();
            }
            if (!fault.repairs().isEmpty()) {
                cue.ended();
                say(cue.event().action().word() + " is over: " + fault.detail());
            }
        });
    }

    private void operate(Cue cue, Optional<Split> newest, long draw) {
        cue.fired(LabClock.now(), -1);
        if (cue.event().action() instanceof Action.AddNode) {
            tell(cue, stage.cluster().addNode().name());
        } else if (cue.event().action() instanceof Action.Split split) {
            Operator.Order order = operator.draft(keyOf(cue), cue.firedAt());
            if (duty.operates()) {
                inBackground(cue, () -> {
                    tell(cue, operator.send(order, split, draw));
                    operator.awaitEnd(order, trafficEnd + OVERTIME);
                    order.in(stage.history().view())
                            .ifPresent(last -> say("split " + last.id() + " is " + last.phase()));
                });
            }
        } else if (duty.operates()) {
            inBackground(
                    cue,
                    () -> tell(
                            cue, newest.map(split -> operator.abort(split.id())).orElse("there is no split")));
        }
    }

    /** The same in every part of a run, so that each can find the split in the table. */
    private String keyOf(Cue cue) {
        return "lab-%d-event-%d".formatted(clockStart, cues.indexOf(cue));
    }

    private void giveUp(Cue cue, boolean triggered, Optional<Split> newest) {
        String split = newest.map(last ->
                        "split %d was %s, with %.0f%% copied".formatted(last.id(), last.phase(), 100 * last.progress()))
                .orElse("there was no split");
        fail(cue, triggered ? "nobody was there to strike" : "its trigger never held: " + split);
    }

    private void inBackground(Cue cue, Task task) {
        background.execute(() -> {
            try {
                task.run();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            } catch (RuntimeException e) {
                fail(cue, "it couldn't be carried out: " + e.getMessage());
            }
        });
    }

    private void tell(Cue cue, String detail) {
        cue.describe(detail);
        say(cue.event().action().word() + ": " + detail);
    }

    private void fail(Cue cue, String why) {
        cue.failed(why);
        say(cue.event().action().word() + " never fired: " + why);
    }

    private void say(String what) {
        narrator.say("%6.2f s  %s".formatted((LabClock.now() - clockStart) / 1e6, what));
    }

    @Override
    public void close() {
        background.shutdownNow();
    }
}
