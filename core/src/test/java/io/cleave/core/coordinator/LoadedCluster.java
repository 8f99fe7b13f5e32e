package io.cleave.core.coordinator;

import io.cleave.core.coordinator.ScriptedCluster.Actor;
import io.cleave.core.protocol.Control;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A scripted cluster whose topics' loads follow Zipf's law, and are measured with noise. */
public final class LoadedCluster {
    static final double LOAD_PER_NODE = 5000;

    final ScriptedCluster stage;
    final double[] loadOfRange;
    private final Random random;
    private final double total;

    LoadedCluster(int nodes, int partitions, long seed) {
        List<Actor> founders = IntStream.range(0, nodes).mapToObj(Actor::new).toList();
        founders.forEach(node -> node.heartbeatMs = 200);
        stage = new ScriptedCluster(founders, partitions, FormatLevel.newest());
        loadOfRange = new double[partitions];
        random = new Random(seed);
        total = nodes * LOAD_PER_NODE;
        stage.heatOf = partition -> loadOf(partition) * (0.85 + 0.3 * random.nextDouble());
    }

    /** What a failover and a new node cost the lease holder. Work is in calls, if a {@link CallCounter} has loaded this class. */
    public static Map<String, Double> loseOneAndAddOne(int nodes) {
        LoadedCluster cluster = new LoadedCluster(nodes, 16_384 * nodes / 1000, 1);
        cluster.shuffle(1000 * nodes, 0.3);
        cluster.stage.run(1000);
        double[] work = {0};
        cluster.stage.thread = task -> {
            long before = CallCounter.calls;
            task.run();
            work[0] += (double) (CallCounter.calls - before);
        };
        int commitsBefore = cluster.stage.commits.size();
        cluster.stage.nodes.get(7).silent = true;
        cluster.stage.run(3000);
        cluster.add(1);
        cluster.stage.run(17_000);
        return Map.of(
                "work",
                work[0],
                "commits",
                (double) cluster.stage.commits.size() - commitsBefore,
                "imbalance",
                cluster.imbalance());
    }

    /** Puts the topics into partitions at random. */
    void shuffle(int topics, double zipf) {
        double sum = IntStream.rangeClosed(1, topics)
                .mapToDouble(rank -> Math.pow(rank, -zipf))
                .sum();
        Arrays.fill(loadOfRange, 0);
        for (int rank = 1; rank <= topics; rank++) {
            loadOfRange[random.nextInt(loadOfRange.length)] += total * Math.pow(rank, -zipf) / sum;
        }
    }

    int rangeOf(Partition partition) {
        return HashRange.evenShareOf(partition.range().first(), loadOfRange.length);
    }

    void add(int nodes) {
        for (int i = 0; i < nodes; i++) {
            stage.nodes.add(new Actor(stage.nodes.size()));
        }
    }

    /** Returns as soon as the node is back. */
    void restart(int node) {
        Member before = stage.member(node);
        stage.receive(new Control.Leaving(before.incarnation()));
        stage.runUntil(() -> !stage.member(node).incarnation().equals(before.incarnation()));
    }

    /** The busiest node's true load, over the mean. */
    double imbalance() {
        List<Double> loads = new ArrayList<>(stage.table.partitions().stream()
                .collect(Collectors.groupingBy(Partition::owner, Collectors.summingDouble(this::loadOf)))
                .values());
        long live = stage.table.members().stream().filter(Member::live).count();
        return Collections.max(loads)
                * live
                / loads.stream().mapToDouble(load -> load).sum();
    }

    long moves() {
        return stage.commits.stream()
                .flatMap(commit -> commit.changes().stream())
                .filter(Change.PutSplit.class::isInstance)
                .map(change -> ((Change.PutSplit) change).split())
                .filter(split -> split.kind() == Split.Kind.REBALANCE)
                .map(Split::id)
                .distinct()
                .count();
    }

    private double loadOf(Partition partition) {
        return loadOfRange[rangeOf(partition)];
    }
}
