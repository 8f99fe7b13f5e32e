package io.cleave.core;

import java.util.ConcurrentModificationException;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A future or a timer keeps an exception to itself, and its work stays undone. So a chain of futures that nobody awaits ends in
 * {@link #report}, and a timer's task or a last {@code whenComplete} is {@link #guarded}.
 */
public final class Bugs {
    /** It is global, since a callback may run on any library's thread. */
    private static volatile Consumer<Throwable> handler = bug -> {};

    private Bugs() {}

    /** For a process's main method. */
    public static void handleWith(Consumer<Throwable> ofProcess) {
        handler = ofProcess;
    }

    /** It passes over what a fault, damaged bytes or a stop can cause. */
    public static <T> @Nullable T report(Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        if (isBug(cause)) {
            handler.accept(cause);
        }
        return null;
    }

    public static Runnable guarded(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                report(e);
                throw e;
            }
        };
    }

    /** The failure that the callback is given is its own to judge. */
    public static <T> BiConsumer<T, Throwable> guarded(BiConsumer<T, Throwable> callback) {
        return (value, failure) ->
                guarded(() -> callback.accept(value, failure)).run();
    }

    private static boolean isBug(Throwable cause) {
        return cause instanceof Invariant.Broken
                || cause instanceof NullPointerException
                || cause instanceof IndexOutOfBoundsException
                || cause instanceof NoSuchElementException
                || cause instanceof ClassCastException
                || cause instanceof ArithmeticException
                || cause instanceof ConcurrentModificationException
                || cause instanceof StackOverflowError
                || cause instanceof AssertionError;
    }
}
