package io.cleave.server.kafka.wire;

import io.cleave.core.bytes.MalformedException;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;

/** The requests that a node answers. The versions stop before those that name topics by id. */
public enum Api {
    /** librdkafka silently leaves gzip and snappy off unless version 0 is advertised. It never sends that version. */
    PRODUCE(ApiKeys.PRODUCE, 0, 12),
    FETCH(ApiKeys.FETCH, 4, 12),
    LIST_OFFSETS(ApiKeys.LIST_OFFSETS, 1, 7),
    METADATA(ApiKeys.METADATA, 0, 12),
    /** Always refused, but librdkafka leaves lz4 off unless version 0 is advertised. */
    FIND_COORDINATOR(ApiKeys.FIND_COORDINATOR, 0, 4),
    API_VERSIONS(ApiKeys.API_VERSIONS, 0, 4),
    CREATE_TOPICS(ApiKeys.CREATE_TOPICS, 2, 7),
    DELETE_TOPICS(ApiKeys.DELETE_TOPICS, 1, 5),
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

    ApiKeys key() {
        return key;
    }

    boolean speaks(short version) {
        return Math.max(oldest, key.messageType.lowestSupportedVersion()) <= version && version <= newest;
    }
}
