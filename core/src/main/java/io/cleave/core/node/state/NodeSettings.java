package io.cleave.core.node.state;

import io.cleave.core.rewrite.RewriteLimits;
import io.cleave.core.topic.TopicMemory;
import io.cleave.core.transaction.ProducerEpoch;
import java.time.Duration;

/**
 * A node's rhythms and sizes.
 *
 * @param linger the time between two log writes while they are small; a busy log writes more often
 * @param checkpointBytes the least that the log grows between the starts of two checkpoints
 * @param checkpointAge how old the last checkpoint may get, however little the log grows. A short retention lowers it
 * @param chunkTopics the topics that make a stretch of background work, which bounds how long appends wait behind it
 * @param relayAbove the appends a second, in small requests, above which writers are sent to relays; 0 is never
 * @param relayBytes how much it may hold as a relay, for owners that are behind. Its carriers may hold half as much for such owners
 * @param lastEpoch after which a transactional producer gets a new id. Only tests lower it
 * @param packsAlways whether even a node with few topics packs them after each turn, so that simulations find stale references
 */
public record NodeSettings(
        Duration linger,
        int checkpointBytes,
        Duration checkpointAge,
        int chunkTopics,
        TopicMemory memory,
        int relayAbove,
        int relayBytes,
        RewriteLimits rewrites,
        int lastEpoch,
        boolean packsAlways) {
    private static final TopicMemory USUAL_MEMORY = TopicMemory.ofHeap(4L << 30);

    public NodeSettings(Duration linger, int checkpointBytes, Duration checkpointAge, int chunkTopics) {
        this(linger, checkpointBytes, checkpointAge, chunkTopics, true);
    }

    private NodeSettings(
            Duration linger, int checkpointBytes, Duration checkpointAge, int chunkTopics, boolean packsAlways) {
        this(
                linger,
                checkpointBytes,
                checkpointAge,
                chunkTopics,
                USUAL_MEMORY,
                0,
                4 << 20,
                RewriteLimits.of(USUAL_MEMORY),
                ProducerEpoch.LAST_EPOCH,
                packsAlways);
    }

    public static NodeSettings of(Duration linger, Duration checkpointAge) {
        return new NodeSettings(linger, 4 << 20, checkpointAge, 512, false);
    }

    /** Topics that count for less in all stay objects. */
    public long unpackedBytes() {
        return packsAlways ? 0 : memory.unpackedBytes();
    }

    public NodeSettings withMemory(TopicMemory other) {
        return new NodeSettings(
                linger,
                checkpointBytes,
                checkpointAge,
                chunkTopics,
                other,
                relayAbove,
                relayBytes,
                RewriteLimits.of(other),
                lastEpoch,
                packsAlways);
    }

    public NodeSettings withRelayAbove(int requestsPerSecond) {
        return new NodeSettings(
                linger,
                checkpointBytes,
                checkpointAge,
                chunkTopics,
                memory,
                requestsPerSecond,
                relayBytes,
                rewrites,
                lastEpoch,
                packsAlways);
    }

    public NodeSettings withRelayBytes(int bytes) {
        return new NodeSettings(
                linger,
                checkpointBytes,
                checkpointAge,
                chunkTopics,
                memory,
                relayAbove,
                bytes,
                rewrites,
                lastEpoch,
                packsAlways);
    }

    public NodeSettings withRewrites(RewriteLimits other) {
        return new NodeSettings(
                linger,
                checkpointBytes,
                checkpointAge,
                chunkTopics,
                memory,
                relayAbove,
                relayBytes,
                other,
                lastEpoch,
                packsAlways);
    }

    public NodeSettings withLastEpoch(int epoch) {
        return new NodeSettings(
                linger,
                checkpointBytes,
                checkpointAge,
                chunkTopics,
                memory,
                relayAbove,
                relayBytes,
                rewrites,
                epoch,
                packsAlways);
    }
}
