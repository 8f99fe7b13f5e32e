package io.cleave.server.kafka.common;

import java.util.concurrent.CompletableFuture;

/** The client that a change is made for. */
public interface Requester {

    /** For orders that change nothing. No change is ever sent for it. */
    Requester NOBODY = () -> CompletableFuture.completedFuture(false);

    /** Asked after the change has got its ticket or its topic's life, and before it is sent. The future always succeeds. */
    CompletableFuture<Boolean> isStillWaiting();
}
