package io.cleave.server.admin.api;

import java.util.Objects;

/**
 * One partition and its last measured load.
 *
 * @param first its first hash, as {@link HashRange#format} writes it
 * @param owner a node's id, or -1
 * @param busiestTopic empty if it is idle
 */
public record PartitionView(
        long id,
        String first,
        String last,
        int owner,
        long epoch,
        State state,
        long topics,
        double appendsPerSecond,
        double bytesPerSecond,
        LoadView load,
        String busiestTopic,
        double busiestTopicAppendsPerSecond) {

    public PartitionView {
        load = Objects.requireNonNullElse(load, LoadView.NONE);
    }

    public enum State {
        SERVING,
        /** Served as usual, while a split, move or merge copies it. */
        SPLITTING,
        /** Passing between two live nodes after a cutover. */
        HANDING_OVER,
        /** Its heir is reading its last owner's log. */
        RECOVERING,
        /** It has no live owner. */
        OFFLINE
    }
}
