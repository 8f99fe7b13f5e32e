package io.cleave.core.node.serve;

import java.util.function.BooleanSupplier;

/** What a member's owner can ask of a carrier's partition. Each is repeated until that partition's owner has answered. */
public interface Recalls {
    /** The task runs once every batch that has had a promise or asked for one by now is delivered or refused. */
    void recall(long carrierHash, Runnable whenDone);

    /** The task runs once no later batch can rest on a standing promise that the member has given by now. */
    void revoke(long carrierHash, String member, BooleanSupplier isWanted, Runnable whenDone);
}
