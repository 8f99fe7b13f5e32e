package io.cleave.server.kafka.wire;

import static io.cleave.server.kafka.wire.Api.Access.ANY_TOKEN;
import static io.cleave.server.kafka.wire.Api.Access.BY_NAME;
import static io.cleave.server.kafka.wire.Api.Access.UNLIMITED_TOKEN;
import static io.cleave.server.kafka.wire.Api.Footprint.BY_PARTITIONS;
import static io.cleave.server.kafka.wire.Api.Footprint.BY_SIZE;
import static io.cleave.server.kafka.wire.Api.Target.ANY_NODE;
import static io.cleave.server.kafka.wire.Api.Target.CONTROLLER;
import static io.cleave.server.kafka.wire.Api.Target.EVERY_NODE;
import static io.cleave.server.kafka.wire.Api.Target.GROUP_OWNER;
import static io.cleave.server.kafka.wire.Api.Target.RECEIVER;
import static io.cleave.server.kafka.wire.Api.Target.TOPIC_OWNER;
import static io.cleave.server.kafka.wire.Api.Target.TRANSACTION_OWNER;
import static io.cleave.server.kafka.wire.Ordering.CHANGES_NOTHING;
import static io.cleave.server.kafka.wire.Ordering.CLAIM_AND_LIFE;
import static io.cleave.server.kafka.wire.Ordering.CLAIM_AND_RING;
import static io.cleave.server.kafka.wire.Ordering.CLAIM_AND_TICKET;
import static io.cleave.server.kafka.wire.Ordering.GENERATION;
import static io.cleave.server.kafka.wire.Ordering.SEQUENCE;
import static io.cleave.server.security.Throttles.Kind.GROUP_CHANGE;
import static io.cleave.server.security.Throttles.Kind.OTHER;
import static io.cleave.server.security.Throttles.Kind.READ;
import static io.cleave.server.security.Throttles.Kind.TOPIC_CHANGE;
import static io.cleave.server.security.Throttles.Kind.WRITE;

import io.cleave.core.bytes.MalformedException;
import io.cleave.server.kafka.memory.WideRequests;
import io.cleave.server.security.Throttles;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.ApiVersionsResponseData.FinalizedFeatureKey;
import org.apache.kafka.common.message.ApiVersionsResponseData.SupportedFeatureKey;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * The requests that Cleave answers, each with all that the code around its handler must know. A new row doesn't compile until
 * the node's {@code KafkaFront} and the gateway's {@code ClientSession} have a case for it.
 */
