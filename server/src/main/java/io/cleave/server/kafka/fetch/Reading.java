package io.cleave.server.kafka.fetch;

import io.cleave.core.log.LogReader;
import io.cleave.core.topic.StoredBatch;
import io.cleave.server.kafka.api.Batches;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Reads records for a poll's topics until its response is full. Nobody knows how large a topic's next batch is until it
 * has been read, so reads go out in waves that grow only while the batches turn out small.
 */
final class Reading {
    private static final int FIRST_WAVE = 16;
    private static final int LARGEST_WAVE = 256;

    private final LogReader logs;
    private final Executor thread;
    private final List<Finding> backlogs;
    private final Runnable done;
    private int next;
    private int bytesLeft;
    private int largestBatchBytes = 1;
    private boolean empty = true;
    private boolean full;

    Reading(LogReader logs, Executor thread, List<Finding> backlogs, int maxBytes, Runnable done) {
        this.logs = logs;
        this.thread = thread;
        this.backlogs = backlogs;
        this.bytesLeft = maxBytes;
        this.done = done;
    }

    void run() {
        while (next < backlogs.size() && !full) {
            int size = next == 0 ? FIRST_WAVE : Math.max(1, Math.min(LARGEST_WAVE, bytesLeft / largestBatchBytes));
            List<Finding> wave = backlogs.subList(next, Math.min(backlogs.size(), next + size));
            next += wave.size();
            List<CompletableFuture<List<StoredBatch>>> reads = new ArrayList<>(wave.size());
            for (Finding finding : wave) {
                reads.add(finding.read(logs, bytesLeft / wave.size()));
            }
            CompletableFuture<Void> all = CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new));
            if (!all.isDone()) {
                all.whenComplete((ignored, failure) -> thread.execute(() -> {
                    collect(wave, reads);
                    run();
                }));
                return;
            }
            collect(wave, reads);
        }
        done.run();
    }

    private void collect(List<Finding> wave, List<CompletableFuture<List<StoredBatch>>> reads) {
        for (int i = 0; i < wave.size(); i++) {
            if (reads.get(i).isCompletedExceptionally()) {
                wave.get(i).unreadable();
                // Another wave would probably wait just as long, and fail as well.
                full = true;
            } else {
                keepWhatFits(wave.get(i), reads.get(i).join());
            }
        }
    }

    /** A response's first batch is sent whatever its size, or a reader could be stuck in front of it. */
    private void keepWhatFits(Finding finding, List<StoredBatch> batches) {
        int count = 0;
        int bytes = 0;
        for (StoredBatch stored : batches) {
            int size = stored.batch().length;
            largestBatchBytes = Math.max(largestBatchBytes, size);
            if (!empty && bytes + size > bytesLeft) {
                full = true;
                break;
            }
            empty = false;
            count++;
            bytes += size;
        }
        bytesLeft -= bytes;
        full |= bytesLeft <= 0;
        finding.give(Batches.join(batches.subList(0, count), bytes));
    }
}
