package io.cleave.server.loss;

/** For a test whose faults are all tolerated, so that any report is a false alarm or a bug. */
public final class NoLosses implements Losses {
    @Override
    public boolean report(String subject, String text) {
        throw new AssertionError("a loss was reported: " + text);
    }
}
