package io.cleave.lab.report.time;

import io.cleave.core.metrics.ClusterWaits.Culprit;
import io.cleave.core.table.Change;
import io.cleave.lab.check.Findings;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.Observations.WaitsSeen;
import io.cleave.lab.history.RunRecord;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Why the last were last: whom the slowest appends went through, and whom the cluster itself blamed. */
final class CulpritTables {
    private static final int SHOWN_OF_A_KIND = 3;
    private static final int BLAMED_SHOWN = 8;

    private CulpritTables() {}

    static Grid ofSlowest(RunRecord run, List<Findings> parts) {
        Map<Integer, String> machines = new HashMap<>();
        run.commits().stream()
                .flatMap(seen -> seen.commit().changes().stream())
                .filter(Change.PutMember.class::isInstance)
                .map(change -> ((Change.PutMember) change).member())
                .forEach(member -> machines.put(member.id(), member.info().machine()));
        Grid grid = new Grid("slowest", "What the slowest 1% went through", "place", "% of them", "% of all");
        Appends all = Appends.of(parts, stratum -> true);
        addWorst(
                grid,
                all,
                each -> Stream.of(each.sample().owner(), each.sample().relay())
                        .filter(machines::containsKey)
                        .map(machines::get)
                        .distinct());
        addWorst(grid, all, each -> node(each.sample().owner(), "owner", machines));
        addWorst(grid, all, each -> node(each.sample().relay(), "relay", machines));
        if (parts.size() > 1) {
            addWorst(grid, all, each -> Stream.of("load part " + each.loadPart()));
        }
        return grid;
    }

    private static Stream<String> node(int id, String part, Map<Integer, String> machines) {
        return Stream.ofNullable(machines.get(id)).map(machine -> "%s node-%d on %s".formatted(part, id, machine));
    }

    /** By how much more of the slowest they had than of all, since a hot owner has most of both. */
    private static void addWorst(Grid grid, Appends all, Function<Appends.Weighted, Stream<String>> placesOf) {
        Map<String, Double> ofSlowest = percentages(all.slowest(), placesOf);
        Map<String, Double> ofAll = percentages(all, placesOf);
        ofSlowest.entrySet().stream()
                .sorted(Comparator.comparingDouble(place -> ofAll.getOrDefault(place.getKey(), 0.0) - place.getValue()))
                .filter(place -> place.getValue() >= 1)
                .limit(SHOWN_OF_A_KIND)
                .forEach(place -> grid.add(place.getKey(), place.getValue(), ofAll.getOrDefault(place.getKey(), 0.0)));
    }

    private static Map<String, Double> percentages(
            Appends appends, Function<Appends.Weighted, Stream<String>> placesOf) {
        double count = appends.count();
        Map<String, Double> shares = new TreeMap<>();
        for (Appends.Weighted each : appends.sorted()) {
            placesOf.apply(each).forEach(place -> shares.merge(place, 100 * each.appends() / count, Double::sum));
        }
        return shares;
    }

    static Grid ofBlamed(RunRecord run) {
        record Blame(long at, Culprit culprit) {}
        Map<String, List<Blame>> byMachineAndCause = run.observations().waits().stream()
                .flatMap((WaitsSeen seen) -> seen.culprits().stream().map(culprit -> new Blame(seen.at(), culprit)))
                .collect(Collectors.groupingBy(
                        blame -> blame.culprit().machine() + ": "
                                + blame.culprit().cause().name().toLowerCase(Locale.ROOT),
                        TreeMap::new,
                        Collectors.toList()));
        Grid grid = new Grid(
                "blamed",
                "Machines that Cleave named as slow",
                "machine",
                "seconds",
                "first at s",
                "worst ms",
                "usual ms");
        byMachineAndCause.forEach((name, blames) -> {
            Culprit worst = blames.stream()
                    .map(Blame::culprit)
                    .max(Comparator.comparingLong(Culprit::waitMicros))
                    .orElseThrow();
            grid.add(
                    name,
                    blames.size(),
                    (double) (blames.get(0).at() - run.clockStart()) / LabClock.SECOND,
                    worst.waitMicros() / 1e3,
                    worst.usualMicros() / 1e3);
        });
        grid.sortAndKeep(row -> row.values().get(0), BLAMED_SHOWN);
        return grid;
    }
}
