package io.cleave.server.kafka.wire;

import io.cleave.core.node.state.Broker;
import io.cleave.core.ordering.Attempt;
import io.cleave.server.kafka.wire.OpenRequests.Slot;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What is known of whether a request's client may have given it up, so that it mustn't change anything any more. */
public final class Lateness {
    private final Connection connection;
    private final Slot slot;
    private final RingTags tags;
    private final boolean followsGreeting;
    private volatile @Nullable ChangeClaim claim;

    Lateness(Connection connection, Slot slot, RingTags tags, boolean followsGreeting) {
        this.connection = connection;
        this.slot = slot;
        this.tags = tags;
        this.followsGreeting = followsGreeting;
    }

    /** Whether its client had the connection's first answer before it sent this. */
    public boolean followsGreeting() {
        return followsGreeting;
    }

    /** Called once, as it arrives, if it may change something. */
    public void orderBy(ChangeClaim newClaim) {
        claim = newClaim;
    }

    /** For a change: the ring on which its sender chose this node, as a {@link Broker} takes it. */
    public long senderRing() {
        return Math.max(tags.ring(), claim().ring());
    }

    /** For a change. */
    public Attempt attempt() {
        return claim().attempt();
    }

    /** Completes on the I/O thread, once {@link #actUnlessLate} knows of any hang-up that has reached this machine. */
    public CompletableFuture<Void> catchUpWithClient() {
        return connection.catchUp();
    }

    /** Returns null if it ran the task, and otherwise why the client may have given this request up. */
    public @Nullable String actUnlessLate(Runnable act) {
        if (!connection.isOpen()) {
            return "its client has hung up";
        }
        if (claim != null) {
            return claim.actUnlessLate(act);
        }
        act.run();
        return null;
    }

    /** For the I/O thread. A hang-up counts as an answer. Whoever keeps the result doesn't keep the request. */
    public CompletableFuture<Void> whenAnswered() {
        CompletableFuture<Void> answered = new CompletableFuture<>();
        slot.whenReleased(() -> answered.complete(null));
        return answered;
    }

    /** If not, the connection is closed. A client that does still want the change then asks again on a new one. */
    public CompletableFuture<Boolean> isStillWanted() {
        return catchUpWithClient().thenApply(done -> actUnlessLate(() -> {})).handle((doubt, failure) -> {
            if (doubt != null || failure != null) {
                connection.hangUp(doubt != null ? doubt : "its check failed: " + failure);
            }
            return doubt == null && failure == null;
        });
    }

    /** The request must still be answered, so that it gives its memory back. */
    public void dropConnection(String reason) {
        connection.hangUp(reason);
    }

    /** Has the connection closed after this request's answer. Whoever keeps the result doesn't keep the connection. */
    public Runnable closerAfterAnswer() {
        Slot own = slot;
        return () -> own.last = true;
    }

    /** Its connection, if closing that in time spares its client an error. I/O thread only. */
    public @Nullable Retirable retirable() {
        return connection.retirable().applies() ? connection.retirable() : null;
    }

    private ChangeClaim claim() {
        return Objects.requireNonNull(claim, "a request that changes nothing has no claim");
    }
}
