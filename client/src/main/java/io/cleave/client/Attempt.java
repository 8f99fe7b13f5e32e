package io.cleave.client;

/**
 * One try at storing an append.
 *
 * @param node whom it was sent to
 * @param relay the node that passed it on to that one, or {@link #DIRECT}
 * @param ringVersion the client's, as named in the request
 * @param sentAtNanos just before it was sent
 */
public record Attempt(int node, int relay, long ringVersion, long sentAtNanos, Result result) {
    public static final int DIRECT = -1;

    public enum Result {
        /** The node acknowledged it. An earlier attempt may be the one that stored it. */
        STORED,
        /** This attempt stored nothing. */
        REFUSED,
        /** No answer came, or the node couldn't tell. */
        UNKNOWN
    }
}
