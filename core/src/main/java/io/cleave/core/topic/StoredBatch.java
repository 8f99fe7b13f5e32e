package io.cleave.core.topic;

/** A batch as it was appended, and the offsets that it was given. */
public record StoredBatch(long offset, int records, byte[] batch) {}
