package io.cleave.core.coordinator;

import io.cleave.core.Clock;
import io.cleave.core.log.Logs;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The lease holder's decisions, for one term. One thread drives it:
 *
 * <pre>
 * while the lease is held:
 *     hand over every input that has arrived (receive, request, the executor's tasks), waiting 20 ms at most
 *     tick()
 *     if decide() gives a decision: write its commit, publish the table, and call landed(decision)
 * resign()
 * </pre>
 *
 * <p>Deciding changes nothing, so a write that certainly didn't land needs no call: just decide again. Inputs may
 * arrive while a write is under way, but {@link #decide} must wait until its fate is known.
 */
public final class Coordinator {
    /**
     * @param table seeded, and naming this coordinator as its leader
     * @param thread runs a task later on the driving thread; it is how closed logs are reported
     */
    public Coordinator(
            Settings settings,
            Table table,
            Clock clock,
            RandomGenerator random,
            Network network,
            Logs logs,
            Executor thread) {}

    /** Takes Join, Heartbeat and Surveyed, and ignores the rest. */
    public void receive(Address from, Control message) {}

    /** The reply is called exactly once, on the driving thread. */
    public void request(Request request, Consumer<Answer> reply) {}

    public void tick() {}

    public Optional<Decision> decide() {
        return Optional.empty();
    }

    public void landed(Decision decision) {}

    /** Ends the term, and answers the requests that are still waiting. */
    public void resign() {}

    public Overview overview() {
        return new Overview(Table.UNSEEDED, Map.of(), Map.of(), List.of());
    }
}
