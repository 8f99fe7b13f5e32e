package io.cleave.lab.workload;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What an event does. */
public sealed interface Action {
    /**
     * @param partition {@code hot0}, {@code hot1}, ..., {@code busiest} or {@code random}
     * @param topicsPerSecond 0 is no limit
     */
    record Split(String partition, int ways, int topicsPerSecond) implements Action {}

    record Abort() implements Action {}

    record AddNode() implements Action {}

    /** A fault that has a target. */
    sealed interface Aimed extends Action {
        Target target();

        @Override
        default List<Target> targets() {
            return List.of(target());
        }
    }

    record Pause(Target target, Duration length) implements Aimed {}

    /** @param share of the time, for which the target's processes run */
    record Starve(Target target, Duration length, double share) implements Aimed {}

    /** @param delay of each sync */
    record SlowDisk(Target target, Duration length, Duration delay) implements Aimed {}

    /**
     * @param length null is for good
     * @param silent whether its machines stop answering too, as in a power loss
     */
    record Kill(Target target, @Nullable Duration length, Disk disk, boolean silent) implements Aimed {}

    /** Like a kill, but the processes come back with each other's addresses. */
    record Readdress(Target target, Duration length) implements Aimed {}

    record Cut(Target target, Target from, Duration length, boolean oneWay) implements Action {
        @Override
        public List<Target> targets() {
            return List.of(target, from);
        }
    }

    record Slow(Target target, Duration length, Duration delay, double loss) implements Aimed {}

    /** Each process of the target gets a link of this many Mbit/s each way. */
    record Throttle(Target target, Duration length, int mbitPerSecond) implements Aimed {}

    /** @param cutFromStore the share of the nodes that can't reach the store for {@code cutFor} after they start */
    record RestartAll(Duration length, double cutFromStore, Duration cutFor) implements Action {}

    /** @param gap from when the cluster is healthy again until the next node is stopped */
    record RollingRestart(Duration gap) implements Action {}

    /** What a killed process finds when it comes back. */
    enum Disk {
        KEPT,
        EMPTY,
        OLD
    }

    default List<Target> targets() {
        return List.of();
    }

    /** Its {@code do} in the file. */
    default String word() {
        return getClass().getSimpleName().replaceAll("(?<=.)([A-Z])", "_$1").toLowerCase(Locale.ROOT);
    }

    /** Whether it breaks something, as opposed to being an operator's request. */
    default boolean isFault() {
        return !(this instanceof Split || this instanceof Abort || this instanceof AddNode);
    }
}
