package io.cleave.client.internal.transport;

import io.cleave.core.ring.Ring;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * One activity's connections to the nodes. Decisions are made above this line and sockets are kept below it. No method
 * calls back before it returns.
 */
public interface Transport {
    Ring ring();

    /** Whether a request can be sent to the node now. If not, connecting begins, and the caller is polled again. */
    boolean isReady(int node);

    /** Whether a ready node has answered on its present connection. If not, it is asked something. */
    boolean greet(int node);

    /** Whether a node that has been greeted has said that it doesn't offer the request. */
    default boolean lacks(int node, short apiKey) {
        return false;
    }

    /**
     * Sends to a node that is ready, naming the current ring. One node's replies come in the order sent.
     *
     * @param timeoutNanos how long a healthy node may take; after that the ring is in doubt
     */
    void send(int node, ApiMessage request, long timeoutNanos, Reply reply);

    /** Whether the node's connection has failed, or an answer from it is overdue. */
    boolean isSilent(int node);

    /** Whether it is silent, or nearly so. A hot node may be replaced that soon. */
    default boolean isLate(int node) {
        return isSilent(node);
    }

    /**
     * Whether the node has asked for a pause, because the token is over its quota. What is sent meanwhile is held back,
     * and the caller is polled when the pause ends.
     */
    default boolean isThrottled(int node) {
        return false;
    }

    /** Says whose changes are sent, if they aren't this client's own. Call it before the first. */
    default void actFor(Guest guest) {}

    /** Resets the node's connection, so that TCP stops delivering what has been given up. Its other requests are lost. */
    default void reset(int node) {}

    /** A second set of connections, for requests that may be held and would delay those behind them. */
    Transport aside();

    /** A set of connections for requests that are to be relayed. They may stay silent for longer than others. */
    Transport toRelays();

    /** The ring may be out of date. Call it on every poll for as long as that is so. */
    void doubtRing();

    /** What to tell the caller of a request whose time has run out. */
    default String timeoutReason() {
        return "timed out";
    }

    /** Exactly one method is called, before any ring that came with the answer is applied. */
    interface Reply {
        Reply IGNORED = new Reply() {
            @Override
            public void answered(ApiMessage response) {}

            @Override
            public void lost() {}
        };

        void answered(ApiMessage response);

        /** The request may have taken effect, and may yet. */
        void lost();
    }
}
