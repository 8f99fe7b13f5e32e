package io.cleave.lab.report.time;

import io.cleave.core.table.Child;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.lab.check.Findings;
import io.cleave.lab.check.SplitHistory;
import io.cleave.lab.check.SplitHistory.Step;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.history.RunRecord.Happening;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** When half, 90% and the last had ended each phase of a split, and of the failover or restart after each fault. */
final class PhaseTables {
    /** Cleave may make hundreds, so the workload's own come first. */
    private static final int SPLITS_SHOWN = 4;

    private final RunRecord run;
    private final List<Findings> parts;
    private final Milestones milestones;

    PhaseTables(RunRecord run, List<Findings> parts) {
        this.run = run;
        this.parts = parts;
        milestones = new Milestones(run);
    }

    Stream<Grid> ofSplits() {
        return SplitHistory.commandedIn(run).stream()
                .sorted(Comparator.comparing(SplitHistory::isUnasked)
                        .thenComparing(split -> split.beganAt() < run.clockStart()))
                .limit(SPLITS_SHOWN)
                .map(this::ofSplit);
    }

    private Grid ofSplit(SplitHistory story) {
        long id = story.id();
        List<Step> steps = story.steps();
        Optional<Long> askedAt = run.splits().stream()
                .filter(command -> command.id() == id)
                .map(RunRecord.SplitCommand::askedAt)
                .findFirst();
        long since = askedAt.orElse(Milestones.timeOf(steps.get(0).commit()));
        Phases phases = new Phases(
                "split",
                (askedAt.isPresent() ? "Split " : "Unasked split ") + id,
                askedAt.isPresent() ? "its command" : "its intent",
                since);
        phases.add("the intent is committed", first(steps, split -> true));
        List<Child> moving = steps.get(0).split().moving();
        phases.add(
                "destinations have their topics",
                moving.stream().flatMap(child -> first(steps, split -> hasArrived(child.partition(), split))));
        steps.stream().filter(step -> isCutOver(step.split())).findFirst().ifPresent(cutover -> {
            long at = Milestones.timeOf(cutover.commit());
            phases.add("the cutover is committed", Stream.of(at));
            phases.add(
                    "children are adopted",
                    moving.stream()
                            .flatMap(child -> milestones.adoptions.stream()
                                    .filter(adoption -> adoption.range().equals(child.range()) && adoption.at() >= at)
                                    .map(Milestones.Adoption::at)
                                    .limit(1)));
            addSpread(phases, cutover.commit().ringVersion());
        });
        phases.add("it has ended", first(steps, split -> !split.phase().isOpen()));
        return phases.grid;
    }

    private static boolean isCutOver(Split split) {
        return split.phase() == Phase.CUTOVER || split.phase() == Phase.DONE;
    }

    private static boolean hasArrived(long partition, Split split) {
        return isCutOver(split)
                || split.moving().stream()
                        .anyMatch(child -> child.partition() == partition && child.copied() >= child.topics());
    }

    private static Stream<Long> first(List<Step> steps, Predicate<Split> reached) {
        return steps.stream()
                .filter(step -> reached.test(step.split()))
                .map(step -> Milestones.timeOf(step.commit()))
                .limit(1);
    }

    private void addSpread(Phases phases, long ringVersion) {
        Map<Integer, Long> nodes = new HashMap<>();
        run.nodeRings().stream()
                .filter(ring -> ring.ringVersion() >= ringVersion)
                .forEach(ring -> nodes.merge(ring.node(), ring.at(), Math::min));
        phases.add("nodes report the new ring", nodes.values().stream());
        phases.add("clients have the new ring", parts.stream().flatMap(part -> {
            Map<Integer, Long> clients = new HashMap<>();
            part.clientRings().stream()
                    .filter(ring -> ring.version() >= ringVersion && ring.at() < run.trafficEnd())
                    .forEach(ring -> clients.merge(ring.client(), ring.at(), Math::min));
            return clients.values().stream();
        }));
    }

    /** An incarnation's end belongs to the last fault that can explain it. */
    Stream<Grid> ofFaults() {
        Map<Happening, List<Incarnation>> victims = new HashMap<>();
        milestones.endedAt.forEach((incarnation, at) -> run.events().stream()
                .filter(event -> event.mayHaveEnded(incarnation.node(), at)
                        || (event.action().equals("restart_all")
                                && event.fired()
                                && wasLiveAt(incarnation, event.firedAt(), at)))
                .max(Comparator.comparingLong(Happening::firedAt))
                .ifPresent(fault -> victims.computeIfAbsent(fault, absent -> new ArrayList<>())
                        .add(incarnation)));
        return run.events().stream()
                .filter(event -> victims.containsKey(event) && !event.action().equals("rolling_restart"))
                .map(fault -> ofFault(fault, Objects.requireNonNull(victims.get(fault))));
    }

    private boolean wasLiveAt(Incarnation incarnation, long moment, long endedAt) {
        return endedAt >= moment
                && milestones.joinings.stream()
                        .anyMatch(joining -> joining.incarnation().equals(incarnation) && joining.at() < moment);
    }

    private Grid ofFault(Happening fault, Collection<Incarnation> victims) {
        Phases phases = new Phases(
                fault.action().equals("restart_all") ? "restart" : "failover",
                "%s of %s".formatted(fault.action(), fault.detail().replaceFirst("(, [a-z]+ |;).*", "")),
                "it struck",
                fault.firedAt());
        phases.add("nodes are evicted or replaced", victims.stream().map(milestones.endedAt::get));
        phases.add(
                "their logs are closed, and heirs named",
                victims.stream().map(milestones.buriedAt::get).filter(Objects::nonNull));
        phases.add(
                "their partitions are adopted",
                milestones.adoptions.stream()
                        .filter(adoption -> victims.contains(adoption.from())
                                && adoption.at() >= milestones.endedAt.getOrDefault(adoption.from(), 0L))
                        .map(Milestones.Adoption::at));
        phases.add(
                "they have joined again",
                victims.stream()
                        .flatMap(victim -> milestones.joinings.stream()
                                .filter(joining -> joining.incarnation().node() == victim.node()
                                        && joining.incarnation().logId() > victim.logId())
                                .map(Milestones.Joining::at)
                                .limit(1)));
        return phases.grid;
    }

    private static final class Phases {
        final Grid grid;
        private final long since;

        Phases(String key, String subject, String origin, long since) {
            this.since = since;
            grid = new Grid(key, subject + ", in seconds after " + origin, "phase", "half", "90%", "the last", "of");
        }

        void add(String phase, Stream<Long> endings) {
            Spread seconds = new Spread(endings.mapToDouble(at -> (double) (at - since) / LabClock.SECOND));
            if (seconds.count() > 0) {
                grid.add(phase, seconds.at(0.5), seconds.at(0.9), seconds.at(1), seconds.count());
            }
        }
    }
}
