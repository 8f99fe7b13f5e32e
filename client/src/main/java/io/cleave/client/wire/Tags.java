package io.cleave.client.wire;

import io.cleave.core.ring.RingUpdate;

/**
 * Cleave's additions to the Kafka protocol: tagged fields at the top level of Metadata, Produce, Fetch and
 * ListOffsets, which stock clients neither send nor get.
 */
public final class Tags {
    /** In a request: the client's ring version, as 8 big-endian bytes. 0 asks for the whole ring. */
    public static final int RING_VERSION = 10_000;

    /**
     * In a response to such a request: an encoded {@link RingUpdate} since that version. It comes when the node's ring
     * is newer and the request was for Metadata or had a topic refused. A live reader gets it in place of those refusals.
     */
    public static final int RING_UPDATE = 10_001;

    /**
     * In a Fetch that opens a session, and empty: the reader takes records with a high watermark of -1. Those are sent as
     * soon as they are durable, while saying where a topic ends takes a further log write.
     */
    public static final int LIVE = 10_002;

    /** In a response to a live reader: the nodes that are copying topics from this one, each id as 4 big-endian bytes. */
    public static final int TAKERS = 10_003;

    /** In a Metadata request without topics, and empty: the node may hold it until it has a newer ring to tell of. */
    public static final int AWAIT_RING = 10_004;

    private Tags() {}
}
