package io.cleave.gateway.fetch;

import io.cleave.core.ring.PartitionRef;
import io.cleave.server.kafka.memory.Limits;

/** What all of a gateway's readers hold, as one token's readers see it. It belongs to the thread that serves fetches. */
public final class FetchMemory {
    /** A fetch may always follow this many topics, so no reader ever stands still. */
    private static final int FEWEST_TOPICS = 8;

    /** What a followed topic takes of the heap, if its name is short. A longer name counts as a part of another topic. */
    private static final int BYTES_PER_TOPIC = 400;

    private static final int SHORT_NAME = 32;

    /** The rest is for what other requests name, for requests and results, and for the collector to work in. */
    private static final int HEAP_SHARE = 5;

    private static final class Whole {
        long resultBytes;
        long topicBytes;
    }

    private final Limits limits;
    private final Whole whole;
    private final long maxTopics;
    private long ownTopicBytes;

    public FetchMemory(Limits limits) {
        this(limits, Runtime.getRuntime().maxMemory());
    }

    FetchMemory(Limits limits, long heapBytes) {
        this(limits, Math.min(limits.sessionTopics(), heapBytes / HEAP_SHARE / BYTES_PER_TOPIC), new Whole());
    }

    private FetchMemory(Limits limits, long maxTopics, Whole whole) {
        this.maxTopics = maxTopics;
        this.limits = limits;
        this.whole = whole;
    }

    /** The same memory, for the readers of another token. */
    public FetchMemory newShare() {
        return new FetchMemory(limits, maxTopics, whole);
    }

    int maxResponseBytes() {
        return limits.fetchBytes();
    }

    int maxTopicsInAFetch() {
        return limits.sessionTopics();
    }

    boolean isMostlyFree() {
        return whole.resultBytes < limits.responseBytes() / 4;
    }

    boolean hasRoomForResults() {
        return whole.resultBytes < limits.responseBytes() / 2;
    }

    /**
     * A reader that is waiting gets more room, so that results which nobody comes for can't keep it out. What it takes of that
     * is sent or dropped in the thread's next step.
     */
    boolean hasRoomForAwaitedResults() {
        return whole.resultBytes < limits.responseBytes() * 3L / 4;
    }

    /** If not, a reader's topics are kept only while it has a fetch open. */
    boolean hasRoomForTopics() {
        return whole.topicBytes / BYTES_PER_TOPIC <= maxTopics;
    }

    /**
     * How many more topics one fetch may follow. Beyond the limit for sessions, open fetches have a reserve of a quarter. A
     * token must leave a ninth of what it holds to the others, and a fetch takes a quarter of the rest.
     */
    long roomForTopics() {
        long topics = whole.topicBytes / BYTES_PER_TOPIC;
        long withinLimit = Math.max(0, maxTopics - topics);
        long left = maxTopics * 5 / 4 - topics;
        long forToken = (9 * left - ownTopicBytes / BYTES_PER_TOPIC) / 10;
        return Math.max(FEWEST_TOPICS, withinLimit + (forToken - withinLimit) / 4);
    }

    void addBytes(long bytes) {
        whole.resultBytes += bytes;
    }

    /** @param count 1 or -1 */
    void addTopic(PartitionRef name, int count) {
        long bytes = (long) BYTES_PER_TOPIC + Math.max(0, name.topic().length() - SHORT_NAME);
        whole.topicBytes += count * bytes;
        ownTopicBytes += count * bytes;
    }
}
