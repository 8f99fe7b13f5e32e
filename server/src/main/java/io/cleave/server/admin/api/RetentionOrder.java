package io.cleave.server.admin.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The body of a request to change the retention. What is absent stays as it is.
 *
 * @param maxBytes how much disk each node may use for records; 0 is no limit
 * @param reclaimAfterMs the age at which dead bytes are reclaimed; 0 leaves that to the cluster
 * @param confirm must be true if the change could delete records
 * @param dryRun changes nothing, and says what would be deleted
 */
public record RetentionOrder(
        @Nullable Long ageMs,
        @Nullable Long maxBytes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long reclaimAfterMs,
        boolean confirm,
        boolean dryRun) {
    public RetentionOrder(@Nullable Long ageMs, @Nullable Long maxBytes, boolean confirm, boolean dryRun) {
        this(ageMs, maxBytes, null, confirm, dryRun);
    }
}
