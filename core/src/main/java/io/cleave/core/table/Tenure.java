package io.cleave.core.table;

/** An earlier owner of a range, and the epoch at which the table gave it the range. */
public record Tenure(Incarnation holder, long epoch) {}
