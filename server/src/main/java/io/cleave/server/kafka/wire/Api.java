package io.cleave.server.kafka.wire;

import io.cleave.core.bytes.MalformedException;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;

/** The requests that a node answers. */
public enum Api {
    /** librdkafka silently leaves gzip and snappy off unless version 0 is advertised. It never sends that version. */
    PRODUCE(ApiKeys.PRODUCE, 0, 13),
    FETCH(ApiKeys.FETCH, 4, 18),
    LIST_OFFSETS(ApiKeys.LIST_OFFSETS, 1, 10),
    METADATA(ApiKeys.METADATA, 0, 13),
    FIND_COORDINATOR(ApiKeys.FIND_COORDINATOR, 0, 4),
    JOIN_GROUP(ApiKeys.JOIN_GROUP, 0, 9),
    SYNC_GROUP(ApiKeys.SYNC_GROUP, 0, 5),
    HEARTBEAT(ApiKeys.HEARTBEAT, 0, 4),
    LEAVE_GROUP(ApiKeys.LEAVE_GROUP, 0, 5),
    OFFSET_COMMIT(ApiKeys.OFFSET_COMMIT, 1, 8),
    /** Later versions ask about several groups at once. */
    OFFSET_FETCH(ApiKeys.OFFSET_FETCH, 1, 7),
    OFFSET_DELETE(ApiKeys.OFFSET_DELETE, 0, 0),
    LIST_GROUPS(ApiKeys.LIST_GROUPS, 0, 5),
    DESCRIBE_GROUPS(ApiKeys.DESCRIBE_GROUPS, 0, 6),
    DELETE_GROUPS(ApiKeys.DELETE_GROUPS, 0, 2),
    API_VERSIONS(ApiKeys.API_VERSIONS, 0, 5),
    CREATE_TOPICS(ApiKeys.CREATE_TOPICS, 2, 7),
    CREATE_PARTITIONS(ApiKeys.CREATE_PARTITIONS, 0, 3),
    DELETE_TOPICS(ApiKeys.DELETE_TOPICS, 1, 6),
    DELETE_RECORDS(ApiKeys.DELETE_RECORDS, 0, 2),
    DESCRIBE_CONFIGS(ApiKeys.DESCRIBE_CONFIGS, 1, 4),
    ALTER_CONFIGS(ApiKeys.ALTER_CONFIGS, 0, 2),
    INCREMENTAL_ALTER_CONFIGS(ApiKeys.INCREMENTAL_ALTER_CONFIGS, 0, 1),
    DESCRIBE_CLUSTER(ApiKeys.DESCRIBE_CLUSTER, 0, 2),
    DESCRIBE_LOG_DIRS(ApiKeys.DESCRIBE_LOG_DIRS, 1, 4),
    INIT_PRODUCER_ID(ApiKeys.INIT_PRODUCER_ID, 0, 4);

    private static final List<Api> ALL = List.of(values());

    private final ApiKeys key;
    private final short oldest;
    private final short newest;

    Api(ApiKeys key, int oldest, int newest) {
        this.key = key;
        this.oldest = (short) oldest;
        this.newest = (short) newest;
    }

    static Api withKey(short id) {
        for (Api api : ALL) {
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
        return response;
    }

    public short newest() {
        return newest;
    }

    public ApiKeys key() {
        return key;
    }

    /**
     * Whether a request that is carried out long after its client gave up could bring a deleted topic back, grow a new
     * one, undo a later change of settings, or delete records that were appended since.
     */
    public boolean isHarmfulIfLate() {
        return switch (this) {
            case CREATE_TOPICS, CREATE_PARTITIONS, ALTER_CONFIGS, INCREMENTAL_ALTER_CONFIGS, DELETE_RECORDS -> true;
            default -> false;
        };
    }

    boolean speaks(short version) {
        return Math.max(oldest, key.messageType.lowestSupportedVersion()) <= version && version <= newest;
    }
}
