package io.cleave.server.kafka.group;

import io.cleave.core.group.ClientsChange;
import io.cleave.core.group.GroupError;
import io.cleave.core.ordering.OwnerClock;
import io.cleave.core.protocol.Directory.ChangeAnswer;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Decides which of one connection's changes go through the {@link ChangeRelay}, for a client that never looks for a group's new
 * coordinator. They go one at a time, so that none overtakes another. Thread-safe.
 */
final class RelayedChanges {
    private final ChangeRelay relay;
    private final long ringAtStart;
    private final AtomicBoolean isBusy = new AtomicBoolean();

    /** @param ringAtStart this node's, before the client had any answer */
    RelayedChanges(ChangeRelay relay, long ringAtStart) {
        this.relay = relay;
        this.ringAtStart = ringAtStart;
    }

    /** For a change that this node has refused, since it doesn't serve the group. The answer is empty if the change is late. */
    <R> void pass(KafkaRequest request, ClientsChange<R> change, Consumer<Optional<R>> answer) {
        Optional<R> refusal = Optional.of(change.request().failure(GroupError.NOT_COORDINATOR));
        if (relay.hasMovedSince(ringAtStart, change.request().groupId())) {
            // It may have been given up during the move. The client's next call comes over a new connection.
            request.closeAfterAnswer();
            answer.accept(refusal);
        } else if (relay.hasRoomFor(change.request()) && isBusy.compareAndSet(false, true)) {
            var unused = relay.pass(change, ringAtStart, OwnerClock.NONE)
                    .thenCompose(first -> first.isEmpty()
                            ? CompletableFuture.completedFuture(refusal)
                            : passIfStillWanted(request, change, first.get(), refusal))
                    .thenAccept(result -> {
                        isBusy.set(false);
                        answer.accept(result);
                    })
                    .exceptionally(request::fail);
        } else {
            answer.accept(refusal);
        }
    }

    private <R> CompletableFuture<Optional<R>> passIfStillWanted(
            KafkaRequest request, ClientsChange<R> change, ChangeAnswer first, Optional<R> refusal) {
        OwnerClock clock = first.clock().receivedAt(System.nanoTime());
        return request.lateness()
                .isStillWanted()
                .thenCompose(wanted -> wanted
                        ? relay.pass(change, ringAtStart, clock)
                        : CompletableFuture.completedFuture(Optional.empty()))
                .thenApply(last -> {
                    if (last.isEmpty()) {
                        request.lateness().dropConnection("the group's owner didn't answer its change");
                        return refusal;
                    }
                    GroupCalls.chargeFor(request).accept(last.get().writtenBytes());
                    return last.filter(answer -> !answer.late())
                            .map(answer -> ChangeRelay.resultOf(change.request(), answer));
                });
    }
}
