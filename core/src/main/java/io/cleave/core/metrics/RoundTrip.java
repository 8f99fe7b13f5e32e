package io.cleave.core.metrics;

/** How long one node has lately waited for another's answers, on average. */
public record RoundTrip(int node, long micros) {}
