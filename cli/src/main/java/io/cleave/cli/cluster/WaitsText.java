package io.cleave.cli.cluster;

import io.cleave.cli.terminal.Columns;
import io.cleave.core.metrics.ClusterWaits;
import io.cleave.core.metrics.ClusterWaits.Culprit;
import io.cleave.core.metrics.Stages;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Where appends wait, and who is the cause, for people. */
final class WaitsText {
    private WaitsText() {}

    /** Empty if nothing has been measured. */
    static String ofUsual(Stages usual) {
        String stages = Stream.of(
                        Map.entry("on a relay", usual.relayMicros()),
                        Map.entry("in its queue", usual.queueMicros()),
                        Map.entry("for a log write", usual.logWriteMicros()),
                        Map.entry("for a sync", usual.syncMicros()))
                .filter(stage -> stage.getValue() > 0)
                .map(stage -> Columns.duration(stage.getValue()) + " " + stage.getKey())
                .collect(Collectors.joining(", "));
        return stages.isEmpty() ? "" : "\nThe median node takes " + stages + ".";
    }

    /** Empty if there are none. */
    static String ofCulprits(ClusterWaits waits, int rows) {
        List<Culprit> worst = waits.culprits().stream().limit(Math.max(0, rows)).toList();
        return worst.isEmpty()
                ? ""
                : new Columns<Culprit>()
                        .text("SLOW MACHINE", Culprit::machine)
                        .text(
                                "NODES",
                                culprit -> culprit.nodes().stream()
                                        .map(String::valueOf)
                                        .collect(Collectors.joining(",")))
                        .text("CAUSE", culprit -> culprit.cause().words())
                        .measure("WAIT", culprit -> Columns.duration(culprit.waitMicros()))
                        .measure("USUAL", culprit -> Columns.duration(culprit.usualMicros()))
                        .measure("FOR", culprit -> Columns.duration(1000 * culprit.forMs()))
                        .of(worst);
    }
}
