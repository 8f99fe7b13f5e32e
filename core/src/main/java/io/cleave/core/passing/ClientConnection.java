package io.cleave.core.passing;

import java.time.Duration;

/** What a {@link Lane} needs of its client's connection. Tasks run one at a time on the connection's thread, also after it has closed. */
public interface ClientConnection {
    /** From any thread. The task never runs during the call. */
    void execute(Runnable task);

    void schedule(Duration delay, Runnable task);

    boolean isOpen();

    /** Reads what has arrived, and says whether all its appends have been given to the lane. */
    boolean catchUp();
}
