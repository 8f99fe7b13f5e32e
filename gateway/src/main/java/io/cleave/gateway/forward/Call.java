package io.cleave.gateway.forward;

import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * A client's request, as items that each belong to the owner of a hash. The {@link Forwarder} sends each owner its
 * items, and follows the ring with those that are refused. For a request with a single key, use {@link VerbatimCall}.
 *
 * @param <T> an item, such as one topic of the request
 */
public interface Call<T> {
    /** So many partitions fit into a request of 5 MB, even if each comes with the longest name of a topic. */
    int PARTITIONS_PER_REQUEST = 16_384;

    List<T> items();

    /** An owner that has more items gets several requests. */
    default int itemsPerRequest() {
        return Integer.MAX_VALUE;
    }

    /** Empty if any node can serve the item. */
    OptionalLong hashOf(T item);

    RetryPolicy policy();

    /** A new message for one node. */
    ApiMessage request(List<T> items);

    /** Takes a node's response, and returns the items that it refused because it isn't their owner. */
    List<T> answered(List<T> items, ApiMessage response);

    /**
     * Their owner's build doesn't offer the request, and may hang up on it. Returns whether the items are settled without it.
     */
    default boolean settleWithoutOwner(List<T> items) {
        return false;
    }

    /** An attempt got no answer. It may take effect, whatever a later one is told. */
    default void wentUnanswered() {}

    /** These items will get no answer. If {@code inDoubt}, an attempt went unanswered and may have taken effect. */
    void failed(List<T> items, boolean inDoubt);

    /** Every item has been answered or has failed. */
    void finish();
}
