package io.cleave.core.sim;

import io.cleave.core.coordinator.Settings;
import io.cleave.core.node.NodeSettings;
import java.time.Duration;

/** A simulated cluster's size and settings. The limits are tiny, so that a short run meets every one of them. */
record Shape(
        int nodes,
        int machines,
        int coordinators,
        int partitions,
        int topics,
        Duration gossipDelay,
        NodeSettings limits,
        Settings patience) {

    static final Duration CHECKPOINT_AGE = Duration.ofSeconds(3);

    /** For scripted scenarios. */
    static Shape plain() {
        return new Shape(
                5,
                5,
                2,
                5,
                100,
                Duration.ZERO,
                new NodeSettings(Duration.ofMillis(1), 16 << 10, CHECKPOINT_AGE, 3),
                new Settings(Duration.ofSeconds(1), Duration.ofSeconds(2), Duration.ofSeconds(5), 5));
    }

    static Shape draw(World world) {
        int nodes = world.random.nextInt(3, 7);
        return new Shape(
                nodes,
                world.random.nextInt(3, nodes + 1),
                world.random.nextInt(1, 4),
                (int) world.between(1, 6),
                (int) world.between(4, 150),
                Duration.ofMillis(world.chance(0.3) ? world.between(200, 6000) : 0),
                new NodeSettings(
                        Duration.ofNanos(world.between(10_000, 20 * World.MS)),
                        (int) world.between(1 << 10, 128 << 10),
                        CHECKPOINT_AGE,
                        (int) world.between(1, 16)),
                new Settings(
                        Duration.ofMillis(world.between(500, 1200)),
                        Duration.ofMillis(world.between(500, 3000)),
                        Duration.ofMillis(world.between(1000, 8000)),
                        nodes));
    }
}
