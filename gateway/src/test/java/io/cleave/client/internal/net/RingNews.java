package io.cleave.client.internal.net;

import io.cleave.core.ring.RingUpdate;

/** Gives a client a ring as a node's answer would. It is in this package because only connections do that. */
public final class RingNews {
    private RingNews() {}

    public static void tell(ClientLoop client, RingUpdate update) {
        client.loop().submit(() -> client.learn(update)).syncUninterruptibly();
    }
}
