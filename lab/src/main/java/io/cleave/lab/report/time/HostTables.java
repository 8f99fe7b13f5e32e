package io.cleave.lab.report.time;

import io.cleave.lab.history.Observations.CoreUse;
import io.cleave.lab.history.Observations.HostTime;
import io.cleave.lab.history.Observations.ThreadTime;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** What the machines did with their time, and the least that their network and disks allow. */
final class HostTables {
    private static final int KINDS_SHOWN = 10;
    private static final int STARVED_SHOWN = 5;

    private HostTables() {}

    static Grid ofCores(List<HostTime> hosts) {
        Grid grid = new Grid(
                "cores", "The machines' cores, by the nodes' threads and other processes", "use", "cores", "queued");
        if (hosts.stream().allMatch(host -> host.cores().isEmpty())) {
            return grid;
        }
        Map<String, ThreadTime> byKind = new TreeMap<>();
        hosts.forEach(host -> host.threads().forEach(kind -> byKind.merge(kind.kind(), kind, HostTables::sum)));
        List<ThreadTime> kinds = byKind.values().stream()
                .sorted(Comparator.comparingDouble(ThreadTime::running).reversed())
                .toList();
        kinds.stream().limit(KINDS_SHOWN).forEach(kind -> grid.add(kind.kind(), kind.running(), kind.queued()));
        kinds.stream()
                .skip(KINDS_SHOWN)
                .reduce(HostTables::sum)
                .ifPresent(rest -> grid.add("their other threads", rest.running(), rest.queued()));
        double own = kinds.stream().mapToDouble(ThreadTime::running).sum();
        grid.add("the kernel and other programs", Math.max(0, total(hosts, CoreUse.BUSY) - own), Double.NaN);
        grid.add("waiting for disks", total(hosts, CoreUse.DISK), Double.NaN);
        grid.add("withheld by hosts", total(hosts, CoreUse.STOLEN), Double.NaN);
        grid.add("idle", total(hosts, CoreUse.IDLE), Double.NaN);
        return grid;
    }

    private static ThreadTime sum(ThreadTime one, ThreadTime other) {
        return new ThreadTime(one.kind(), one.running() + other.running(), one.queued() + other.queued());
    }

    private static double total(List<HostTime> hosts, CoreUse use) {
        return hosts.stream()
                .mapToDouble(host -> host.cores().getOrDefault(use, 0.0))
                .sum();
    }

    /** By the lab, or by a real host, whose share goes to all the machines on it. */
    static Grid ofWithheld(List<HostTime> hosts) {
        Grid grid =
                new Grid("withheld", "Machines that lost the most time", "machine", "% to the lab", "% to the host");
        for (HostTime host : hosts) {
            double all =
                    host.cores().values().stream().mapToDouble(each -> each).sum();
            double stolen = all > 0 ? 100 * host.cores().getOrDefault(CoreUse.STOLEN, 0.0) / all : 0;
            host.starved().forEach((machine, share) -> {
                if (share > 0 || (stolen >= 1 && hosts.size() > 1)) {
                    grid.add(machine, 100 * share, stolen);
                }
            });
        }
        grid.sortAndKeep(row -> row.values().get(0) + row.values().get(1), STARVED_SHOWN);
        return grid;
    }

    static Grid ofLimits(List<HostTime> hosts) {
        Grid grid = new Grid("bare", "The hardware's limit, in ms", "probe", "half", "90%", "the slowest");
        Spread roundTrips = millis(hosts, HostTime::roundTrips);
        Spread syncs = millis(hosts, HostTime::syncs);
        if (roundTrips.count() + syncs.count() > 0) {
            grid.add("a bare round trip", roundTrips.at(0.5), roundTrips.at(0.9), roundTrips.at(1));
            grid.add("a bare sync", syncs.at(0.5), syncs.at(0.9), syncs.at(1));
            grid.add(
                    "an append: two round trips and a sync",
                    2 * roundTrips.at(0.5) + syncs.at(0.5),
                    Double.NaN,
                    Double.NaN);
        }
        return grid;
    }

    private static Spread millis(List<HostTime> hosts, Function<HostTime, List<Long>> probes) {
        return new Spread(hosts.stream().map(probes).flatMap(List::stream).mapToDouble(micros -> micros / 1e3));
    }
}
