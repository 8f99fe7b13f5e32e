/**
 * Frees a bookie's disk. {@code DiskSweeper} deletes what has expired. If the disk is over the size limit,
 * {@code SizeLimiter} shortens chains further: {@code SizePlan} says how much must go, and {@code OldestFirst} in what order.
 * {@code DiskMonitor} measures the disk.
 */
package io.cleave.server.log.builtin.space;
