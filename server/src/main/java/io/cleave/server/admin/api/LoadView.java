package io.cleave.server.admin.api;

import io.cleave.core.load.Load;

/**
 * A load and its parts.
 *
 * @param total how many appends of one empty record a second would cost a node as much
 * @param mostly the part that adds most to the total
 */
public record LoadView(
        double total,
        Load.Part mostly,
        double appendsPerSecond,
        double batchesPerSecond,
        double bytesInPerSecond,
        double bytesOutPerSecond,
        double readsPerSecond,
        double groupRequestsPerSecond) {
    public static final LoadView NONE = of(Load.NONE);

    public static LoadView of(Load load) {
        return new LoadView(
                load.total(),
                load.largestPart(),
                load.appends(),
                load.batches(),
                load.bytesIn(),
                load.bytesOut(),
                load.reads(),
                load.groupRequests());
    }
}
