package io.cleave.core.ordering;

import java.util.stream.LongStream;

/**
 * A client's connection to a node or a gateway. Two connections to one server are compared on that server's own clock, which
 * is exact wherever and whenever they are compared.
 *
 * @param client the same for all connections of one client. See {@link #clientKey}.
 * @param server differs between any two runs of a node or a gateway
 * @param beganAt by the server's monotonic clock, before the client had any answer
 */
public record ClientConnection(long client, long server, long beganAt, Route route) {
    /** Who chose the node that a change was sent to. The ordinals are stored. */
    public enum Route {
        /** A stock client, whose routes may be of any age. */
        DIRECT,
        GATEWAY,
        /** Cleave's client. An owner refuses its change if the ring that it names is older than the range's epoch. */
        RING
    }

    public static final ClientConnection NOBODY = new ClientConnection(0, 0, 0, Route.DIRECT);

    private static final int TOKEN_BITS = 20;
    private static final int CLIENT_BITS_OF_A_FAMILY = 8;

    /** The token comes first, so that made-up ids can neither pass for another token's nor have many {@link #family}s. */
    public static long clientKey(long tokenHash, long clientHash) {
        return tokenHash << (Long.SIZE - TOKEN_BITS) | clientHash >>> TOKEN_BITS;
    }

    /** One of the 256 sets into which a token's clients fall. */
    long family() {
        return client >>> (Long.SIZE - TOKEN_BITS - CLIENT_BITS_OF_A_FAMILY);
    }

    /** Stands for the client among those whose changes are forgotten: one of 16 sets, and one of that set's 64 bits. */
    Change asForgotten() {
        return new Change(Change.Kind.FORGOTTEN, Subjects.of(LongStream.of(client & 0xf)), 1L << (client >>> 4));
    }

    public boolean isSameAs(ClientConnection other) {
        return server == other.server && beganAt == other.beganAt;
    }

    /**
     * Whether the younger of the two has the last word. A client uses its connections to different nodes side by side, but one
     * to a gateway takes the place of any other.
     */
    boolean competesWith(ClientConnection other) {
        return server == other.server || (route == Route.GATEWAY && other.route == Route.GATEWAY);
    }
}
