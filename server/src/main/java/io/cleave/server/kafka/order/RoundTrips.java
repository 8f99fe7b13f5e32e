package io.cleave.server.kafka.order;

import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.jspecify.annotations.Nullable;

/**
 * Finds out how young one old connection's requests are. A member sends a heartbeat only once its last one has been answered,
 * and a sync only once its join has. So whatever follows the second of such a pair was sent after the first had arrived.
 *
 * <p>Every client needs its join's answer, but Java's consumer goes on sending heartbeats over a stalled connection. So its
 * heartbeats don't count, and the others' don't count against a move.
 */
final class RoundTrips {

    /** Times that lie before a request's sending, or 0: by any pair, and by a join and its sync. */
    record SentAfter(long pair, long join) {}

    /** The last request of a kind that begins a pair. */
    private static final class First {
        /** For the I/O thread. The other fields are for the query thread. */
        BooleanSupplier isAnswered = () -> false;

        @Nullable
        String member;

        long arrivedAt;

        /** When the first of the last whole pair arrived, or 0. */
        long pairBeganAt;
    }

    private final LongSupplier clock;
    private final First heartbeat = new First();
    private final First join = new First();

    RoundTrips(LongSupplier clock) {
        this.clock = clock;
    }

    /** On the I/O thread, for every request. */
    void note(KafkaRequest request, Executor queryThread) {
        switch (request.api()) {
            case HEARTBEAT -> {
                if (request.client().mayBeJavaConsumer()) {
                    return;
                }
                Supplier<String> member =
                        () -> request.parse(new HeartbeatRequestData()).memberId();
                end(heartbeat, member, queryThread);
                begin(heartbeat, request, member, queryThread);
            }
            case JOIN_GROUP ->
                begin(
                        join,
                        request,
                        () -> request.parse(new JoinGroupRequestData()).memberId(),
                        queryThread);
            case SYNC_GROUP ->
                end(join, () -> request.parse(new SyncGroupRequestData()).memberId(), queryThread);
            default -> {}
        }
    }

    /** For the query thread, about the connection's next request. */
    SentAfter sentAfter() {
        return new SentAfter(Math.max(heartbeat.pairBeganAt, join.pairBeganAt), join.pairBeganAt);
    }

    private void begin(First first, KafkaRequest request, Supplier<String> member, Executor queryThread) {
        first.isAnswered = request.lateness().progress()::wasAnsweredBeforeTheNextCame;
        long now = clock.getAsLong();
        queryThread.execute(() -> {
            first.member = member.get();
            first.arrivedAt = now;
        });
    }

    private void end(First first, Supplier<String> member, Executor queryThread) {
        if (first.isAnswered.getAsBoolean()) {
            queryThread.execute(() -> {
                if (member.get().equals(first.member)) {
                    first.pairBeganAt = Math.max(first.pairBeganAt, first.arrivedAt);
                }
            });
        }
    }
}
