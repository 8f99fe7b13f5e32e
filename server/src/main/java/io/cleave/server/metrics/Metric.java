package io.cleave.server.metrics;

import java.util.List;
import java.util.Locale;

/**
 * Every metric of Cleave's own. Its exported name is the constant's, in lower case after {@code cleave_}, and docs/reference/metrics.md is
 * generated from this list. Nothing is labelled by topic or by partition: there are millions of the one, and the other's
 * ids change with every split.
 */
@SuppressWarnings("ImmutableEnumChecker") // The list of labels is immutable.
public enum Metric {
    PROCESS_INFO(
            Source.PROCESS,
            Type.GAUGE,
            "Always 1. The node label is empty in a process without that role.",
            "roles",
            "node"),
    READY(Source.PROCESS, Type.GAUGE, "Whether the role passes its check in /readyz.", "role"),
    STORE_CONNECTED(Source.PROCESS, Type.GAUGE, "Whether this node or coordinator has a connection to the store."),
    STORE_DISTRUSTED(
            Source.PROCESS,
            Type.GAUGE,
            "Whether this node or coordinator won't change the store, which is or may be out of date, retired or a copy."),
    DATA_DIR_SIZE_BYTES(Source.PROCESS, Type.GAUGE, "The size of the volume that holds data.dir."),
    DATA_DIR_FREE_BYTES(Source.PROCESS, Type.GAUGE, "The free space on the volume that holds data.dir."),

    APPEND_LATENCY_SECONDS(
            Source.NODE,
            Type.HISTOGRAM,
            "From an append's arrival at its owner to its acknowledgement, for each record. It leaves out the network and any wait in the client."),
    APPEND_QUEUE_SECONDS(
            Source.NODE,
            Type.HISTOGRAM,
            "The part of an append's latency before its log entry is cut, for each record."),
    RELAY_WAIT_SECONDS(
            Source.NODE,
            Type.HISTOGRAM,
            "How long a request stays on this node as a relay before it leaves for its owner."),
    RELAY_ROUND_TRIP_SECONDS(
            Source.NODE,
            Type.HISTOGRAM,
            "A round trip from this node to one of its relays, without any append's own wait."),
    STALL_SECONDS(
            Source.NODE, Type.GAUGE, "How long work has lately waited for the node's thread to be run, on average."),
    READ_LATENCY_SECONDS(
            Source.NODE,
            Type.HISTOGRAM,
            "How long a fetch takes to get its records from memory or disk. It leaves out the wait for records to be written."),
    SHARED_READ_BYTES_TOTAL(
            Source.NODE,
            Type.COUNTER,
            "What readers got from the newest batches that the node keeps for topics with several readers."),
    LOG_WRITE_LATENCY_SECONDS(
            Source.NODE,
            Type.HISTOGRAM,
            "How long an entry of the node's log takes to become durable on enough disks."),
    COPY_ROUND_TRIP_SECONDS(
            Source.NODE,
            Type.HISTOGRAM,
            "From sending an entry of the node's log until one copy has synced it. Only the built-in engine has it."),
    HAND_OVER_LATENCY_SECONDS(
            Source.NODE,
            Type.HISTOGRAM,
            "How long appends paused while this node took a partition over from a running owner."),
    LOG_STALLED_SECONDS(
            Source.NODE, Type.GAUGE, "For how long the node's log has had writes waiting and made none durable."),
    BACKPRESSURE_SECONDS_TOTAL(
            Source.NODE,
            Type.COUNTER,
            "How long the node has stopped reading appends because they queued for over 20 ms. Writers then wait longer than the latency shows."),
    BOOKKEEPER_CONNECTED(
            Source.NODE,
            Type.GAUGE,
            "Whether the node has a connection to BookKeeper's metadata store. Only with log.engine=bookkeeper."),
    DISK_SYNC_LATENCY_SECONDS(
            Source.NODE,
            Type.HISTOGRAM,
            "How long the node's disk takes to write and sync a batch of entries. Only the built-in engine has it."),
    REPAIR_BACKLOG_ENTRIES(Source.NODE, Type.GAUGE, "The log entries that this node has yet to copy for repair."),
    REPAIRED_BYTES_TOTAL(Source.NODE, Type.COUNTER, "What this node has copied or checked for repair."),
    SCRUBBED_BYTES_TOTAL(Source.NODE, Type.COUNTER, "What the scrub has read back from this node's disk."),
    GROUPS(Source.NODE, Type.GAUGE, "Consumer groups that the node coordinates."),
    COMMITS_BEYOND_END(
            Source.NODE,
            Type.GAUGE,
            "Offsets of this node's groups that lie beyond their partition's end. A consumer commits those only if records were lost."),
    LOSS_REPORTS(
            Source.NODE,
            Type.GAUGE,
            "Reports in data.dir/losses, each of a log that ends before entries that were acknowledged."),
    GROUP_LAG_RECORDS(
            Source.NODE,
            Type.GAUGE,
            "Records after the group's committed offsets, over all its topics. Each node exports its 100 groups with the most.",
            "group"),

