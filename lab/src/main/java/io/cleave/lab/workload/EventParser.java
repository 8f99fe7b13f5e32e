package io.cleave.lab.workload;

import io.cleave.core.table.Phase;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads one entry of {@code events}. */
final class EventParser {
    private static final List<String> TRIGGERS = List.of("at", "after", "at_progress", "at_phase");
    private static final List<Target> TARGETS = List.of(Target.values());

    private EventParser() {}

    static Event event(Section in, int hotPartitions, int zones) {
        for (String key : List.of("target", "from")) {
            in.check(
                    zones > 0 || !in.has(key) || !in.text(key).endsWith("zone"),
                    key,
                    "no zone, since cluster.zones is 0");
        }
        return new Event(trigger(in), action(in, hotPartitions));
    }

    private static Trigger trigger(Section in) {
        List<String> given = TRIGGERS.stream().filter(in::has).toList();
        if (given.size() != 1) {
            throw in.wrong("needs exactly one of " + String.join(", ", TRIGGERS));
        }
        String key = given.get(0);
        return switch (key) {
            case "at" -> new Trigger.At(in.duration(key));
            case "after" -> new Trigger.After(in.duration(key));
            case "at_progress" -> new Trigger.AtProgress(in.share(key));
            default -> new Trigger.AtPhase(in.choice(key, List.of(Phase.INTENT, Phase.CUTOVER, Phase.DONE)));
        };
    }

    private static Action action(Section in, int hotPartitions) {
        return switch (in.text("do")) {
            case "split" ->
                new Action.Split(partition(in, hotPartitions), in.count("ways", 2, 2), in.count("topics_per_s", 0, 0));
            case "abort" -> new Action.Abort();
            case "add_node" -> new Action.AddNode();
            case "pause" -> new Action.Pause(target(in), in.duration("for"));
            case "starve" -> starve(in);
            case "slow_disk" ->
                new Action.SlowDisk(mortal(in), in.duration("for"), in.duration("delay", Duration.ofMillis(100)));
            case "kill" ->
                new Action.Kill(
                        mortal(in),
                        in.has("for") ? in.duration("for") : null,
                        in.has("disk") ? in.choice("disk", List.of(Action.Disk.values())) : Action.Disk.KEPT,
                        in.flag("silent"));
            case "cut" ->
                new Action.Cut(
                        target(in),
                        in.has("from") ? in.choice("from", TARGETS) : Target.ALL,
                        in.duration("for"),
                        in.flag("one_way"));
            case "slow" ->
                new Action.Slow(
                        target(in), in.duration("for"), in.duration("delay", Duration.ZERO), in.share("loss", 0));
            case "throttle" -> new Action.Throttle(mortal(in), in.duration("for"), in.count("mbit_per_s", 1, 100));
            case "readdress" -> new Action.Readdress(mortal(in), in.duration("for"));
            case "restart_all" -> restartAll(in);
            case "rolling_restart" -> new Action.RollingRestart(in.duration("gap", Duration.ZERO));
            default ->
                throw in.wrong(
                        "do",
                        "one of split, abort, pause, starve, slow_disk, kill, readdress, cut, slow, throttle, add_node, restart_all, rolling_restart");
        };
    }

    private static Action starve(Section in) {
        double share = in.share("share", 0.5);
        in.check(
                share > 0,
                "share",
                "above 0, since it is the share of the time for which the target runs; pause stops it");
        return new Action.Starve(mortal(in), in.duration("for"), share);
    }

    private static Action restartAll(Section in) {
        double share = in.share("cut_from_store", 0);
        Duration cutFor = share > 0 ? in.duration("cut_for") : in.duration("cut_for", Duration.ZERO);
        return new Action.RestartAll(in.duration("for", Duration.ZERO), share, cutFor);
    }

    /** The clients keep the history, so killing them would leave nothing to check. */
    private static Target mortal(Section in) {
        in.check(target(in) != Target.CLIENTS, "target", "a server: clients can be paused, cut or slowed");
        return target(in);
    }

    private static Target target(Section in) {
        return in.choice("target", TARGETS);
    }

    private static String partition(Section in, int hotPartitions) {
        List<String> names = Stream.concat(
                        IntStream.range(0, hotPartitions).mapToObj(i -> "hot" + i), Stream.of("busiest", "random"))
                .toList();
        in.check(names.contains(in.text("partition")), "partition", "one of " + String.join(", ", names));
        return in.text("partition");
    }
}
