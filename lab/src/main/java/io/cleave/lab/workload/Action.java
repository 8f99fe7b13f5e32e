package io.cleave.lab.workload;

import java.time.Duration;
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

    record Pause(Target target, Duration length) implements Action {}

    /**
     * @param length null is for good
     * @param silent whether its machines stop answering too, as in a power loss
     */
    record Kill(Target target, @Nullable Duration length, Disk disk, boolean silent) implements Action {}

    /** Like a kill, but the processes come back with each other's addresses. */
    record Readdress(Target target, Duration length) implements Action {}

    record Cut(Target target, Target from, Duration length, boolean oneWay) implements Action {}

    record Slow(Target target, Duration length, Duration delay, double loss) implements Action {}

    /** Each process of the target gets a link of this many Mbit/s each way. */
    record Throttle(Target target, Duration length, int mbitPerSecond) implements Action {}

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

    /** Its {@code do} in the file. */
    default String word() {
        return getClass().getSimpleName().replaceAll("(?<=.)([A-Z])", "_$1").toLowerCase(Locale.ROOT);
    }

    /** Whether it breaks something, as opposed to being an operator's request. */
    default boolean isFault() {
        return !(this instanceof Split || this instanceof Abort || this instanceof AddNode);
    }
}
