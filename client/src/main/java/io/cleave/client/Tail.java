package io.cleave.client;

/** Follows any number of topics live, through splits and failovers. Any thread may use it. */
public interface Tail extends AutoCloseable {
    /** Delivers the records of the topic's partition 0 from {@code offset} on. The topic needn't exist yet. */
    default void follow(String topic, long offset) {
        follow(topic, 0, offset);
    }

    void follow(String topic, int partition, long offset);

    /** The same, but the handler is given a {@link StalePositionException} if the position is from a deleted topic. */
    void follow(Position from);

    default void unfollow(String topic) {
        unfollow(topic, 0);
    }

    void unfollow(String topic, int partition);

    /** Like the other calls, it takes effect a moment later, so the handler may still get a few records. */
    @Override
    void close();
}
