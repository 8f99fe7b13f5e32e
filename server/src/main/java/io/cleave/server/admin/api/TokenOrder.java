package io.cleave.server.admin.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.cleave.core.access.Right;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The body of a request to add a token.
 *
 * @param right "client", which is the default, "viewer" or "operator"
 * @param sha256 of a secret that the caller has made, which makes the request safe to repeat. Without it the server
 *     makes the secret, and shows it once.
 * @param allow as in {@link TokenLimits}
 */
public record TokenOrder(
        @Nullable String name,
        @Nullable String right,
        @Nullable String sha256,
        @Nullable ScopeView scope,
        @Nullable QuotaView quota,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
        List<String> allow) {

    public TokenOrder(
            @Nullable String name,
            @Nullable String right,
            @Nullable String sha256,
            @Nullable ScopeView scope,
            @Nullable QuotaView quota) {
        this(name, right, sha256, scope, quota, null);
    }

    public Right parsedRight() {
        return Arrays.stream(Right.values())
                .filter(each -> each.toString().equals(Objects.requireNonNullElse(right, "client")))
                .findFirst()
                .orElseThrow(() -> AdminException.invalid("'right' is client, viewer or operator"));
    }
}
