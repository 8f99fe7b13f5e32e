package io.cleave.server.kafka.memory;

import io.cleave.server.config.Allowance;

/**
 * How much of a node its clients can take up.
 *
 * @param requestBytes requests read and not yet answered, on all connections together
 * @param responseBytes responses being built or not yet sent, on all connections together
 * @param fetchBytes the records in one fetch's response
 * @param sessionTopics the topics of all fetch sessions together
 */
public record Limits(
        int threads, int connections, int requestBytes, int responseBytes, int fetchBytes, int sessionTopics) {
    private static final int MIB = 1 << 20;

    /** For any request but an append. Appends above it have memory of their own, and reach the node in parts. */
    public static final int MAX_REQUEST_BYTES = 8 * MIB;

    /** As on Kafka, unless that is over an eighth of the heap. Sarama puts all that it has for one broker into one request. */
    public static final int MAX_PRODUCE_BYTES = (int)
            Math.max(MAX_REQUEST_BYTES, Math.min(100 * MIB, Runtime.getRuntime().maxMemory() / 8));

    /** A backstop: no honest response comes near it, except a list of all topics, which has a bound of its own. */
    public static final int MAX_RESPONSE_BYTES = 128 * MIB;

    /** What a topic, a partition or a group that a request names is taken to cost while the request is open. */
    public static final int BYTES_PER_ENTRY = 400;

    /** For all of those together, however large the heap. More would keep the collector and the threads busy for seconds. */
    public static final int MAX_ENTRY_BYTES = 512 * MIB;

    /** A request that names no more is never refused. */
    public static final int FREE_ENTRIES = 16;

    public static final Limits SMALL = new Limits(1, 2048, 16 * MIB, 24 * MIB, MIB, 200_000);

    private static final int USUAL_CONNECTIONS = 8192;

    public static Limits of(Allowance allowance) {
        int shares = allowance.shares();
        // The other half is for files, peers and those who haven't logged in yet.
        long connections = Math.min((long) shares * USUAL_CONNECTIONS, allowance.descriptors() / 2);
        return new Limits(
                allowance.threads(),
                (int) Math.max(USUAL_CONNECTIONS, connections),
                shares * 64 * MIB,
                shares * 128 * MIB,
                2 * MIB,
                shares * 1_000_000);
    }

    public static Limits ofThisMachine(boolean small) {
        return small ? SMALL : of(Allowance.ofThisProcess());
    }

    /** For a node's port. Consumers keep their connections busy for ever, so a sixteenth more is left for everybody else. */
    public Limits withRoomForWriters() {
        return new Limits(
                threads, connections + connections / 16, requestBytes, responseBytes, fetchBytes, sessionTopics);
    }

    /** For the gateway inside a node, whose memory comes on top of the node's. */
    public Limits halved() {
        return new Limits(threads, connections, requestBytes / 2, responseBytes / 2, fetchBytes, sessionTopics / 2);
    }

    /** Requests that wait for another owner share the memory of the node's own clients, and mustn't hold those up. */
    public int relayedRequestBytes() {
        return requestBytes / 4;
    }

    /** For the names in a list of all topics. */
    public int listedNameBytes() {
        return responseBytes / 2;
    }

    public int requestBytesPerConnection() {
        return requestBytes / 4;
    }

    /** On top of {@code connections}. It is generous, since all of a node's clients log in at once after its restart. */
    public int unauthenticatedConnections() {
        return connections / 4;
    }
}
