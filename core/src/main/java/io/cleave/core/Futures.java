package io.cleave.core;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Ways to combine futures that the JDK lacks. */
public final class Futures {
    private Futures() {}

    /** Starts the work for every input at once, and gives the results in their order. */
    public static <I, R> CompletableFuture<List<R>> all(List<I> inputs, Function<I, CompletableFuture<R>> work) {
        List<CompletableFuture<R>> started = new ArrayList<>(inputs.size());
        List<R> ready = new ArrayList<>(inputs.size());
        for (I input : inputs) {
            CompletableFuture<R> result = work.apply(input);
            started.add(result);
            if (result.isDone() && !result.isCompletedExceptionally()) {
                ready.add(result.join());
            }
        }
        if (ready.size() == started.size()) {
            return CompletableFuture.completedFuture(ready);
        }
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

    /** What went wrong, without the wrapper that a future puts round it. */
    public static String messageOf(Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        return Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    }
}
