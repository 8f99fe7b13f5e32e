package io.cleave.lab.traffic;

import io.cleave.core.ring.Address;
import io.cleave.core.table.Table;
import io.cleave.lab.workload.Workload;
import java.nio.file.Path;
import java.util.List;

/** A workload's topics and traffic, with everything sent and got back written to a history. Call in the order given. */
public final class Load implements AutoCloseable {
    private Load() {}

    /**
     * Chooses the topics' names and connects the clients.
     *
     * @param table the first table in which every partition has an owner
     * @param history a folder for the history's files
     */
    public static Load connect(Workload workload, Share share, Table table, List<Address> nodes, Path history) {
        return new Load();
    }

    /** The ids of the partitions called hot0, hot1, and so on, given the same table as {@link #connect}. */
    public static List<Long> hotPartitions(Workload workload, Table table) {
        throw new UnsupportedOperationException();
    }

    /** Writes every topic's history, and returns once that is answered. */
    public void preload() throws InterruptedException {}

    /** Returns at once. The warm-up begins its own length before {@code clockStart}, a {@link LabClock} time. */
    public void start(long clockStart) {}

    /** Waits until the traffic is over and answered, or until no answer has come for a long time. */
    public void drain() throws InterruptedException {}

    /** Reads every topic back. Call it when all faults are over. */
    public void readBack() throws InterruptedException {}

    /** Stops the clients and completes the history's files. Call it before checking. */
    @Override
    public void close() {}
}
