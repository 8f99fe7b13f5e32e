package io.cleave.server.kafka.common;

import io.cleave.core.ordering.Asker;
import io.cleave.core.ordering.Change;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The client that a change is made for. */
public interface Requester {

    /** For orders that change nothing. No change is ever sent for it. */
    Requester NOBODY = () -> CompletableFuture.completedFuture(false);

    static Requester of(KafkaRequest request) {
        return new Requester() {
            @Override
            public CompletableFuture<Boolean> isStillWaiting() {
                return request.lateness().isStillWanted();
            }

            @Override
            public Asker asking(Change.Kind purpose) {
                return new Asker(purpose, request.lateness().attempt());
            }

            @Override
            public void logged(int bytes) {
                request.access().principal().chargeTopicWrite(bytes);
            }

            @Override
            public void wasLate() {
                request.lateness().dropConnection("its client may have given it up, and it would undo a later change");
            }
        };
    }

    /** Asked after the change has got its ticket or its topic's life, and before it is sent. The future always succeeds. */
    CompletableFuture<Boolean> isStillWaiting();

    /** What its orders tell the topic's owner, or null if they aren't to be judged and noted there. */
    default @Nullable Asker asking(Change.Kind purpose) {
        return null;
    }

    /** Its orders have put so much into an owner's log. */
    default void logged(int bytes) {}

    /** An owner has refused one of its orders as late. A client that does still want it must use a new connection. */
    default void wasLate() {}
}
