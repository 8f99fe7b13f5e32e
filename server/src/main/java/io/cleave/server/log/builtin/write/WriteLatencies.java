package io.cleave.server.log.builtin.write;

import io.cleave.core.metrics.LatencyTotal;

/**
 * What a process's writers have timed since it started.
 *
 * @param durable for a sample of the entries, until they were durable
 * @param copies for each entry and copy, from sending it until that bookie had synced it
 */
public record WriteLatencies(LatencyTotal durable, LatencyTotal copies) {
    public WriteLatencies() {
        this(new LatencyTotal(), new LatencyTotal());
    }
}