    CLIENT_CONNECTIONS(Source.KAFKA_PORT, Type.GAUGE, "Connected clients."),
    REQUEST_BACKLOG_BYTES(
            Source.KAFKA_PORT, Type.GAUGE, "The memory held by requests that have been read and not yet answered."),
    RESPONSE_BACKLOG_BYTES(Source.KAFKA_PORT, Type.GAUGE, "The memory held by responses that are being made or sent."),
    THROTTLED_REQUESTS_TOTAL(
            Source.KAFKA_PORT,
            Type.COUNTER,
            "Requests after which a client had to pause, because of its token's quota."),
    REQUEST_ERRORS_TOTAL(
            Source.KAFKA_PORT,
            Type.COUNTER,
            "Batches or partitions that were answered with an error, by Kafka's name for it. NOT_LEADER_OR_FOLLOWER is normal after a split or a failover. A gateway counts only those of appends.",
            "api",
            "error"),

    GATEWAY_APPEND_LATENCY_SECONDS(
            Source.GATEWAY,
            Type.HISTOGRAM,
            "From a produce request's arrival at the gateway to its answer, with any retries."),

    STORE_LEADER(Source.STORE, Type.GAUGE, "Whether this store member leads the others."),
    STORE_MEMBER_REFUSING(
            Source.STORE,
            Type.GAUGE,
            "Whether this member stays out of the store because of a wrong configuration, a wrong volume or a second process with its id."),

    LEASE_HOLDER(Source.COORDINATOR, Type.GAUGE, "Whether this coordinator holds the lease."),
    FENCE(Source.COORDINATOR, Type.GAUGE, "The newest fence known here. It rises whenever the lease changes hands."),
    TABLE_VERSION(Source.COORDINATOR, Type.GAUGE, "The newest version of the table known here."),
    RING_VERSION(Source.COORDINATOR, Type.GAUGE, "The newest version of the ring known here."),

