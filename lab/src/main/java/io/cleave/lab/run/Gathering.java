package io.cleave.lab.run;

import io.cleave.lab.check.Findings;
import io.cleave.lab.cluster.GatewayProcess;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.Observations;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.history.RunRecord.Happening;
import io.cleave.lab.os.LabException;
import io.cleave.lab.report.Report;
import io.cleave.lab.run.PartResult.Outage;
import io.cleave.lab.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The results of a run's parts, put together as if one lab had seen it all. */
public final class Gathering {
    /** Outages that lie closer together than this are one fault. */
    private static final long SAME_OUTAGE = 3 * LabClock.SECOND;

    /** Parts that struck further apart than this didn't play one event together. */
    private static final long SAME_STRIKE = 2 * LabClock.SECOND;

    private final Workload workload;
    private final List<PartResult> parts;
    private final PartResult operator;

    /** Every load part is needed, or some appends would go unchecked. A part that ran only servers may be lost. */
    public Gathering(Workload workload, List<PartResult> parts) {
        this.workload = workload;
        this.parts = parts;
        operator = parts.stream()
                .filter(PartResult::operates)
                .findFirst()
                .orElseThrow(() -> new LabException("the result of the first load part is missing"));
        for (PartResult part : parts) {
            if (!part.workload().equals(PartResult.fingerprintOf(workload))
                    || part.run().clockStart() != clockStart()) {
                throw new LabException(
                        "the result of part " + part.index() + " is from another workload or another run");
            }
        }
        if (parts.size() + missing().size() != operator.parts()) {
            throw new LabException("a part's result was given twice");
        }
        if (findings().size() != operator.loadParts()) {
            throw new LabException("the result of a load part is missing; there is none from parts " + missing());
        }
    }

    public long clockStart() {
        return operator.run().clockStart();
    }

    /** Their servers' CPU and memory are not in the report. */
    public List<Integer> missing() {
        Set<Integer> present = parts.stream().map(PartResult::index).collect(Collectors.toSet());
        return IntStream.range(0, operator.parts())
                .filter(index -> !present.contains(index))
                .boxed()
                .toList();
    }

    private List<Findings> findings() {
        return parts.stream()
                .sorted(Comparator.comparingInt(PartResult::index))
                .flatMap(part -> part.findings().stream())
                .toList();
    }

    /** @param fromOutside faults that no part knew of. With none, the parts' own restarts stand for them. */
    public Report report(List<Happening> fromOutside, Duration skew) {
        RunRecord seen = operator.run();
        Stream<Happening> played = IntStream.range(0, workload.events().size()).mapToObj(this::happening);
        List<Happening> events = Stream.concat(played, (fromOutside.isEmpty() ? restarts() : fromOutside).stream())
                .sorted(Comparator.comparingLong(event -> event.fired() ? event.firedAt() : Long.MAX_VALUE))
                .toList();
        RunRecord run = new RunRecord(
                seen.clockStart(),
                seen.trafficEnd(),
                events,
                seen.splits(),
                seen.commits(),
                seen.commitsAtEnd(),
                seen.nodeRings(),
                parts.stream().flatMap(part -> part.run().processes().stream()).toList(),
                FirstCopies.repeated(parts.stream()
                        .flatMap(part -> part.firstCopies().stream())
                        .toList()),
                parts.stream()
                        .mapToLong(part -> part.run().staleWritesRejected())
                        .sum(),
                parts.stream().map(part -> part.run().observations()).reduce(Observations.NONE, Observations::plus));
        return Report.of(workload, run, findings(), skew);
    }

    /** A fault is judged by the parts that ran its victims. */
    private Happening happening(int event) {
        Happening operators = operator.run().events().get(event);
        if (!operators.fault()) {
            return operators;
        }
        List<PartResult> struck =
                parts.stream().filter(part -> namesOwnProcess(part, event)).toList();
        return together((struck.isEmpty() ? parts : struck)
                .stream().map(part -> part.run().events().get(event)).toList());
    }

    /** One fault from several parts' accounts of it, which must all have struck the same victims at about one time. */
    static Happening together(List<Happening> accounts) {
        Happening first = accounts.stream()
                .min(Comparator.comparingLong(Happening::firedAt))
                .orElseThrow();
        if (!first.fired()) {
            return first;
        }
        for (Happening other : accounts) {
            boolean sameVictims =
                    EventState.withoutMargin(other.detail()).equals(EventState.withoutMargin(first.detail()));
            if (!sameVictims) {
                String why = "the parts disagreed: %s, and %.1f s later %s"
                        .formatted(first.detail(), (other.firedAt() - first.firedAt()) / 1e6, other.detail());
                return new Happening(first.action(), why, true, RunRecord.NEVER, RunRecord.NEVER);
            }
        }
        long ended = accounts.stream().mapToLong(Happening::endedAt).max().orElseThrow();
        long late = accounts.stream().mapToLong(Happening::firedAt).max().orElseThrow() - first.firedAt();
        Happening fault = new Happening(first.action(), first.detail(), true, first.firedAt(), ended);
        return late > SAME_STRIKE ? fault.withOnePartLate(late) : fault;
    }

    private static boolean namesOwnProcess(PartResult part, int event) {
        List<String> words = List.of(part.run().events().get(event).detail().split("[ ,;]+"));
        return part.run().processes().stream().anyMatch(process -> words.contains(process.name()));
    }

    private List<Happening> restarts() {
        List<Outage> outages = parts.stream()
                .flatMap(part -> part.outages().stream())
                .sorted(Comparator.comparingLong(Outage::from))
                .toList();
        long serverParts = parts.stream()
                .filter(part -> part.run().processes().stream()
                        .anyMatch(use -> use.isServer() && !use.name().startsWith(GatewayProcess.PREFIX)))
                .count();
        List<Happening> restarts = new ArrayList<>();
        int next = 0;
        while (next < outages.size()) {
            int first = next;
            long until = outages.get(first).until();
            for (; next < outages.size() && outages.get(next).from() < until + SAME_OUTAGE; next++) {
                until = Math.max(until, outages.get(next).until());
            }
            String detail = "%d of %d machines, from outside".formatted(next - first, operator.parts());
            restarts.add(new Happening(
                    next - first >= serverParts ? "restart_all" : "restart",
                    detail,
                    true,
                    outages.get(first).from(),
                    until));
        }
        return restarts;
    }
}