public enum Api {
    /** librdkafka silently leaves gzip and snappy off unless version 0 is advertised. It never sends that version. */
    PRODUCE(ApiKeys.PRODUCE, 0, 13, TOPIC_OWNER, SEQUENCE, WRITE, BY_SIZE, BY_NAME),
    FETCH(ApiKeys.FETCH, 4, 18, TOPIC_OWNER, CHANGES_NOTHING, READ, BY_PARTITIONS, BY_NAME),
    LIST_OFFSETS(ApiKeys.LIST_OFFSETS, 1, 10, TOPIC_OWNER, CHANGES_NOTHING, OTHER, BY_PARTITIONS, BY_NAME),
    METADATA(ApiKeys.METADATA, 0, 13, ANY_NODE, CLAIM_AND_TICKET, OTHER, BY_PARTITIONS, BY_NAME),
    FIND_COORDINATOR(ApiKeys.FIND_COORDINATOR, 0, 4, RECEIVER, CHANGES_NOTHING, OTHER, BY_SIZE, ANY_TOKEN),
    JOIN_GROUP(ApiKeys.JOIN_GROUP, 0, 9, GROUP_OWNER, CLAIM_AND_RING, GROUP_CHANGE, BY_SIZE, BY_NAME),
    SYNC_GROUP(ApiKeys.SYNC_GROUP, 0, 5, GROUP_OWNER, GENERATION, GROUP_CHANGE, BY_SIZE, BY_NAME),
    HEARTBEAT(ApiKeys.HEARTBEAT, 0, 4, GROUP_OWNER, GENERATION, OTHER, BY_SIZE, BY_NAME),
    LEAVE_GROUP(ApiKeys.LEAVE_GROUP, 0, 5, GROUP_OWNER, CLAIM_AND_RING, GROUP_CHANGE, BY_SIZE, BY_NAME),
    /** Its handler keeps it to the write rate, since a pause of the connection would hold up heartbeats. */
    OFFSET_COMMIT(ApiKeys.OFFSET_COMMIT, 1, 8, GROUP_OWNER, CLAIM_AND_RING, OTHER, BY_PARTITIONS, BY_NAME),
    /** Later versions ask about several groups at once. */
    OFFSET_FETCH(ApiKeys.OFFSET_FETCH, 1, 7, GROUP_OWNER, CHANGES_NOTHING, OTHER, BY_PARTITIONS, BY_NAME),
    OFFSET_DELETE(ApiKeys.OFFSET_DELETE, 0, 0, GROUP_OWNER, CLAIM_AND_RING, GROUP_CHANGE, BY_PARTITIONS, BY_NAME),
    LIST_GROUPS(ApiKeys.LIST_GROUPS, 0, 5, EVERY_NODE, CHANGES_NOTHING, OTHER, BY_SIZE, BY_NAME),
    DESCRIBE_GROUPS(ApiKeys.DESCRIBE_GROUPS, 0, 6, GROUP_OWNER, CHANGES_NOTHING, OTHER, BY_SIZE, BY_NAME),
    DELETE_GROUPS(ApiKeys.DELETE_GROUPS, 0, 2, GROUP_OWNER, CLAIM_AND_RING, GROUP_CHANGE, BY_SIZE, BY_NAME),
    CONSUMER_GROUP_HEARTBEAT(
            ApiKeys.CONSUMER_GROUP_HEARTBEAT, 0, 1, GROUP_OWNER, CLAIM_AND_RING, GROUP_CHANGE, BY_PARTITIONS, BY_NAME),
    CONSUMER_GROUP_DESCRIBE(
            ApiKeys.CONSUMER_GROUP_DESCRIBE, 0, 1, GROUP_OWNER, CHANGES_NOTHING, OTHER, BY_SIZE, BY_NAME),
    API_VERSIONS(ApiKeys.API_VERSIONS, 0, 5, RECEIVER, CHANGES_NOTHING, OTHER, BY_SIZE, ANY_TOKEN),
    /** A first login is answered before the connection is admitted. These two rows are for its renewals. */
    SASL_HANDSHAKE(ApiKeys.SASL_HANDSHAKE, 0, 1, RECEIVER, CHANGES_NOTHING, OTHER, BY_SIZE, ANY_TOKEN),
    SASL_AUTHENTICATE(ApiKeys.SASL_AUTHENTICATE, 0, 2, RECEIVER, CHANGES_NOTHING, OTHER, BY_SIZE, ANY_TOKEN),
    CREATE_TOPICS(ApiKeys.CREATE_TOPICS, 2, 7, ANY_NODE, CLAIM_AND_TICKET, TOPIC_CHANGE, BY_SIZE, BY_NAME),
    CREATE_PARTITIONS(ApiKeys.CREATE_PARTITIONS, 0, 3, ANY_NODE, CLAIM_AND_LIFE, TOPIC_CHANGE, BY_SIZE, BY_NAME),
    DELETE_TOPICS(ApiKeys.DELETE_TOPICS, 1, 6, CONTROLLER, CLAIM_AND_LIFE, TOPIC_CHANGE, BY_SIZE, BY_NAME),
    DELETE_RECORDS(ApiKeys.DELETE_RECORDS, 0, 2, TOPIC_OWNER, CLAIM_AND_RING, TOPIC_CHANGE, BY_PARTITIONS, BY_NAME),
    DESCRIBE_CONFIGS(ApiKeys.DESCRIBE_CONFIGS, 1, 4, ANY_NODE, CHANGES_NOTHING, OTHER, BY_SIZE, BY_NAME),
    ALTER_CONFIGS(ApiKeys.ALTER_CONFIGS, 0, 2, ANY_NODE, CLAIM_AND_TICKET, TOPIC_CHANGE, BY_SIZE, BY_NAME),
    INCREMENTAL_ALTER_CONFIGS(
            ApiKeys.INCREMENTAL_ALTER_CONFIGS, 0, 1, ANY_NODE, CLAIM_AND_TICKET, TOPIC_CHANGE, BY_SIZE, BY_NAME),
    DESCRIBE_CLUSTER(ApiKeys.DESCRIBE_CLUSTER, 0, 2, ANY_NODE, CHANGES_NOTHING, OTHER, BY_SIZE, ANY_TOKEN),
    DESCRIBE_LOG_DIRS(ApiKeys.DESCRIBE_LOG_DIRS, 1, 4, EVERY_NODE, CHANGES_NOTHING, OTHER, BY_SIZE, UNLIMITED_TOKEN),
    /** Without a transactional id, any process answers it, for any token. */
    INIT_PRODUCER_ID(ApiKeys.INIT_PRODUCER_ID, 0, 4, TRANSACTION_OWNER, CLAIM_AND_RING, OTHER, BY_SIZE, BY_NAME),
    /** Later versions are for Kafka's brokers. */
    ADD_PARTITIONS_TO_TXN(
            ApiKeys.ADD_PARTITIONS_TO_TXN,
            0,
            3,
            TRANSACTION_OWNER,
            CLAIM_AND_RING,
            GROUP_CHANGE,
            BY_PARTITIONS,
            BY_NAME),
    ADD_OFFSETS_TO_TXN(
            ApiKeys.ADD_OFFSETS_TO_TXN, 0, 4, TRANSACTION_OWNER, CLAIM_AND_RING, GROUP_CHANGE, BY_SIZE, BY_NAME),
    END_TXN(ApiKeys.END_TXN, 0, 5, TRANSACTION_OWNER, CLAIM_AND_RING, GROUP_CHANGE, BY_SIZE, BY_NAME),
    TXN_OFFSET_COMMIT(
            ApiKeys.TXN_OFFSET_COMMIT, 0, 5, GROUP_OWNER, CLAIM_AND_RING, GROUP_CHANGE, BY_PARTITIONS, BY_NAME),
    DESCRIBE_PRODUCERS(ApiKeys.DESCRIBE_PRODUCERS, 0, 0, TOPIC_OWNER, CHANGES_NOTHING, OTHER, BY_PARTITIONS, BY_NAME),
    /** The next version filters by a pattern. */
    LIST_TRANSACTIONS(ApiKeys.LIST_TRANSACTIONS, 0, 1, EVERY_NODE, CHANGES_NOTHING, OTHER, BY_SIZE, BY_NAME),
    DESCRIBE_TRANSACTIONS(
            ApiKeys.DESCRIBE_TRANSACTIONS, 0, 0, TRANSACTION_OWNER, CHANGES_NOTHING, OTHER, BY_SIZE, BY_NAME);

