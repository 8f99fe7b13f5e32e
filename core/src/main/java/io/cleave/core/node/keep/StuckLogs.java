package io.cleave.core.node.keep;

import io.cleave.core.archive.Archive;
import io.cleave.core.log.LogReader;
import io.cleave.core.table.LogCut;
import io.cleave.core.topic.KeptView;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** Finds logs that a round must do without for the sake of a topic that can't be rewritten. */
final class StuckLogs {
    private StuckLogs() {}

    /** Those of its archive first, since the tail may move once the archive needn't. */
    static CompletableFuture<List<Long>> of(KeptView view, LogCut cut, LogReader logs) {
        List<Long> ofArchive = view.archive().needs().stream()
                .filter(need -> need.firstEntry() < cut.of(need.logId()))
                .map(Archive.Need::logId)
                .toList();
        if (!ofArchive.isEmpty()) {
            return CompletableFuture.completedFuture(ofArchive);
        }
        // The search of the index ends in the log where it meets the cut, or a node that can't be read.
        AtomicReference<List<Long>> last = new AtomicReference<>(List.of());
        return view.tailStartUnder(logs, logId -> {
                    last.set(List.of(logId));
                    return CompletableFuture.completedFuture(cut.of(logId));
                })
                .handle((start, unreadable) -> unreadable != null || start > view.tailStart() ? last.get() : List.of());
    }
}
