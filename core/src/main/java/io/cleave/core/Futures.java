package io.cleave.core;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Ways to combine futures that the JDK lacks. */
public final class Futures {
    private Futures() {}

    /** Starts the work for every input at once, and gives the results in their order. */
    public static <I, R> CompletableFuture<List<R>> all(List<I> inputs, Function<I, CompletableFuture<R>> work) {
        List<CompletableFuture<R>> started = inputs.stream().map(work).toList();
        return CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> started.stream().map(CompletableFuture::join).toList());
    }

    /** The same, with the results joined into one list. */
    public static <I, R> CompletableFuture<List<R>> allJoined(
            List<I> inputs, Function<I, CompletableFuture<List<R>>> work) {
        return all(inputs, work)
                .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
    }

    /** Runs one step after another. All but the first begin as tasks of the executor, so the stack doesn't grow. */
    public static CompletableFuture<Void> repeatWhile(
            BooleanSupplier more, Supplier<CompletableFuture<?>> step, Executor executor) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        new Runnable() {
            @Override
            public void run() {
                if (!more.getAsBoolean()) {
                    done.complete(null);
                    return;
                }
                var unused = step.get().thenRunAsync(this, executor).exceptionally(failure -> {
                    done.completeExceptionally(failure);
                    return null;
                });
            }
        }.run();
        return done;
    }
}
