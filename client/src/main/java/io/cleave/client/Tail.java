package io.cleave.client;

/** Follows any number of topics live, through splits and failovers. Any thread may use it. */
public interface Tail extends AutoCloseable {
    /** Delivers the topic's records from {@code offset} on. The topic needn't exist yet. */
    void follow(String topic, long offset);

    void unfollow(String topic);

    /** Like the other calls, it takes effect a moment later, so the handler may still get a few records. */
    @Override
    void close();
}