    /** Who serves a request. */
    public enum Target {
        /** Whichever process it reaches, even a gateway. */
        RECEIVER,
        /** A gateway may pass it on as it is. */
        ANY_NODE,
        CONTROLLER,
        TOPIC_OWNER,
        GROUP_OWNER,
        TRANSACTION_OWNER,
        /** Each node answers for what it owns. */
        EVERY_NODE
    }

    /** What decides how much memory a request takes while it is served. */
    enum Footprint {
        BY_SIZE,
        /** It may name thousands of partitions, each of which takes many times its bytes. See {@link WideRequests}. */
        BY_PARTITIONS
    }

    /** Which tokens may make a request. Any other is refused before the handler runs. */
    public enum Access {
        /** It touches no topic or group. */
        ANY_TOKEN,
        /** Its handler asks {@link RequestAccess#may} for every name. {@code TenantsIT} tries it on another tenant's names. */
        BY_NAME,
        UNLIMITED_TOKEN
    }

    private static final List<Api> ALL = List.of(values());

    /** Without it, Java's producer uses the old protocol. */
    private static final String TRANSACTION_FEATURE = "transaction.version";

    private static final short KIP_890 = 2;

    private final ApiKeys key;
    private final short oldest;
    private final short newest;
    private final Target target;
    private final Ordering ordering;
    private final Throttles.Kind quota;
    private final Footprint footprint;
    private final Access access;

