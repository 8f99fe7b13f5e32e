package io.cleave.server.admin.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A family of topics. It is also the body of a request to declare one, which leaves a time as it is if that is null, and takes it
 * away if it is 0.
 *
 * @param unlisted whether Kafka's request for all topics leaves its members out
 * @param feedId the id of the topic whose name is the prefix and "_all", as Kafka's tools print it. Without a feed it is null.
 * @param feedPartitions how many that topic has
 * @param retentionMs of the members that have none of their own, or {@link #FOR_EVER}
 * @param deleteEmptyAfterMs for how long a member stays without records
 * @param carrierRetentionMs only in answers: the members keep records for at least so long, since their carrier does or did
 * @param confirm only in requests: whether the caller accepts that records are deleted sooner
 */
public record FamilyView(
        String prefix,
        boolean unlisted,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String feedId,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int feedPartitions,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long retentionMs,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long deleteEmptyAfterMs,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long carrierRetentionMs,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean confirm) {
    public static final long FOR_EVER = -1;

    public FamilyView(String prefix, boolean unlisted) {
        this(prefix, unlisted, null, 0);
    }

    public FamilyView(String prefix, boolean unlisted, @Nullable String feedId, int feedPartitions) {
        this(prefix, unlisted, feedId, feedPartitions, null, null, null, false);
    }

    public FamilyView withFeed(String id, int partitions) {
        return new FamilyView(
                prefix, unlisted, id, partitions, retentionMs, deleteEmptyAfterMs, carrierRetentionMs, confirm);
    }
}
