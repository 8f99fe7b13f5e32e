package io.cleave.server.config;

import org.jspecify.annotations.Nullable;

/** Every key of the configuration file, with its default. A setting without one must be given to be used. */
public enum Setting {
    ROLES("roles", Kind.TEXT, null, "any of node, coordinator and store, with commas"),
    DATA_DIR("data.dir", Kind.TEXT, null, "the folder for everything that this process keeps"),
    HOST("host", Kind.TEXT, "127.0.0.1", "the name or address that this process listens on, and that others use"),
    PEER_PORT("peer.port", Kind.NUMBER, "9630", "for other nodes and coordinators"),
    SMALL("small", Kind.FLAG, "false", "small caches and few threads, for many processes on one machine"),

    SECURITY_DIR("security.dir", Kind.TEXT, "", "this host's folder from 'cleave keys create'; no security if empty"),

    NODE_ID("node.id", Kind.NUMBER, null, "0 to 65535, different for every node"),
    NODE_MACHINE("node.machine", Kind.TEXT, "", "the failure domain; the host if empty"),
    KAFKA_PORT("kafka.port", Kind.NUMBER, "9092", "for clients"),
    BOOKIE_PORT("bookie.port", Kind.NUMBER, "9631", "for other nodes' logs"),
    LOG_LINGER(
            "log.linger",
            Kind.DURATION,
            "5ms",
            "the time between small log writes, of which a busy log waits a fifth; more saves CPU"),
    RETENTION("retention", Kind.DURATION, "7d", "how long records are kept at least; give every node the same"),
    REPAIR_DELAY("repair.delay", Kind.DURATION, "60s", "how long a node may be away before its copies are made again"),
    REPAIR_RATE(
            "repair.rate",
            Kind.NUMBER,
            "8",
            "the most MiB a second that one node copies or checks for repair; it scrubs at half that"),
    STOP_PATIENCE("stop.patience", Kind.DURATION, "30s", "how long a node that is told to stop may spend handing over"),
    GOSSIP_DELAY(
            "gossip.delay", Kind.DURATION, "0s", "holds gossip back for up to this long, to rehearse a slow network"),

    ADMIN_PORT("admin.port", Kind.NUMBER, "9640", "a coordinator's admin API"),
    LEASE("coordinator.lease", Kind.DURATION, "5s", "how long a silent coordinator keeps the lease"),
    NODE_TIMEOUT("node.timeout", Kind.DURATION, "1s", "how long a silent node keeps its partitions"),
    GRACE("coordinator.grace", Kind.DURATION, "10s", "the extra wait when several machines fall silent at once"),
    SPLIT_DEADLINE("split.deadline", Kind.DURATION, "30s", "how long a split may go without progress"),

    HISTORY("table.history", Kind.NUMBER, "50000", "how many of the table's commits the store keeps; 256 at least"),
    PARTITIONS("cluster.partitions", Kind.NUMBER, "64", "how many partitions a new cluster is seeded with"),
    FOUNDING_NODES(
            "cluster.nodes", Kind.NUMBER, "3", "how many nodes a new cluster waits for before it deals them out"),
    PEERS(
            "cluster.peers",
            Kind.TEXT,
            "",
            "HOST:PEER_PORT of a few nodes; nobody seeds until all say that they hold no data"),

    STORE_MEMBERS(
            "store.members",
            Kind.TEXT,
            null,
            "HOST:PORT of every store member, with commas; an embedded member also uses the three ports after its own"),
    STORE_ID("store.id", Kind.NUMBER, null, "this member's place in store.members, from 1"),
    STORE_AUTHORITY(
            "store.authority",
            Kind.TEXT,
            "",
            "a PEM file that vouches for an existing ZooKeeper's certificates; the cluster's own ca.pem if empty"),
    STORE_ROOT("store.root", Kind.TEXT, "/cleave", "the path in the store that this cluster keeps to");

    enum Kind {
        TEXT,
        NUMBER,
        FLAG,
        DURATION
    }

    private final String key;
    private final Kind kind;
    private final @Nullable String fallback;
    private final String meaning;

    Setting(String key, Kind kind, @Nullable String fallback, String meaning) {
        this.key = key;
        this.kind = kind;
        this.fallback = fallback;
        this.meaning = meaning;
    }

    public String key() {
        return key;
    }

    Kind kind() {
        return kind;
    }

    @Nullable
    String fallback() {
        return fallback;
    }

    String meaning() {
        return meaning;
    }
}
