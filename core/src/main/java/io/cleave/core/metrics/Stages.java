package io.cleave.core.metrics;

/**
 * How long the stages of an append have lately taken on one node, on average. Each is 0 if it wasn't measured.
 *
 * @param relayMicros on this node as a relay, until a request leaves for its owner
 * @param queueMicros on this node as an owner, from an append's arrival until its log entry is cut
 * @param logWriteMicros from then until the entry is durable
 * @param syncMicros of this node's disk, for other nodes' entries
 * @param stallMicros how long any work waits for the node's thread to be run
 */
public record Stages(long relayMicros, long queueMicros, long logWriteMicros, long syncMicros, long stallMicros) {
    public static final Stages UNKNOWN = new Stages(0, 0, 0, 0, 0);
}
