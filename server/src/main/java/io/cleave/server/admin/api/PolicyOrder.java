package io.cleave.server.admin.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The body of a request to set the policy, which it replaces whole. An empty one turns the policy off.
 *
 * @param splitAbove appends a second; 0 is never
 * @param mergeBelow appends a second of two neighbours together; 0 is never, and absent is a quarter of the other limit
 * @param enabled whether slow and full owners are relieved; absent is true if there is a limit
 */
public record PolicyOrder(
        int splitAbove,
        @Nullable Integer mergeBelow,
        @Nullable Long windowMs,
        @Nullable Long cooldownMs,
        @Nullable Integer atOnce,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean enabled) {
    public static final PolicyOrder OFF = new PolicyOrder(0, null, null, null, null, null);

    public static PolicyOrder withLimit(int splitAbove) {
        return new PolicyOrder(splitAbove, null, null, null, null, null);
    }
}
