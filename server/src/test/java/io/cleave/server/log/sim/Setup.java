package io.cleave.server.log.sim;

import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.sim.ClusterShape;
import io.cleave.core.sim.World;
import io.cleave.core.table.Retention;
import io.cleave.server.config.Config;
import java.time.Duration;
import java.util.Map;

/**
 * What a run's log is like.
 *
 * @param roomBytes how much each disk takes before only its reserve is left
 * @param readdressing whether a node that starts takes any free address, as pods do, instead of its own
 * @param blockBytes the least that an entry takes of a disk
 * @param uploads whether the cluster has an object store
 */
record Setup(
        Retention retention,
        Duration repairDelay,
        long roomBytes,
        boolean readdressing,
        int blockBytes,
        boolean uploads) {
    /** Nothing expires by age within a run. */
    static final Duration LONG_AGE = Duration.ofDays(1);

    /** They checkpoint so seldom that they write nothing unless they are asked to. */
    static final ClusterShape SIX_QUIET_NODES = new ClusterShape(
            6,
            6,
            1,
            6,
            12,
            Duration.ZERO,
            new NodeSettings(Duration.ofMillis(1), 1 << 20, Duration.ofMinutes(10), 16),
            new CoordinatorSettings(Duration.ofSeconds(1), Duration.ofSeconds(3), Duration.ofSeconds(8), 3));

    private static final long AMPLE_ROOM_BYTES = 1 << 30;

    Setup(Retention retention, Duration repairDelay, long roomBytes, boolean readdressing) {
        this(retention, repairDelay, roomBytes, readdressing, FakeDisk.BLOCK_BYTES);
    }

    Setup(Retention retention, Duration repairDelay, long roomBytes, boolean readdressing, int blockBytes) {
        this(retention, repairDelay, roomBytes, readdressing, blockBytes, false);
    }

    static Setup draw(World world) {
        Duration age = world.chance(0.25) ? drawShortAge(world) : LONG_AGE;
        boolean filling = world.chance(age.equals(LONG_AGE) ? 0.08 : 0.4);
        long maxBytes =
                !filling && world.chance(0.15) ? world.between(60, 200) * FakeDisk.BLOCK_BYTES : Retention.UNLIMITED;
        return new Setup(
                new Retention(age.toMillis(), maxBytes),
                Duration.ofMillis(world.between(300, 10_000)),
                filling ? world.between(100, 250) * FakeDisk.BLOCK_BYTES : AMPLE_ROOM_BYTES,
                world.chance(0.4));
    }

    static Setup drawExpiring(World world) {
        Setup drawn = draw(world);
        return drawn.retention().equals(Retention.of(LONG_AGE)) && !drawn.hasSmallDisks() ? drawExpiring(world) : drawn;
    }

    static Duration drawShortAge(World world) {
        return Duration.ofMillis(world.between(6_000, 16_000));
    }

    boolean hasSmallDisks() {
        return roomBytes < AMPLE_ROOM_BYTES;
    }

    /** A small cluster with few topics: the core's own simulation is the one for hand-overs. */
    static ClusterShape drawShape(World world) {
        int nodes = world.random.nextInt(3, 6);
        return new ClusterShape(
                nodes,
                world.random.nextInt(3, nodes + 1),
                world.random.nextInt(1, 3),
                (int) world.between(1, 6),
                (int) world.between(3, 10),
                Duration.ofMillis(world.chance(0.2) ? world.between(200, 6000) : 0),
                new NodeSettings(
                        Duration.ofMillis(1), (int) world.between(1 << 10, 32 << 10), Duration.ofSeconds(3), 16),
                new CoordinatorSettings(
                        Duration.ofMillis(world.between(700, 1500)),
                        Duration.ofMillis(world.between(500, 3000)),
                        Duration.ofSeconds(8),
                        nodes,
                        world.chance(0.5) ? 1 : 0));
    }

    Config configOf(int node, int nodes) {
        return new Config(Map.of(
                "small",
                "true",
                "node.id",
                String.valueOf(node),
                "cluster.nodes",
                String.valueOf(nodes),
                "repair.delay",
                repairDelay.toMillis() + "ms"));
    }
}
