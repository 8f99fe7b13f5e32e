package io.cleave.lab.traffic;

/**
 * Which of a run's load machines this is. Each has topics of its own, and does all the writing and reading of those, so
 * it can check every one of its appends by itself and by one clock.
 */
public record Share(int index, int count) {
    public static final Share WHOLE = new Share(0, 1);
}
