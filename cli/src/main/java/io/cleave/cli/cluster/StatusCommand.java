package io.cleave.cli.cluster;

import io.cleave.cli.terminal.Columns;
import io.cleave.cli.terminal.ExitCodes;
import io.cleave.cli.terminal.Terminal;
import io.cleave.core.table.Zones;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.admin.api.StatusView;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "status",
        description = "Says whether the cluster is well, and if not, what is wrong and what it is waiting for.",
        footer =
                "%nExits with 0 if it is healthy, 10 if it serves but has problems, 11 if some partitions aren't served,"
                        + " and 4 if no lease holder answers.%n%nExample:%n  until cleave status >/dev/null; do sleep 1; done")
public final class StatusCommand implements Callable<Integer> {
    private static final int MACHINES_FOR_COPIES = 3;

    @Mixin
    private Terminal terminal;

    @Override
    public Integer call() {
        StatusView status = terminal.connect().status();
        terminal.show(status, StatusCommand::describe);
        if (status.healthy()) {
            return ExitCodes.OK;
        }
        if (status.serving()) {
            return ExitCodes.DEGRADED;
        }
        // The nodes may have turned to a successor, of which this coordinator knows nothing.
        return status.mayBeOld() ? ExitCodes.UNREACHABLE : ExitCodes.NOT_SERVING;
    }

    static String verdict(StatusView status) {
        String headline = status.healthy()
                ? "Healthy: every partition is being served."
                : status.serving() ? "Serving, with problems:" : status.mayBeOld() ? "UNKNOWN:" : "NOT FULLY SERVING:";
        return headline
                + status.problems().stream().map(problem -> "\n  - " + problem).collect(Collectors.joining());
    }

    /** It is no problem, since a trial cluster would otherwise never be healthy. */
    private static String fewMachines(StatusView status) {
        long machines = status.nodes().stream()
                .filter(node -> node.live() || !node.draining())
                .map(NodeView::machine)
                .distinct()
                .count();
        return machines < MACHINES_FOR_COPIES ? ". With fewer than three machines, losing one can lose records" : "";
    }

    static String zones(List<NodeView> live) {
        long zones = live.stream()
                .filter(node -> !node.draining())
                .map(NodeView::zone)
                .filter(zone -> !zone.isEmpty())
                .distinct()
                .count();
        if (zones == 0) {
            return "";
        }
        return " in " + zones + (zones == 1 ? " zone" : " zones")
                + (zones < Zones.TO_SPARE_ONE ? ", too few to lose one" : "");
    }

    private static String describe(StatusView status) {
        List<NodeView> live = status.nodes().stream().filter(NodeView::live).toList();
        return """
                %s

                cluster       %s
                lease holder  %s, fence %d, admin API at %s
                nodes         %d of %d live, on %d machines%s
                ring          version %d, known to %d nodes; table version %d
                format        %s
                partitions    %s, with %d splits open
                load          %s topics, %s appends/s""".formatted(
                        verdict(status),
                        status.clusterId(),
                        status.leaseHolder(),
                        status.fence(),
                        status.leaseHolderAdmin(),
                        live.size(),
                        status.nodes().size(),
                        live.stream().map(NodeView::machine).distinct().count(),
                        zones(live) + fewMachines(status),
                        status.ringVersion(),
                        live.stream()
                                .filter(node -> node.ringVersion() >= status.ringVersion())
                                .count(),
                        status.tableVersion(),
                        FormatCommands.summary(status.format()),
                        Columns.grouped(status.partitions()),
                        status.openSplits(),
                        Columns.grouped(status.topics()),
                        Columns.grouped(status.appendsPerSecond()));
    }
}
