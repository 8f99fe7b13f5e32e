package io.cleave.core.topic;

import io.cleave.core.Futures;
import io.cleave.core.archive.Extent;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.log.SoundEntries;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;

/** Finds the logs in which a kept topic leads to entries that may be lost, and how much of each must be moved to be rid of those. */
public final class LossCut {
    private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

    private final KeptView view;
    private final IndexedView tail;
    private final LogReader logs;
    private final LongFunction<CompletableFuture<SoundEntries>> soundEntries;
    private final Map<Long, Long> cut = new ConcurrentHashMap<>();

    public LossCut(KeptView view, LogReader logs, LongFunction<CompletableFuture<SoundEntries>> soundEntries) {
        this.view = view;
        this.logs = logs;
        this.soundEntries = soundEntries;
        tail = (IndexedView) view.tail();
    }

    /** By log id, the first entry that can stay. It is empty if no loss has touched the topic. */
    public CompletableFuture<Map<Long, Long>> find() {
        return lookAtArchive()
                .thenCompose(done -> view.archive().hasLapsed()
                        ? DONE
                        : lookAt(Pointer.readAll(new ByteReader(tail.edge())), view.end()))
                .thenApply(done -> cut);
    }

    private CompletableFuture<Void> lookAtArchive() {
        Extent root = view.archive().root();
        if (root == null || root.end() <= view.deletedBefore()) {
            return DONE;
        }
        return Futures.all(view.archive().needs(), need -> note(need.logId(), need.firstEntry()))
                .thenCompose(noted -> root.isGap()
                        ? DONE
                        : note(root.position().logId(), root.position().entry()))
                .thenCompose(noted -> unlessGone(view.archiveIn(logs).segmentsOf(root)))
                .thenCompose(segments -> Futures.all(
                        segments.stream().filter(each -> !each.isGap()).toList(),
                        each -> note(each.position().logId(), each.position().entry())))
                .thenCompose(noted -> DONE);
    }

    private CompletableFuture<Void> lookAt(List<Pointer> pointers, long end) {
        CompletableFuture<Void> all = DONE;
        long lastLog = 0;
        for (int i = 0; i < pointers.size(); i++) {
            Pointer pointer = pointers.get(i);
            long until = Pointer.endOf(pointers, i, end);
            if (until > view.tailStart()) {
                // What lies between two pointers into one log is sound if they both are.
                boolean isBetween = !pointer.mixed() && pointer.position().logId() == lastLog;
                all = all.thenCompose(before -> note(
                                pointer.position().logId(), pointer.position().entry()))
                        .thenCompose(noted -> pointer.level() == 0 || isBetween
                                ? DONE
                                : unlessGone(tail.childrenOf(logs, pointer, until))
                                        .thenCompose(children -> lookAt(children, until)));
                lastLog = pointer.position().logId();
            }
        }
        return all;
    }

    private CompletableFuture<Void> note(long logId, long entry) {
        return soundEntries.apply(logId).thenAccept(sound -> {
            if (entry < sound.from() || entry >= sound.to()) {
                cut.merge(logId, entry >= sound.to() ? Long.MAX_VALUE : sound.from(), Math::max);
            }
        });
    }

    /** What is gone has been noted itself, and the rewrite finds out what that costs. */
    private static <T> CompletableFuture<List<T>> unlessGone(CompletableFuture<List<T>> read) {
        return read.exceptionallyCompose(failure -> LostEntryException.isGoneForGood(failure)
                ? CompletableFuture.completedFuture(List.of())
                : CompletableFuture.failedFuture(failure));
    }
}