    SERVING(Source.LEASE_HOLDER, Type.GAUGE, "Whether every partition is being served."),
    PROBLEMS(Source.LEASE_HOLDER, Type.GAUGE, "How many problems cleave status reports."),
    PARTITIONS(Source.LEASE_HOLDER, Type.GAUGE, "Partitions, by state.", "state"),
    TOPICS(Source.LEASE_HOLDER, Type.GAUGE, "Topics in the cluster."),
    BUSIEST_PARTITION_APPENDS_PER_SECOND(Source.LEASE_HOLDER, Type.GAUGE, "The load of the busiest partition."),
    APPENDED_BYTES_PER_SECOND(Source.LEASE_HOLDER, Type.GAUGE, "The bytes appended in the whole cluster."),
    RETENTION_SECONDS(Source.LEASE_HOLDER, Type.GAUGE, "How long records are kept."),
    RETENTION_MAX_BYTES(
            Source.LEASE_HOLDER, Type.GAUGE, "How much disk each node may use for records, or 0 for no limit."),
    RECLAIM_AGE_SECONDS(
            Source.LEASE_HOLDER, Type.GAUGE, "The age at which dead bytes are reclaimed, and live records rewritten."),
    KEPT_BYTES(
            Source.LEASE_HOLDER,
            Type.GAUGE,
            "Live bytes in topics whose records outlive the reclaim age, each counted once."),
    EXPIRY_WAITING_SECONDS(
            Source.LEASE_HOLDER,
            Type.GAUGE,
            "For how long expiry has been waiting for owners to rewrite such records."),
    LOGS_CLOSING(Source.LEASE_HOLDER, Type.GAUGE, "Evicted incarnations whose partitions have no heirs yet."),
    FALSE_SUSPICIONS(
            Source.LEASE_HOLDER,
            Type.GAUGE,
            "How often, in this holder's term, heirs read ahead for a node that was then heard again."),
    OPEN_SPLITS(Source.LEASE_HOLDER, Type.GAUGE, "Splits, moves and merges under way, by phase.", "phase"),
    SPLIT_STALLED_SECONDS(Source.LEASE_HOLDER, Type.GAUGE, "The longest that an open split has gone without progress."),
    LAST_SPLIT_PAUSE_SECONDS(
            Source.LEASE_HOLDER, Type.GAUGE, "How long appends were held in the hand-over that finished last."),
    POLICY_SPLIT_ABOVE_APPENDS_PER_SECOND(
            Source.LEASE_HOLDER, Type.GAUGE, "The policy's limit for a partition, or 0 if it is off."),
    STORE_ANSWERS(Source.LEASE_HOLDER, Type.GAUGE, "Whether the lease holder could read from the store."),
    STORE_MEMBER_SERVING(
            Source.LEASE_HOLDER, Type.GAUGE, "Whether the store member answers, and is part of the quorum.", "member"),
    STORE_MEMBER_SLOW(
            Source.LEASE_HOLDER,
            Type.GAUGE,
            "Whether a round trip to the store member takes 200 ms or more.",
            "member"),
    COORDINATORS_MISSING(
            Source.LEASE_HOLDER,
            Type.GAUGE,
            "By how many the coordinators that are heard fall short of coordinator.count."),
    LEDGERS_SHORT_OF_COPIES(Source.LEASE_HOLDER, Type.GAUGE, "Ledgers with fewer than three checked copies."),
    FEWEST_COPIES(Source.LEASE_HOLDER, Type.GAUGE, "The fewest checked copies that any ledger has."),
    LONGEST_UNSCRUBBED_SECONDS(
            Source.LEASE_HOLDER,
            Type.GAUGE,
            "The longest that any copy has gone without being read back from its disk."),
    NODE_LIVE(Source.LEASE_HOLDER, Type.GAUGE, "Whether the table lists the node as live.", "node"),
    NODE_WRITABLE(Source.LEASE_HOLDER, Type.GAUGE, "Whether the node's log has taken a write.", "node"),
    NODE_UNREACHABLE_PEERS(
            Source.LEASE_HOLDER,
            Type.GAUGE,
            "How many live nodes the node can't connect to. It stops looking at 8.",
            "node"),
    NODE_WRITES_SLOW(
            Source.LEASE_HOLDER,
            Type.GAUGE,
            "Whether the node's log writes have averaged 200 ms or more in each of the last 3 seconds.",
            "node"),
    NODE_SLOW(
            Source.LEASE_HOLDER,
            Type.GAUGE,
            "The wait in seconds that the node causes, and why: cpu, disk, network or silence. The others, also those that suffer from it, have 0 and the cause none.",
            "node",
            "machine",
            "cause"),
    NODE_DRAINING(Source.LEASE_HOLDER, Type.GAUGE, "Whether an operator is draining the node.", "node"),
    NODE_RING_VERSION(Source.LEASE_HOLDER, Type.GAUGE, "The ring that the node last reported using.", "node"),
    NODE_REFUSING_APPENDS(
            Source.LEASE_HOLDER,
            Type.GAUGE,
            "Whether the node refuses appends because too few disks have room.",
            "node"),
    NODE_DISK_LEVEL(
            Source.LEASE_HOLDER,
            Type.GAUGE,
            "0 if the node's disk has room, 1 if it is nearly full, and 2 if only its reserve is left.",
            "node"),
    NODE_DISK_TOTAL_BYTES(Source.LEASE_HOLDER, Type.GAUGE, "The size of the node's disk.", "node"),
    NODE_DISK_FREE_BYTES(
            Source.LEASE_HOLDER, Type.GAUGE, "The free space on the node's disk, with its reserve.", "node"),
    NODE_DISK_RECORD_BYTES(Source.LEASE_HOLDER, Type.GAUGE, "What records take on the node's disk.", "node"),
    NODE_PARTITIONS(Source.LEASE_HOLDER, Type.GAUGE, "Partitions that the node owns.", "node"),
    NODE_TOPICS(Source.LEASE_HOLDER, Type.GAUGE, "Topics that the node owns.", "node"),
    NODE_TOPIC_MEMORY_BYTES(
            Source.LEASE_HOLDER, Type.GAUGE, "About how much of the node's heap its topics take.", "node"),
    NODE_TOPIC_MEMORY_LIMIT_BYTES(
            Source.LEASE_HOLDER, Type.GAUGE, "The use from which the node refuses new topics.", "node"),
    NODE_APPENDS_PER_SECOND(Source.LEASE_HOLDER, Type.GAUGE, "The appends that the node takes.", "node"),
    NODE_LOAD(
            Source.LEASE_HOLDER,
            Type.GAUGE,
            "The node's load from appends, bytes, readers and groups, as a number of small appends a second.",
            "node");

    public enum Type {
        GAUGE,
        COUNTER,
        HISTOGRAM
    }

    /** Which processes export a metric. */
    public enum Source {
        PROCESS,
        NODE,
        KAFKA_PORT,
        GATEWAY,
        STORE,
        COORDINATOR,
        LEASE_HOLDER
    }

    private final Source source;
    private final Type type;
    private final String help;
    private final List<String> labels;

    Metric(Source source, Type type, String help, String... labels) {
        this.source = source;
        this.type = type;
        this.help = help;
        this.labels = List.of(labels);
    }

    public String exportedName() {
        return "cleave_" + name().toLowerCase(Locale.ROOT);
    }

    public Source source() {
        return source;
    }

    public Type type() {
        return type;
    }

    public String help() {
        return help;
    }

    public List<String> labels() {
        return labels;
    }
}
