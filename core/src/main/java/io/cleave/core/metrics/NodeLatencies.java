package io.cleave.core.metrics;

/**
 * What a node has timed since its process started. Its own thread writes them.
 *
 * @param relayWaits as a relay, from a request's arrival until it leaves for its owner
 * @param relayRoundTrips to its own relays, without any time that appends spent here
 * @param appends from an append's arrival to its acknowledgement, for each record
 * @param queue the part of that before its entry was handed to the log
 * @param logWrites from handing an entry to the log until it is durable
 * @param handOvers from asking a partition's old owner to stop until serving that partition
 */
public record NodeLatencies(
        LatencyTotal relayWaits,
        LatencyTotal relayRoundTrips,
        LatencyTotal appends,
        LatencyTotal queue,
        LatencyTotal logWrites,
        LatencyTotal handOvers) {
    public NodeLatencies() {
        this(
                new LatencyTotal(),
                new LatencyTotal(),
                new LatencyTotal(),
                new LatencyTotal(),
                new LatencyTotal(),
                new LatencyTotal());
    }
}
