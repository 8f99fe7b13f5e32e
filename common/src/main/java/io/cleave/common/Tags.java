package io.cleave.common;

import io.cleave.core.ring.RingUpdate;
import java.util.Comparator;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.RawTaggedField;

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
     * In a Fetch that opens a session: the reader takes records with a high watermark of -1. Those are sent as
     * soon as they are durable, while saying where a topic ends takes a further log write. With a byte, it also takes {@link #NEXT_OFFSET}.
     */
    public static final int LIVE = 10_002;

    /** In a response to a live reader or to an append: the nodes that are copying topics from this one, each id as 4 big-endian bytes. */
    public static final int DESTINATIONS = 10_003;

    /** In a Metadata request without topics, and empty: the node may hold it until it has a newer ring to tell of. */
    public static final int AWAIT_RING = 10_004;

    /**
     * In a Produce response: the owner's ticket, a byte that counts its destinations' tickets, those tickets, and then the id of
     * each node through which to send it appends, as 4 big-endian bytes. With no id, or without this in a direct response,
     * appends should come directly. A relay that answers without it couldn't reach the owner.
     */
    public static final int RELAY_ADVICE = 10_005;

    /** In a Produce request: the 16 bytes of a ticket. The node is to relay the request to the owner that issued it. */
    public static final int RELAY_TICKET = 10_006;

    /** In a Produce response: the owner's partitions that have most of its load, each as two hashes. Its others needn't wait behind them. */
    public static final int HOT_RANGES = 10_008;

    /**
     * With {@link #RING_VERSION} in a Produce, Fetch or ListOffsets request, as 8 bytes: the last version of that ring which gave
     * the owner a route. The owner must have reached this one. Without it, the owner must have reached the ring's own.
     */
    public static final int ROUTE_VERSION = 10_007;

    /**
     * In a Metadata request without topics: asks for a page of topics' names from this hash on, as 8 big-endian bytes.
     * In the response: where the next page starts, unless this is the last.
     */
    public static final int LIST_CURSOR = 10_010;

    /** In a request for a page: what the names start with. */
    public static final int LIST_PREFIX = 10_011;

    /** In the response: the page's names, with spaces between. Without it nothing could be listed; ask again. */
    public static final int LISTED_NAMES = 10_012;

    /**
     * In a gateway's Metadata request without topics, in UTF-8: its client's host, a space, and its id. The response describes the members of
     * unlisted families to which that client subscribes.
     */
    public static final int SUBSCRIBED_BY = 10_013;

    /**
     * In a Produce request: a gateway passes these batches on, so refusals must be worded as stock producers
     * need them. It is empty, or has one byte if the gateway has another connection for carriers, and wants their batches sent back from this one.
     */
    public static final int FOR_STOCK_PRODUCERS = 10_020;

    /** In a Produce request of Cleave's client, and empty: it has other connections for carriers, and wants their batches sent back from this one. */
    public static final int NO_CARRIERS = 10_089;

    /**
     * In a topic of a gateway's Produce request, in place of its name: its id, as 16 bytes. So one request can hold the
     * batches of producers that use ids and of those that use names.
     */
    public static final int TOPIC_ID = 10_021;

    /** In a partition of a gateway's Produce request, as one byte: the batch is librdkafka's (1) or Sarama's (2). */
    public static final int PRODUCER_KIND = 10_022;

    /**
     * In the response to a gateway's Fetch, and empty: the node hasn't checked the session's other topics since the request
     * came, so their absence says nothing.
     */
    public static final int PARTIAL_FETCH = 10_025;

    /**
     * In a gateway's ListGroups request, and empty. In the response: the ranges of hashes for which the list is whole, each as
     * its first and its last hash in 8 big-endian bytes.
     */
    public static final int LISTED_RANGES = 10_026;

    /** In a gateway's Fetch, and empty: it holds records from an earlier answer, and wants only errors, ends and lives. */
    public static final int CHECK_ONLY = 10_027;

    /** In a partition of the response to a Fetch that names a ring: its topic's life, as 8 big-endian bytes. */
    public static final int TOPIC_LIFE = 10_028;

    /**
     * On a partition of a response to a live reader whose {@link #LIVE} isn't empty: the offset, in 8 bytes, to which its session has
     * moved by itself. The reader needn't name the partition again unless it is elsewhere.
     */
    public static final int NEXT_OFFSET = 10_029;

    /**
     * In an ApiVersions request, as 8 bytes: who makes the changes that follow on this connection. It comes with {@link
     * #RING_VERSION}, which then counts for each of them. So a change names both in any version, also as a stock client's bytes.
     */
    public static final int CLIENT_KEY = 10_030;

    /** In a gateway's greeting, and with its {@link #CLIENT_KEY}: an id of its client's connection, and that connection's age in nanoseconds, as 8 bytes each. */
    public static final int CLIENT_CONNECTION = 10_031;

    /** In a partition of a gateway's DeleteRecords, and empty: its client asked for the end, and the gateway looked that up. */
    public static final int FOUND_END = 10_032;

    /**
     * In a gateway's DeleteTopics without topics. If empty, it asks the controller for a stamp of 8 bytes, which stands for that moment.
     * With a stamp, it has the connection count as that old. The response has the stamp, unless the controller refuses.
     */
    public static final int DELETION_STAMP = 10_033;

    /** With {@link #CLIENT_CONNECTION}, 8 bytes: by how many nanoseconds the connection may be older, since the gateway was paused. */
    public static final int CLIENT_BACKLOG = 10_034;

    /**
     * In a SaslAuthenticate request, and empty: asks for a digest of the token's scope. In the response: that digest. A gateway
     * tells from it that the scope has changed.
     */
    public static final int SCOPE_DIGEST = 10_040;

    /**
     * In an ApiVersions request before any token is shown, and empty. In the response: the digest of each revoked viewer's or
     * operator's token, in hexadecimal and one to a line. A gateway needs them for its metrics.
     */
    public static final int REVOKED_TOKENS = 10_041;

    /**
     * In an ApiVersions request before any token is shown: a gateway's voucher. In the response: a line for each token that allows
     * SCRAM, with its name, a space and its verifier. There are none if the node doesn't take that gateway's word.
     */
    public static final int SCRAM_VERIFIERS = 10_042;

    /**
     * In a gateway's DescribeCluster request, as two lines of text: the network in which its address is valid, and that address. In the
     * response: the addresses that gateways have lately announced for that network, one to a line.
     */
    public static final int GATEWAYS = 10_060;

    /** With {@link #CLIENT_CONNECTION}: an id of the gateway's run, and when the connection began by its own clock, as 8 bytes each. */
    public static final int CLIENT_GATEWAY = 10_050;

    /** With {@link #CLIENT_CONNECTION}, 8 bytes: the connection's age in nanoseconds when the node had answered the greeting. */
    public static final int CLIENT_AGE_WHEN_GREETED = 10_051;

    /** With {@link #CLIENT_CONNECTION}, in UTF-8: the client's host, a space, and its id. Its groups know it by them. */
    public static final int CLIENT_NAME = 10_065;

    /** In a partition of a gateway's Produce request: a byte that is 1 if the batch adds its partition to its transaction, and the transactional id. */
    public static final int TRANSACTION = 10_085;

    /**
     * In a gateway's Fetch, and empty: its reader wants uncommitted records too. A Fetch that names a ring and says neither this nor
     * read_committed is from a build that knows no transactions, and is refused their batches.
     */
    public static final int READS_UNCOMMITTED = 10_086;

    /** Linked ahead, since many a client first has two tags to sort in the middle of a cutover. */
    private static final Comparator<RawTaggedField> RISING = Comparator.comparingInt(RawTaggedField::tag);

    private Tags() {}

    /** The protocol wants a message's tags in rising order. Its encoder sees to that, so they may be added in any. */
    public static void putInOrder(ApiMessage message) {
        if (message.unknownTaggedFields().size() > 1) {
            message.unknownTaggedFields().sort(RISING);
        }
    }

    /** Whether it is in the range that these are taken from. A node or a gateway skips any other field of a request. */
    public static boolean isCleaves(int tag) {
        return tag >= RING_VERSION && tag < RING_VERSION + 1_000;
    }

    /** Whether a request may have it on each topic or partition. It may have only a few of the others. */
    public static boolean isForEachEntry(int tag) {
        return tag == TOPIC_ID || tag == PRODUCER_KIND || tag == FOUND_END || tag == TRANSACTION;
    }
}
