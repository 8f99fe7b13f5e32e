package io.cleave.gateway.fetch;

import io.cleave.server.kafka.wire.Limits;

/** What all of a gateway's readers hold between their fetches. It belongs to the thread that serves fetches. */
public final class FetchMemory {
    private final Limits limits;
    private long resultBytes;
    private long topics;

    public FetchMemory(Limits limits) {
        this.limits = limits;
    }

    int maxResponseBytes() {
        return limits.fetchBytes();
    }

    boolean hasRoomForResults() {
        return resultBytes < limits.responseBytes() / 2;
    }

    /**
     * A reader that is waiting gets more room, so that results which nobody comes for can't keep it out. What it takes of that
     * is sent or dropped in the thread's next step.
     */
    boolean hasRoomForAwaitedResults() {
        return resultBytes < limits.responseBytes() * 3L / 4;
    }

    /** If not, a reader's topics are kept only while it has a fetch open. */
    boolean hasRoomForTopics() {
        return topics <= limits.sessionTopics();
    }

    void addBytes(long bytes) {
        resultBytes += bytes;
    }

    void addTopics(int count) {
        topics += count;
    }
}
