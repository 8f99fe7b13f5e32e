package io.cleave.server.admin.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of a request to change a client token. A scope replaces the whole old one. What is absent stays as it is.
 *
 * @param allow identities that may use it from now on, such as {@code oauth:billing} or {@code certificate:CN=billing}
 * @param disallow those that no longer may, and {@code scram:} for SCRAM
 */
public record TokenLimits(
        @Nullable ScopeView scope,
        @Nullable QuotaView quota,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
        List<String> allow,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
        List<String> disallow) {

    public TokenLimits(@Nullable ScopeView scope, @Nullable QuotaView quota) {
        this(scope, quota, null, null);
    }
}
