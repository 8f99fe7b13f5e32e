package io.cleave.client;

/**
 * One try at storing an append.
 *
 * @param node whom it was sent to
 * @param ringVersion the client's, as named in the request
 * @param sentAtNanos just before it was sent
 */
public record Attempt(int node, long ringVersion, long sentAtNanos, Result result) {
    public enum Result {
        /** The node acknowledged it. An earlier attempt may be the one that stored it. */
        STORED,
        /** This attempt stored nothing. */
        REFUSED,
        /** No answer came, or the node couldn't tell. */
        UNKNOWN
    }
}
