package io.cleave.core.node.handover;

import io.cleave.core.node.recovery.Estate;
import io.cleave.core.node.recovery.ReplayCache.Need;
import io.cleave.core.protocol.Handover;
import org.jspecify.annotations.Nullable;

/** One of the two ways to get a range's items while a live node still serves them. Neither writes anything. */
sealed interface Supply permits SourceLog, SourcePull {
    /**
     * Returns when to be called again.
     *
     * @param maySeal whether to ask for the seal as soon as it is caught up
     */
    long step(Need need, boolean maySeal);

    void receive(Handover answer);

    /** Whether it lacks so little that the source may seal. */
    boolean isCaughtUp();

    /** Whether it needs something in order to get on. One that only keeps up doesn't. */
    boolean isWaiting();

    /** Changes whenever it has got something. */
    long work();

    /** How many of the range's topics it has so far. */
    long topics();

    /** Null until it has the items as the source sealed them. They may be taken only once. */
    @Nullable
    Estate takeSealed(long epoch);
}
