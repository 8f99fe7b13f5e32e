package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.ScriptedCluster.Actor;
import io.cleave.core.format.Formats;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Restarts a large scripted cluster in mid-split, while somebody asks for the status all the time, and counts what that takes. */
public final class LargeRestart {
    private static final int MACHINES = 25;
    private static final int STEP_MS = 20;
    private static final int EMPTY_TURNS = 10;

    private final ScriptedCluster stage;
    private final Map<String, Long> counts = new TreeMap<>();

    private LargeRestart(int nodes, int formatLevel) {
        List<Actor> founders = IntStream.range(0, nodes)
                .mapToObj(id -> new Actor(id, 0, "m" + id % MACHINES))
                .toList();
        founders.forEach(node -> node.heartbeatMs = 200);
        stage = new ScriptedCluster(founders, 16_384 * nodes / 1000, formatLevel);
    }

    /**
     * Work is in calls, and is 0 unless a {@link CallCounter} has loaded this class.
     *
     * @param returnMs how long the nodes take to come back, one after another
     */
    public static Map<String, Long> play(int nodes, int formatLevel, int returnMs) {
        return new LargeRestart(nodes, formatLevel).play(returnMs);
    }

    private Map<String, Long> play(int returnMs) {
        stage.copied = 0.6;
        Split split = stage.split(0);
        stage.run(400);
        List<Partition> homes = stage.table.partitions();
        stage.nodes.forEach(node -> node.silent = true);
        stage.replaceCoordinator();
        int commitsBefore = stage.commits.size();
        stage.messagesSent = 0;
        stage.thread = task -> counts.merge("work", callsOf(task), Long::sum);

        bringBack(returnMs);
        long allBackAt = stage.wallMillis();
        while (!stage.table.partitions().stream().allMatch(each -> each.isSettled() && isBack(each))) {
            assertThat(stage.wallMillis() - allBackAt)
                    .as("ms since the last node returned")
                    .isLessThan(60_000);
            step();
        }
        counts.put("servedAfterMs", stage.wallMillis() - allBackAt);
        counts.put("messages", stage.messagesSent);
        counts.put(
                "strayed",
                IntStream.range(0, homes.size())
                        .filter(i -> homes.get(i).owner().node()
                                != stage.table.partitions().get(i).owner().node())
                        .count());
        List<Commit> commits = stage.commits.subList(commitsBefore, stage.commits.size());
        counts.put(
                "wholeOwnerChanges",
                commits.stream()
                        .flatMap(commit -> commit.changes().stream())
                        .filter(change -> change instanceof Change.PassAll || change instanceof Change.SettleAll)
                        .count());
        counts.put("commits", (long) commits.size());
        counts.put(
                "bytes",
                commits.stream()
                        .mapToLong(commit -> Formats.COMMIT.encode(commit).length)
                        .sum());

        counts.put("emptyTurnWork", counts.getOrDefault("emptyTurnsWork", 0L) / counts.getOrDefault("emptyTurns", 1L));

        stage.thread = Runnable::run;
        stage.copied = 1;
        stage.await(split, Phase.DONE);
        return counts;
    }

    private boolean isBack(Partition partition) {
        int node = partition.owner().node();
        return stage.table.isLive(partition.owner()) && stage.member(node).run() == stage.nodes.get(node).run;
    }

    private void bringBack(int returnMs) {
        List<Actor> order = new ArrayList<>(stage.nodes);
        Collections.shuffle(order, new Random(1));
        long beganAt = stage.wallMillis();
        for (int i = 0; i < order.size(); i++) {
            while (stage.wallMillis() - beganAt < (long) returnMs * i / order.size()) {
                step();
            }
            order.get(i).run++;
            order.get(i).silent = false;
        }
    }

    /** The real thread takes a turn every millisecond, and most find nothing new. */
    private void step() {
        int commits = stage.commits.size();
        stage.run(STEP_MS);
        counts.merge("watchingWork", callsOf(stage::overview), Long::sum);
        counts.merge("repeatedStatusWork", callsOf(stage::overview), Math::max);
        for (int turn = 0; turn < EMPTY_TURNS && commits == stage.commits.size(); turn++) {
            counts.merge("emptyTurnsWork", callsOf(this::emptyTurn), Long::sum);
            counts.merge("emptyTurns", 1L, Long::sum);
        }
    }

    private void emptyTurn() {
        stage.coordinator.tick();
        assertThat(stage.coordinator.decide()).isEmpty();
    }

    private static long callsOf(Runnable task) {
        long before = CallCounter.calls;
        task.run();
        return CallCounter.calls - before;
    }
}
