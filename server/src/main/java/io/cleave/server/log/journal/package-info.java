/**
 * The files under BookKeeper's journal, which are used again instead of deleted. Deleting one holds up every fsync on
 * the disk for milliseconds. See {@code journal/engine.md}.
 */
package io.cleave.server.log.journal;
