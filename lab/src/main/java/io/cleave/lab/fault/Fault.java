package io.cleave.lab.fault;

import java.time.Duration;
import java.util.List;

/**
 * A fault with its victims chosen and everything made ready, so that striking takes microseconds.
 *
 * @param detail for people
 * @param repairs in order; none if it is for good
 */
public record Fault(String detail, Runnable strike, List<Repair> repairs) {
    /** A step towards the fault's end, taken {@code after} the strike or the step before. */
    public record Repair(Duration after, Runnable step) {}
}
