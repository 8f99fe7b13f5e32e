package io.cleave.core;

/** Time, handed to the state machines so that a simulator can be in charge of it. Safety never depends on it. */
public interface Clock {
    /** Never goes backwards, and means nothing to another process. */
    long nanos();

    /** For people and for expiry. */
    long wallMillis();
}
