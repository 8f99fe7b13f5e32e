package io.cleave.client;

import io.cleave.core.ring.Address;
import io.cleave.core.ring.Ring;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A client that holds the ring, so that it needs no look-up for a topic. Any thread may use it. Futures complete on the
 * client's own thread, so what is chained to them must not block. An illegal name or an oversized value throws {@link
 * IllegalArgumentException}.
 */
public final class CleaveClient implements AutoCloseable {
    public static final int MAX_VALUE_BYTES = 1 << 20;

    private CleaveClient() {}

    /** @param nodes HOST:PORT of one or more nodes, with commas */
    public static CleaveClient connect(String nodes) {
        return connect(
                Arrays.stream(nodes.split(","))
                        .map(String::strip)
                        .map(Address::parse)
                        .toList(),
                ClientOptions.DEFAULTS);
    }

    /** Returns at once. Requests wait until one of {@code nodes} has answered. */
    public static CleaveClient connect(List<Address> nodes, ClientOptions options) {
        return new CleaveClient();
    }

    /**
     * Appends exactly once, after this client's earlier appends to the topic, which is created if need be. Blocks while
     * the buffer is full. Leave {@code value} alone until the future completes.
     *
     * @return the record's offset, or an {@link AppendException}
     */
    public CompletableFuture<Long> append(String topic, byte[] value) {
        throw new UnsupportedOperationException();
    }

    /** Like {@link #append}, but never blocks: if the buffer is full, it appends nothing and returns empty. */
    public Optional<CompletableFuture<Long>> tryAppend(String topic, byte[] value) {
        throw new UnsupportedOperationException();
    }

    /** The offset that the topic's next record would get: 0 if there is no such topic. */
    public CompletableFuture<Long> endOffset(String topic) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<Map<String, Long>> endOffsets(Collection<String> topics) {
        throw new UnsupportedOperationException();
    }

    /** Some records from {@code offset} on, about a megabyte at most. Empty only if the topic ends there. */
    public CompletableFuture<List<TopicRecord>> read(String topic, long offset) {
        throw new UnsupportedOperationException();
    }

    /**
     * Reads each topic from its start to where it ended when its turn came. Thousands are read at once, and names are
     * drawn only as needed, on the client's thread, so there may be millions. A topic that doesn't exist is empty.
     */
    public CompletableFuture<Void> readAll(Iterable<String> topics, RecordHandler handler) {
        throw new UnsupportedOperationException();
    }

    /** A tail that follows no topic yet. */
    public Tail tail(RecordHandler handler) {
        throw new UnsupportedOperationException();
    }

    /** Completes with false if the topic was there already. */
    public CompletableFuture<Boolean> create(String topic) {
        throw new UnsupportedOperationException();
    }

    /** Completes with false if there was no such topic. */
    public CompletableFuture<Boolean> delete(String topic) {
        throw new UnsupportedOperationException();
    }

    /** The ring that the client routes by now: {@link Ring#UNKNOWN} until a node has answered. */
    public Ring ring() {
        throw new UnsupportedOperationException();
    }

    /** Fails whatever is still unanswered, so wait for the futures that matter first. */
    @Override
    public void close() {}
}
