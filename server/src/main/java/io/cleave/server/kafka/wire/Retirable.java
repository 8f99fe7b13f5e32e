package io.cleave.server.kafka.wire;

/**
 * A connection of librdkafka's, which shows its caller a refused admin call, but connects again by itself if it is closed between
 * two calls. Nothing is done to one that has carried records or a group member's requests. Thread-safe.
 */
public interface Retirable {
    /** Closes it once it has been quiet for a second. */
    void retireWhenQuiet();

    /** The same, but at once if it has no request open. */
    void retireNow();
}
