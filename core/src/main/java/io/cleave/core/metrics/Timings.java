package io.cleave.core.metrics;

import java.util.List;

/**
 * What a node has lately measured of itself and of those that it waits for.
 *
 * @param copies from sending an entry until that node has synced it
 * @param relays without any time that appends spent here
 */
public record Timings(Stages stages, List<RoundTrip> copies, List<RoundTrip> relays, Strain strain) {
    public static final Timings UNKNOWN = new Timings(Stages.UNKNOWN, List.of(), List.of());

    public Timings(Stages stages, List<RoundTrip> copies, List<RoundTrip> relays) {
        this(stages, copies, relays, Strain.UNKNOWN);
    }
}
