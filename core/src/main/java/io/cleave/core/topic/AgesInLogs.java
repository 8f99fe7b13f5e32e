package io.cleave.core.topic;

import io.cleave.core.Futures;
import io.cleave.core.log.LogReader;
import io.cleave.core.topic.settings.RecordAges;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/** Finds how old a topic's records have become in their logs, so that the count doesn't begin again when the topic becomes kept. */
public final class AgesInLogs {
    private static final int STEPS_IN_RETENTION = 12;

    private AgesInLogs() {}

    /**
     * It only ever says too little of an age.
     *
     * @param agedEntries as {@code Logs.agedEntries}
     */
    public static CompletableFuture<RecordAges> of(
            KeptView view,
            long retentionMs,
            LogReader logs,
            LongFunction<CompletableFuture<LongUnaryOperator>> agedEntries,
            Executor worker) {
        RecordAges ages = new RecordAges();
        long[] oldBefore = {view.end()};
        int[] step = {0};
        return Futures.repeatWhile(
                        () -> oldBefore[0] > view.tailStart() && step[0] < STEPS_IN_RETENTION,
                        () -> {
                            long ageMs = retentionMs * ++step[0] / STEPS_IN_RETENTION;
                            Supplier<CompletableFuture<Long>> search = () -> view.tailStartUnder(
                                    logs, logId -> agedEntries.apply(logId).thenApply(aged -> aged.applyAsLong(ageMs)));
                            // One failed read among so many would otherwise cost all that was found.
                            return search.get()
                                    .exceptionallyComposeAsync(failure -> search.get(), worker)
                                    .thenAccept(offset -> {
                                        oldBefore[0] = Math.min(oldBefore[0], offset);
                                        if (oldBefore[0] > view.tailStart()) {
                                            ages.know(oldBefore[0], ageMs);
                                        }
                                    });
                        },
                        worker)
                .thenApply(done -> ages);
    }
}
