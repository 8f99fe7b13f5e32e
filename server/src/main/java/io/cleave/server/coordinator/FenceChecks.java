package io.cleave.server.coordinator;

import io.cleave.core.Bugs;
import io.cleave.server.admin.Candidate.Standing;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Tells each asker the result of a check that began after it asked. One check is under way at a time, and serves all who
 * asked during the one before. Only for the coordinator's thread.
 */
final class FenceChecks {
    private static final int MAX_WAITING = 1024;

    private final Supplier<CompletableFuture<Standing>> check;
    private final Executor thread;
    private List<Consumer<Standing>> served = List.of();
    private List<Consumer<Standing>> waiting = new ArrayList<>();
    private boolean closed;

    FenceChecks(Supplier<CompletableFuture<Standing>> check, Executor thread) {
        this.check = check;
        this.thread = thread;
    }

    void ask(Consumer<Standing> asker) {
        if (closed || waiting.size() >= MAX_WAITING) {
            asker.accept(closed ? Standing.REPLACED : Standing.UNKNOWN);
            return;
        }
        waiting.add(asker);
        beginIfIdle();
    }

    /** The term is over, so those who wait had better ask its successor. */
    void close() {
        closed = true;
        tellServed(Standing.REPLACED);
        served = waiting;
        waiting = new ArrayList<>();
        tellServed(Standing.REPLACED);
    }

    private void beginIfIdle() {
        if (served.isEmpty() && !waiting.isEmpty()) {
            served = waiting;
            waiting = new ArrayList<>();
            var unused = check.get()
                    .whenComplete(Bugs.guarded((standing, failure) -> thread.execute(() -> {
                        tellServed(failure == null ? standing : Standing.UNKNOWN);
                        beginIfIdle();
                    })));
        }
    }

    private void tellServed(Standing standing) {
        List<Consumer<Standing>> askers = served;
        served = List.of();
        askers.forEach(asker -> asker.accept(standing));
    }
}
