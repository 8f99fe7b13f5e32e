package io.cleave.server.admin.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A family of topics. It is also the body of a request to declare one.
 *
 * @param unlisted whether Kafka's request for all topics leaves its members out
 * @param feedId the id of the topic whose name is the prefix and "_all", as Kafka's tools print it. Without a feed it is null.
 * @param feedPartitions how many that topic has
 */
public record FamilyView(
        String prefix,
        boolean unlisted,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String feedId,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int feedPartitions) {
    public FamilyView(String prefix, boolean unlisted) {
        this(prefix, unlisted, null, 0);
    }
}