    Api(
            ApiKeys key,
            int oldest,
            int newest,
            Target target,
            Ordering ordering,
            Throttles.Kind quota,
            Footprint footprint,
            Access access) {
        this.key = key;
        this.oldest = (short) oldest;
        this.newest = (short) newest;
        this.target = target;
        this.ordering = ordering;
        this.quota = quota;
        this.footprint = footprint;
        this.access = access;
    }

    static Api withKey(short id) {
        for (int i = 0; i < ALL.size(); i++) {
            Api api = ALL.get(i);
            if (api.key.id == id) {
                return api;
            }
        }
        throw new MalformedException("API key " + id + " isn't supported");
    }

    public static ApiVersionsResponseData advertised() {
        ApiVersionsResponseData response = new ApiVersionsResponseData();
        for (Api api : ALL) {
            response.apiKeys()
                    .add(new ApiVersion()
                            .setApiKey(api.key.id)
                            .setMinVersion(api.oldest)
                            .setMaxVersion(api.newest));
        }

        response.supportedFeatures()
                .add(new SupportedFeatureKey()
                        .setName(TRANSACTION_FEATURE)
                        .setMinVersion(KIP_890)
                        .setMaxVersion(KIP_890));
        response.setFinalizedFeaturesEpoch(0)
                .finalizedFeatures()
                .add(new FinalizedFeatureKey()
                        .setName(TRANSACTION_FEATURE)
                        .setMinVersionLevel(KIP_890)
                        .setMaxVersionLevel(KIP_890));
        return response;
    }

    public short newest() {
        return newest;
    }

    public ApiKeys key() {
        return key;
    }

    public Target target() {
        return target;
    }

    /** Whether a client sends it to a partition's leader or a group's coordinator. */
    public boolean isForAnOwner() {
        return target == TOPIC_OWNER || target == GROUP_OWNER;
    }

    public Ordering ordering() {
        return ordering;
    }

    public Access access() {
        return access;
    }

    Throttles.Kind quota() {
        return quota;
    }

    Footprint footprint() {
        return footprint;
    }

    /** Whether its purpose is to create, edit, trim or delete topics. Metadata creates them only in passing. */
    public boolean changesTopics() {
        return ordering.takesClaim() && target != GROUP_OWNER && target != TRANSACTION_OWNER && this != METADATA;
    }

    /** Whether it changes a transaction, so that it must wait for the answers to the same connection's earlier ones. */
    public boolean changesTransactions() {
        return (target == TRANSACTION_OWNER && ordering.takesClaim()) || this == TXN_OFFSET_COMMIT;
    }

    /**
     * Whether a request that is carried out long after its client gave up could bring a deleted topic back, grow a new
     * one, undo a later change of settings, or delete records that were appended since. The controller has its own check.
     */
    public boolean isHarmfulIfLate() {
        return changesTopics() && target != CONTROLLER;
    }

    public boolean speaks(short version) {
        return Math.max(oldest, key.messageType.lowestSupportedVersion()) <= version && version <= newest;
    }
}
