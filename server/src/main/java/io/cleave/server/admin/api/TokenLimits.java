package io.cleave.server.admin.api;

import org.jspecify.annotations.Nullable;

/** The body of a request to change a client token. A scope replaces the whole old one. What is absent stays as it is. */
public record TokenLimits(
        @Nullable ScopeView scope, @Nullable QuotaView quota) {}
