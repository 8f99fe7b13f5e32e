package io.cleave.server.config;

import org.jspecify.annotations.Nullable;

/** Every key of the configuration file, with its default. A setting without one must be given to be used. */
public enum Setting {
    ROLES("roles", Kind.TEXT, null, "any of node, coordinator and store, with commas"),
    DATA_DIR("data.dir", Kind.TEXT, null, "the folder for everything that this process keeps"),
    HOST("host", Kind.TEXT, "127.0.0.1", "the name or address that this process listens on"),
    ADVERTISED_HOST("advertised.host", Kind.TEXT, "", "the name or address that others use; the host if empty"),
    ADVERTISED_KAFKA(
            "advertised.kafka", Kind.TEXT, "", "HOST:PORT that clients use, if not advertised.host and kafka.port"),
    ADVERTISED_PEER("advertised.peer", Kind.TEXT, "", "HOST:PORT that peers use, if not advertised.host and peer.port"),
    ADVERTISED_BOOKIE(
            "advertised.bookie",
            Kind.TEXT,
            "",
            "HOST:PORT that other nodes' logs use, if not advertised.host and bookie.port"),
    ADVERTISED_ADMIN(
            "advertised.admin",
            Kind.TEXT,
            "",
            "HOST:PORT that other coordinators use, if not advertised.host and admin.port"),
    PEER_PORT("peer.port", Kind.NUMBER, "9630", "for other nodes and coordinators"),
    METRICS_PORT("metrics.port", Kind.NUMBER, "9650", "for /metrics, /livez, /readyz and /rollz"),
    /**
     * It cuts a node's buffers to a quarter or less, and skips the JIT warm-up. It is off because a busy node needs both.
     * Turn it on where dozens of processes share a machine. See journal/crowded-machine.md; it wasn't timed by itself.
     */
    SMALL("small", Kind.FLAG, "false", "small caches and few threads, for many processes on one machine"),

    SECURITY_DIR("security.dir", Kind.TEXT, "", "this host's folder from 'cleave keys create'; no security if empty"),
    CLIENTS_CERTIFICATE(
            "clients.certificate",
            Kind.TEXT,
            "",
            "a PEM file with the chain that the Kafka port shows to clients; the cluster's own if empty"),
    CLIENTS_KEY("clients.key", Kind.TEXT, "", "a PEM file with its key; clients.certificate itself if empty"),
    CLIENTS_AUTHORITY(
            "clients.authority", Kind.TEXT, "", "a PEM file with the authorities whose certificates log clients in"),
    CLIENTS_REVOKED("clients.revoked", Kind.TEXT, "", "a file with those authorities' lists of revoked certificates"),
    CLIENTS_GATEWAYS(
            "clients.gateways",
            Kind.TEXT,
            "",
            "the hosts of the gateways that may log clients in by OAuth, a certificate or SCRAM, with commas"),
    OAUTH_JWKS_URI(
            "oauth.jwks.uri", Kind.TEXT, "", "where the identity provider publishes its keys; no OAuth if empty"),
    OAUTH_ISSUER("oauth.issuer", Kind.TEXT, null, "the iss of the provider's tokens"),
    OAUTH_AUDIENCE("oauth.audience", Kind.TEXT, null, "the aud of the tokens that are meant for this cluster"),
    OAUTH_CLAIM(
            "oauth.claim", Kind.TEXT, "sub", "the claim that says who a client is, with a string or a list of them"),
    OAUTH_AUTHORITY(
            "oauth.authority",
            Kind.TEXT,
            "",
            "a PEM file with the authority of oauth.jwks.uri; those that Java trusts if empty"),

    /**
     * Stock BookKeeper gains a mature storage engine, and no speed. It isn't the default because it needs a cluster of
     * its own, took about a fifth more CPU, and read records back 3 to 15 times more slowly. Choose it if you already
     * run BookKeeper, or don't yet trust the built-in engine. See journal/stock-bookkeeper.md.
     */
    LOG_ENGINE("log.engine", Kind.TEXT, "builtin", "builtin or bookkeeper, and fixed when the cluster is founded"),
    BOOKKEEPER_URI(
            "bookkeeper.metadata.uri",
            Kind.TEXT,
            null,
            "the metadataServiceUri of the BookKeeper cluster, such as zk://host1:2181;host2:2181/ledgers"),
    BOOKKEEPER_CLIENT_FILE(
            "bookkeeper.client.file",
            Kind.TEXT,
            "",
            "a properties file of settings for BookKeeper's client, which override Cleave's choices"),

    OBJECTS_URL(
            "objects.url",
            Kind.TEXT,
            "",
            "an S3-compatible bucket for old records, the same on every node; they stay on the disks if it is empty"),
    OBJECTS_REGION("objects.region", Kind.TEXT, "us-east-1", "the bucket's region"),
    OBJECTS_CREDENTIALS(
            "objects.credentials", Kind.TEXT, null, "a file with aws_access_key_id and aws_secret_access_key"),

