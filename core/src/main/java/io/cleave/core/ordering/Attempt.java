package io.cleave.core.ordering;

/**
 * What is known of when a request was sent: after its connection began, and before it arrived. The two dates are by the
 * monotonic clock of the process that holds this. They differ by what a message's delay leaves open.
 *
 * @param ageNanos how old the connection was at most when the request arrived
 * @param backlogNanos how long the connection may have waited for a paused server to accept it
 */
public record Attempt(
        ClientConnection connection, long ageNanos, long backlogNanos, long beganAfterNanos, long beganByNanos) {

    /** For a connection to this process. */
    public static Attempt arrivingAt(long nowNanos, ClientConnection connection) {
        return new Attempt(connection, nowNanos - connection.beganAt(), 0, connection.beganAt(), connection.beganAt());
    }

    /** The same, with another key for its client. */
    public Attempt by(long client) {
        var own = new ClientConnection(client, connection.server(), connection.beganAt(), connection.route());
        return new Attempt(own, ageNanos, backlogNanos, beganAfterNanos, beganByNanos);
    }

    /** When it reached the first node, at the earliest. */
    public long arrivedAfterNanos() {
        return beganAfterNanos + ageNanos;
    }

    public long sentAfterNanos() {
        return beganAfterNanos - backlogNanos;
    }
}
