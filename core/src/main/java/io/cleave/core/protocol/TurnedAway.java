package io.cleave.core.protocol;

import java.time.Duration;

/**
 * Why a node has lately refused healthy Kafka clients, which see only a closed connection and blame the network.
 *
 * @param lists they asked for all topics, and there are too many
 * @param connections it has all the connections that it may have, and none is idle
 */
public record TurnedAway(boolean lists, boolean connections) {
    public static final TurnedAway NOBODY = new TurnedAway(false, false);

    /** How long after the last refusal. Clients that have given up are restarted only now and then. */
    public static final Duration REPORTED_FOR = Duration.ofMinutes(1);
}