    NODE_ID("node.id", Kind.NUMBER, null, "0 to 65535, different for every node"),
    NODE_MACHINE("node.machine", Kind.TEXT, "", "the failure domain; the advertised host if empty"),
    NODE_ZONE("node.zone", Kind.TEXT, "", "a group of machines that can fail together; copies go to different zones"),
    KAFKA_PORT("kafka.port", Kind.NUMBER, "9092", "for clients"),
    MAX_LISTED_TOPICS(
            "listing.max.topics",
            Kind.NUMBER,
            "250000",
            "a Kafka client that asks for all topics is refused if there are more than this"),
    BOOKIE_PORT("bookie.port", Kind.NUMBER, "9631", "for other nodes' logs"),
    LOG_LINGER(
            "log.linger",
            Kind.DURATION,
            "5ms",
            "the time between small log writes; a busy log, or a lone writer, waits less; more saves CPU"),
    RELAY_ABOVE(
            "relay.above",
            Kind.NUMBER,
            "25000",
            "appends a second, in small requests from many writers, above which a node has other nodes gather them; 0 is never"),
    REPAIR_DELAY("repair.delay", Kind.DURATION, "60s", "how long a node may be away before its copies are made again"),
    REPAIR_RATE(
            "repair.rate",
            Kind.NUMBER,
            "8",
            "the MiB a second at which a node repairs unless repair.time needs more, and below which writers can't slow it; the scrub's is half"),
    REPAIR_TIME(
            "repair.time",
            Kind.DURATION,
            "4h",
            "the time in which repair aims to make all missing copies, if writers can spare that"),
    STOP_TIMEOUT("stop.timeout", Kind.DURATION, "30s", "how long a node that is told to stop may spend handing over"),
    /** It gains nothing in production. Set it only to test nodes on stale rings. See journal/gossip.md. */
    GOSSIP_DELAY(
            "gossip.delay", Kind.DURATION, "0s", "holds gossip back for up to this long, to rehearse a slow network"),

    ADMIN_PORT("admin.port", Kind.NUMBER, "9640", "a coordinator's admin API"),
    ADMIN_HOSTS(
            "admin.hosts",
            Kind.TEXT,
            "",
            "other host names under which the admin API and the metrics are called, with commas; needed only without security.dir"),
    LEASE("coordinator.lease", Kind.DURATION, "5s", "how long a silent coordinator keeps the lease"),
    COORDINATORS(
            "coordinator.count",
            Kind.NUMBER,
            "0",
            "how many coordinators run without the node role; the status reports when it hears fewer"),
    NODE_TIMEOUT("node.timeout", Kind.DURATION, "1s", "how long a silent node keeps its partitions"),
    HOT_ABOVE(
            "node.hot.above",
            Kind.NUMBER,
            "5000",
            "appends a second from which a node's timeout may shrink to a quarter of node.timeout; 0 is never"),
    FOLLOW_ABOVE(
            "node.follow.above",
            Kind.NUMBER,
            "10000",
            "appends a second from which another node replays a node's log all the time, as it does from 20,000 topics; 0 turns both off"),
    RELIEF_ABOVE(
            "relief.above",
            Kind.NUMBER,
            "1000",
            "the load from which the policy finds a partition worth moving off a slow or full owner; 0 is never"),
    GRACE("coordinator.grace", Kind.DURATION, "10s", "the extra wait when several machines fall silent at once"),
    SPLIT_DEADLINE("split.deadline", Kind.DURATION, "30s", "how long a split may go without progress"),

    HISTORY("table.history", Kind.NUMBER, "50000", "how many of the table's commits the store keeps; 256 at least"),
    PARTITIONS(
            "cluster.partitions",
            Kind.NUMBER,
            "64",
            "how many partitions a new cluster is seeded with, from 1 to 16384"),
    RETENTION(
            "cluster.retention",
            Kind.DURATION,
            "7d",
            "the retention that a new cluster is seeded with, from 1s to 36500d; 'cleave retention set' changes it later"),
    FOUNDING_NODES(
            "cluster.nodes", Kind.NUMBER, "3", "how many nodes a new cluster waits for before it deals them out"),
    PEERS(
            "cluster.peers",
            Kind.TEXT,
            "",
            "HOST:PEER_PORT of a few nodes; nobody seeds until all say that they hold no data. If it is empty, seeding needs --found"),

    STORE_MEMBERS(
            "store.members",
            Kind.TEXT,
            null,
            "HOST:PORT of every store member, with commas; a member also uses the three ports after its own"),
    STORE_ID(
            "store.id",
            Kind.NUMBER,
            null,
            "this member's place in store.members, from 1; with auto, that of its advertised host, and no store role if that isn't listed"),
    STORE_AUTHORITY(
            "store.authority",
            Kind.TEXT,
            "",
            "only for moving off a stock ZooKeeper: a PEM file with its authority and the cluster's; the cluster's ca.pem if empty"),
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

    public boolean isAboutIdentities() {
        return key.startsWith("clients.") || key.startsWith("oauth.");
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
