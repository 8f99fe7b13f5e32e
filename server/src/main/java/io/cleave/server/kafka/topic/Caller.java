package io.cleave.server.kafka.topic;

/** One connection, and what the {@link Controller} knew before the client had any answer on it. */
public final class Caller {
    /** Whether this node was the controller then, with no earlier one still at work. */
    final boolean metTheController;

    volatile long ringVersion;
    volatile long deletionsBefore;

    /** The name of its token, once it has asked for a deletion. */
    volatile String token = "";

    Caller(boolean metTheController, long ringVersion, long deletionsBefore) {
        this.metTheController = metTheController;
        this.ringVersion = ringVersion;
        this.deletionsBefore = deletionsBefore;
    }

    /** It can only become older. For the connection's query thread. */
    void backdateTo(Caller earlier) {
        long ring = Math.min(ringVersion, earlier.ringVersion);
        long deletions = Math.min(deletionsBefore, earlier.deletionsBefore);
        ringVersion = ring;
        deletionsBefore = deletions;
    }
}
