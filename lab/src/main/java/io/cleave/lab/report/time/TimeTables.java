package io.cleave.lab.report.time;

import io.cleave.lab.check.Findings;
import io.cleave.lab.history.Observations;
import io.cleave.lab.history.RunRecord;
import java.util.ArrayList;
import java.util.List;

/** Says where a run's time went. */
public final class TimeTables {
    private TimeTables() {}

    /** Without those that would be empty. The window is the seconds from {@code first} to just before {@code end}. */
    public static List<Grid> of(RunRecord run, List<Findings> parts, int first, int end) {
        Observations seen = run.observations();
        PhaseTables phases = new PhaseTables(run, parts);
        List<Grid> grids =
                new ArrayList<>(List.of(StageTable.of(parts, seen.waits()), HostTables.ofLimits(seen.hosts())));
        phases.ofSplits().forEach(grids::add);
        phases.ofFaults().forEach(grids::add);
        grids.add(HostTables.ofCores(seen.hosts()));
        grids.add(HostTables.ofWithheld(seen.hosts()));
        grids.add(CulpritTables.ofSlowest(run, parts));
        grids.add(SlowLoadTable.of(run, parts, first, end));
        grids.add(CulpritTables.ofBlamed(run));
        return grids.stream().filter(grid -> !grid.rows().isEmpty()).toList();
    }
}
