package io.cleave.server.kafka.produce;

import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Gives the node a very large request's batches a slice at a time, each when the one before is answered. All at once they would
 * hold its thread, and fill its log's buffers, for as long as it takes to write 100 MiB.
 */
final class SlicedAppends {
    private static final int SLICE_BYTES = 4 << 20;

    interface Owners {
        /** @param answer runs on the I/O thread */
        void append(List<Append> appends, Consumer<List<Appended>> answer);
    }

    private final Owners owners;
    private final KafkaRequest request;
    private final List<Append> appends;
    private final boolean isAwaited;
    private final List<Appended> results = new ArrayList<>();
    private final CompletableFuture<List<Appended>> done = new CompletableFuture<>();

    private SlicedAppends(Owners owners, KafkaRequest request, List<Append> appends, boolean isAwaited) {
        this.isAwaited = isAwaited;
        this.owners = owners;
        this.request = request;
        this.appends = appends;
    }

    static boolean areNeededFor(KafkaRequest request) {
        return request.size() > Limits.MAX_REQUEST_BYTES;
    }

    /**
     * If slices are needed, call it within {@link KafkaRequest#inTurnOn}. The connection then starts no later request, which could
     * overtake one of them.
     *
     * @param isAwaited false for a producer that wants no answer, and may well hang up at once
     * @param answer runs on the I/O thread
     */
    static void append(
            Owners owners,
            KafkaRequest request,
            List<Append> appends,
            boolean isAwaited,
            Consumer<List<Appended>> answer) {
        if (!areNeededFor(request)) {
            owners.append(appends, answer);
            return;
        }
        SlicedAppends slices = new SlicedAppends(owners, request, appends, isAwaited);
        request.onIoThread(() -> {
            request.inTurnAfter(slices.done, answer);
            slices.sendNext();
        });
    }

    private void sendNext() {
        int end = results.size();
        for (int bytes = 0; end < appends.size() && bytes < SLICE_BYTES; end++) {
            bytes += Append.bytesOf(appends.subList(end, end + 1));
        }
        owners.append(List.copyOf(appends.subList(results.size(), end)), this::answered);
    }

    private void answered(List<Appended> slice) {
        results.addAll(slice);
        if (results.size() == appends.size()) {
            done.complete(results);
        } else if (isAwaited && request.hasLostItsClient()) {
            // It may be sending them again by now, and the rest mustn't land behind that.
            request.answerNothing();
        } else {
            sendNext();
        }
    }
}
