package io.cleave.core.coordinator;

import java.time.Duration;

/**
 * The coordinator's patience.
 *
 * @param nodeTimeout how long a silent node keeps its partitions
 * @param grace the extra wait after a restart, or when several machines fall silent at once
 * @param splitDeadline how long a split may go without progress
 * @param foundingNodes how many nodes a new cluster waits for before it deals out the ring
 */
public record Settings(Duration nodeTimeout, Duration grace, Duration splitDeadline, int foundingNodes) {}
