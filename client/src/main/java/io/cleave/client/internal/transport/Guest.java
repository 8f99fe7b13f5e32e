package io.cleave.client.internal.transport;

/**
 * A connection of another client, whose changes a gateway passes on.
 *
 * @param clientKey the same for all connections of that client, at any gateway
 * @param connectionId differs between any two connections
 * @param gateway differs between any two runs of a gateway
 * @param backlogNanos how long it may have waited for a paused gateway to accept it
 */
public record Guest(
        long clientKey,
        long connectionId,
        long gateway,
        long connectedAtNanos,
        long backlogNanos,
        String host,
        String clientId) {}
