package io.cleave.server.admin.api;

import org.jspecify.annotations.Nullable;

/** The body of a request to change a split's pace. 0 is unlimited. */
public record PaceOrder(@Nullable Integer topicsPerSecond) {}
