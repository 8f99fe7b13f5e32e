package io.cleave.server.kafka.wire;

import io.cleave.core.ordering.Attempt;
import org.jspecify.annotations.Nullable;

/** What this server knows of the sender of a request that changes something. Thread-safe. */
public interface ChangeClaim {

    /** The ring on which its sender chose this node, or 0 for a stock client. */
    long ring();

    /** What the item's owner judges it by. */
    Attempt attempt();

    /**
     * Runs a short task, such that the connection can't become void between the check and the task's end.
     *
     * @return null if it ran, and otherwise why the request may have been given up
     */
    @Nullable
    String actUnlessLate(Runnable act);
}
