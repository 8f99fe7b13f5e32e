package io.cleave.core.coordinator;

import io.cleave.core.coordinator.ScriptedCluster.Actor;
import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.metrics.RoundTrip;
import io.cleave.core.metrics.Stages;
import io.cleave.core.metrics.Strain;
import io.cleave.core.metrics.Timings;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Scripted nodes on machines whose hosts withhold cores, with one hot range. Each node stores what its share of the CPU allows, queues the
 * rest, and reports the waits that follow. A change of owner takes only its commits, and a queue is divided as its load is.
 */
final class NoisyCluster {
    static final int CORES = 8;
    static final int RECORDED_MACHINES = 50;
    static final int RELAY_ABOVE = 10_000;
    private static final int STEP_MS = 100;

    /** Stops of 5 to 50 ms have so much left, on average, when a request meets one. */
    private static final long LEFT_OF_A_STOP_MICROS = 17_000;

    final ScriptedCluster stage;
    final double[] stolenCores;
    final HashRange hot;
    double hotRate = 45_000;
    double capacity = 70_000;
    double rateOfEachNode = 640;

    /** Whether the hot range's writers are so many that a busy owner names relays. */
    boolean hasManyWriters;

    /** Further hot ranges, with their rates. */
    final Map<HashRange, Double> otherHeat = new HashMap<>();

    // Of the hot appends so far.
    private double appends;
    private double appendsThatMetTrouble;

    private final int relayAbove;
    private final double[] backlogs;
    private double[] rates;

    NoisyCluster(int nodes, int machines) {
        this(nodes, machines, 4 * nodes, usual -> usual);
    }

    NoisyCluster(int nodes, int machines, int partitions, UnaryOperator<CoordinatorSettings> change) {
        relayAbove = change.apply(ScriptedCluster.SETTINGS.relayingAbove(RELAY_ABOVE))
                .relayAbove();
        stolenCores = new double[machines];
        backlogs = new double[nodes];
        rates = new double[nodes];
        List<Actor> founders = IntStream.range(0, nodes)
                .mapToObj(node -> new Actor(node, Address.ANY_DISK, "m" + node % machines))
                .toList();
        founders.forEach(node -> node.heartbeatMs = 200);
        stage = new ScriptedCluster(founders, partitions, FormatLevel.newest(), change);
        hot = stage.ownedBy(0).get(0).range();
        stage.heatOf = this::rateOf;
    }

    void run(long millis) {
        for (long passed = 0; passed < millis; passed += STEP_MS) {
            double[] before = rates;
            rates = new double[backlogs.length];
            stage.table.partitions().forEach(each -> rates[each.owner().node()] += rateOf(each));
            for (int node = 0; node < rates.length; node++) {
                report(node, before[node]);
            }
            for (Partition partition : hotPartitions()) {
                int owner = partition.owner().node();
                appends += rateOf(partition);
                appendsThatMetTrouble += stolenFrom(owner) > 2.5 || backlogs[owner] > 0 ? rateOf(partition) : 0;
            }
            stage.run(STEP_MS);
        }
    }

    /** Takes away the cores that the hosts withheld in one line of a recording. */
    void steal(String second, int firstMachine) {
        String[] cores = second.split(",", -1);
        Arrays.setAll(
                stolenCores, machine -> Double.parseDouble(cores[1 + (machine + firstMachine) % RECORDED_MACHINES]));
    }

    static List<String> recording(int number) throws IOException {
        List<String> lines = Files.readAllLines(Path.of("../workloads/stolen-cores-" + number + ".csv"));
        return lines.subList(1, lines.size());
    }

    /** The share of the hot appends whose owner had a queue, or had lost over 2.5 cores. */
    double troubledShare() {
        return appendsThatMetTrouble / appends;
    }

    boolean hasBacklog() {
        return Arrays.stream(backlogs).anyMatch(backlog -> backlog > 0);
    }

    List<Partition> hotPartitions() {
        return stage.table.partitions().stream()
                .filter(each -> hot.contains(each.range().first()))
                .toList();
    }

    long changes() {
        return stage.commits.stream()
                .filter(commit -> commit.why().startsWith("intent of"))
                .count();
    }

    List<Split> splits() {
        return stage.table.splits();
    }

    boolean hasRelays(int node) {
        return hasManyWriters && rates[node] > 0.75 * relayAbove;
    }

    double stolenFrom(int node) {
        return stolenCores[node % stolenCores.length];
    }

    double rateOf(Partition partition) {
        double share = partition.range().share();
        for (Map.Entry<HashRange, Double> heat : otherHeat.entrySet()) {
            if (heat.getKey().contains(partition.range().first())) {
                return heat.getValue() * share / heat.getKey().share();
            }
        }
        return hot.contains(partition.range().first())
                ? hotRate * share / hot.share()
                : rateOfEachNode * backlogs.length * share;
    }

    private void report(int node, double earlierRate) {
        double lost = stolenFrom(node) / CORES;
        double stored = capacity * (1 - lost);
        double kept = backlogs[node] * Math.min(1, rates[node] / Math.max(1, earlierRate));
        backlogs[node] = Math.max(0, kept + (rates[node] - stored) * STEP_MS / 1000);
        long stall = 100 + (long) (lost * LEFT_OF_A_STOP_MICROS);
        long queue = 1000 + (long) (1e6 * backlogs[node] / stored);
        int busyPercent = (int) (100 * (backlogs[node] > 0 ? stored : rates[node]) / capacity);
        stage.nodes.get(node).timings = new Timings(
                new Stages(0, queue, 2000 + stall, 500, stall),
                List.of(),
                hasRelays(node) ? List.of(new RoundTrip((node + 1) % rates.length, 1000)) : List.of(),
                new Strain(busyPercent, queue, stall));
    }
}
