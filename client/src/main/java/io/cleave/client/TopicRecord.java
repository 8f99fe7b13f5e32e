package io.cleave.client;

/**
 * A record as it was read.
 *
 * @param timestamp when its writer sent it, in milliseconds since 1970
 */
public record TopicRecord(String topic, long offset, long timestamp, byte[] value) {}
