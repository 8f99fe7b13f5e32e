package io.cleave.core.node;

import java.time.Duration;

/**
 * A node's rhythms and sizes.
 *
 * @param linger the time between two log writes while they are small; a busy log writes up to five times as often
 * @param checkpointBytes the least that the log grows between the starts of two checkpoints
 * @param checkpointAge how old the last checkpoint may get, however little the log grows
 * @param chunkTopics the most topics copied or surveyed at a stretch, which bounds how long appends wait behind it
 */
public record NodeSettings(Duration linger, int checkpointBytes, Duration checkpointAge, int chunkTopics) {
    public static NodeSettings of(Duration linger, Duration checkpointAge) {
        return new NodeSettings(linger, 4 << 20, checkpointAge, 512);
    }
}
