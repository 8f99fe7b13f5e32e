package io.cleave.lab.report;

import io.cleave.lab.check.Findings;
import io.cleave.lab.history.Entry;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts the ring versions that clients and nodes route by at one moment. */
final class RingVersions {
    /** A node that hasn't been sampled for this long is down or frozen, and uses no ring. */
    private static final long NODE_SAMPLE_LASTS = 2 * LabClock.SECOND;

    private record Use(String user, long version, long from, long until) {}

    private record Step(long at, long version, int users) {}

    private RingVersions() {}

    static int mostAtOnce(RunRecord run, List<Findings> parts) {
        List<Use> uses = new ArrayList<>();
        run.nodeRings()
                .forEach(ring -> uses.add(
                        new Use("node " + ring.node(), ring.ringVersion(), ring.at(), ring.at() + NODE_SAMPLE_LASTS)));
        for (int part = 0; part < parts.size(); part++) {
            for (Entry.RingTaken ring : parts.get(part).clientRings()) {
                uses.add(new Use("client " + part + "/" + ring.client(), ring.version(), ring.at(), run.trafficEnd()));
            }
        }
        uses.sort(Comparator.comparingLong(Use::from).reversed());
        Map<String, Long> replacedAt = new HashMap<>();
        List<Step> steps = new ArrayList<>();
        for (Use use : uses) {
            long from = Math.max(use.from(), run.clockStart());
            long until = Math.min(use.until(), replacedAt.getOrDefault(use.user(), Long.MAX_VALUE));
            replacedAt.put(use.user(), use.from());
            if (use.version() > 0 && from < until) {
                steps.add(new Step(from, use.version(), 1));
                steps.add(new Step(until, use.version(), -1));
            }
        }
        steps.sort(Comparator.comparingLong(Step::at).thenComparingInt(Step::users));
        Map<Long, Integer> users = new HashMap<>();
        int most = 0;
        for (Step step : steps) {
            users.merge(step.version(), step.users(), (had, more) -> had + more == 0 ? null : had + more);
            most = Math.max(most, users.size());
        }
        return most;
    }
}
