package io.cleave.server.peer;

import io.cleave.core.ring.Address;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** What connections show of other machines. {@link Peers} implements it, and says what each method promises. */
public interface MachineProbes {
    Address self();

    void watch(Address peer, Runnable ifLost);

    void ifSilentFor(Address peer, Duration time, Runnable task);

    CompletableFuture<Boolean> machineAnswers(Address peer);
}
