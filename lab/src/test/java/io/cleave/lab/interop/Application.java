package io.cleave.lab.interop;

/** Somebody else's program that keeps its state in topics, with a model of what that state should be. */
interface Application extends AutoCloseable {
    /** Gives it a little more input. What the first step gives is never written again. */
    void feed(int step) throws Exception;

    /** Has it suffer a fault of its own, if it promises to survive those. */
    default void disturb() {}

    /** Waits until it has dealt with all its input as the model says. */
    void check() throws Exception;

    /** Stops it, and takes away everything that it could restore its state from but its own topics. */
    void stopAndWipe() throws Exception;

    void start() throws Exception;

    @Override
    void close();
}
