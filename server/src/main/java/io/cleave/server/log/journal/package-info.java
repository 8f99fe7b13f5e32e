/**
 * The files under BookKeeper's journal, which are used again instead of deleted. Deleting one holds up every fsync on
 * the disk for milliseconds. {@code ReusedFiles} opens them, and {@code Frames} is their format. The measurements are in
 * the repository's {@code journal/engine.md}.
 */
package io.cleave.server.log.journal;
