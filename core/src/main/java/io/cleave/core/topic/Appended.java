package io.cleave.core.topic;

/** The answer to an {@link Append}: if it is OK, the offset of its first record. */
public record Appended(Outcome outcome, long offset) {
    public static Appended without(Outcome outcome) {
        return new Appended(outcome, -1);
    }
}
