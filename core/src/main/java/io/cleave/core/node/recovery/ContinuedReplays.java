package io.cleave.core.node.recovery;

import io.cleave.core.Bugs;
import io.cleave.core.Futures;
import io.cleave.core.item.ItemMap;
import io.cleave.core.node.state.Continuation;
import io.cleave.core.node.state.NodeEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Applies the changes in closed logs whose writers died before they had rewritten what they served. One reading of a log does
 * for all the ranges that are asked for together.
 */
public final class ContinuedReplays {
    private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();

    /** One range on its way through one log. */
    public static final class Job {
        private final Continuation continuation;
        private final long recordedForNanos;
        private final Pass pass;

        private Job(Continuation continuation, long recordedForNanos, Pass pass) {
            this.continuation = continuation;
            this.recordedForNanos = recordedForNanos;
            this.pass = pass;
        }

        /** Null until the log has been read. It may be taken only once. */
        public @Nullable Estate take() {
            if (pass.replay == null || !pass.isDone) {
                return null;
            }
            Estate read = pass.replay.takeEstate(continuation.range(), continuation.epoch());
            return new Estate(
                    read.items(), read.epoch(), read.lastStamp(), recordedForNanos, read.lostAt(), read.isDamaged());
        }

        public long bytesReplayed() {
            return pass.replay == null ? 0 : pass.replay.bytes();
        }

        /** Why the last read failed, or nothing. */
        public String failure() {
            return pass.failure;
        }

        public long failedReads() {
            return pass.failures;
        }
    }

    private static final class Pass {
        final long logId;
        final long end;
        final Map<Continuation, Estate> bases = new LinkedHashMap<>();

        /** Null while ranges may still join. */
        @Nullable
        Replay replay;

        /** Belongs to the background while it is being read. */
        long next = Long.MAX_VALUE;

        boolean isReading;
        boolean isDone;
        long retryAtNanos = Long.MIN_VALUE;
        long failures;
        String failure = "";

        Pass(long logId, long end) {
            this.logId = logId;
            this.end = end;
        }
    }

    private final NodeEnvironment environment;
    private final List<Pass> passes = new ArrayList<>();

    public ContinuedReplays(NodeEnvironment environment) {
        this.environment = environment;
    }

    /** @param whole a replay of the closed log, which has met the continuation */
    public Job apply(Replay whole, Continuation continuation, Estate base) {
        Pass pass = passes.stream()
                .filter(each -> each.logId == whole.logId() && each.replay == null)
                .findFirst()
                .orElseGet(() -> {
                    passes.add(new Pass(whole.logId(), whole.end()));
                    return passes.get(passes.size() - 1);
                });
        pass.bases.put(continuation, base);
        pass.next = Math.min(pass.next, continuation.entry());
        return new Job(continuation, Math.min(base.recordedForNanos(), whole.recordedForNanos()), pass);
    }

    /** Begins the reads that are due, and returns when to be called again. */
    public long step() {
        long wakeAt = Long.MAX_VALUE;
        passes.removeIf(pass -> pass.isDone);
        for (Pass pass : passes) {
            if (!pass.isReading && environment.clock().nanos() >= pass.retryAtNanos) {
                read(pass);
            } else if (!pass.isReading) {
                wakeAt = Math.min(wakeAt, pass.retryAtNanos);
            }
        }
        return wakeAt;
    }

    private void read(Pass pass) {
        Replay replay = pass.replay != null ? pass.replay : replayFor(pass);
        pass.replay = replay;
        pass.isReading = true;
        new LogScan(environment.logs(), pass.logId, environment.background())
                .forwards(pass.next, pass.end, (entry, bytes) -> {
                    Bugs.guarded(() -> replay.applyOrPassOver(entry, bytes, new ItemMap()))
                            .run();
                    pass.next = entry + 1;
                    return true;
                })
                .whenCompleteAsync(Bugs.guarded((unused, failure) -> ended(pass, failure)), environment.mailbox());
    }

    private static Replay replayFor(Pass pass) {
        Replay replay = new Replay(
                pass.logId,
                pass.bases.keySet().stream().map(Continuation::range).toList());
        pass.bases.forEach(replay.bases()::give);
        pass.bases.clear();
        return replay;
    }

    private void ended(Pass pass, @Nullable Throwable failure) {
        pass.isReading = false;
        pass.isDone = failure == null;
        if (failure != null) {
            pass.failures++;
            pass.failure = Futures.messageOf(failure);
            pass.retryAtNanos = environment.clock().nanos() + RETRY_NANOS;
        }
    }
}
