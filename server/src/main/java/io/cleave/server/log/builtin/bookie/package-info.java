/**
 * A node's own bookie. {@code BookieHost} starts it in a {@code BookieFolder}, which has a {@code DiskId}.
 * {@code BookiePort} hands its requests to BookKeeper,
 * {@code DistrustingBookie} decides what to take and to say, and the package {@code disk} keeps its entries.
 * {@code LocalRecords} answers bulk reads with a {@code DiskPass} each, and {@code RecordServer} does so for other nodes.
 * {@code RecordCutter} and {@code EntryBlocks} cut each record out
 * of its entry.
 */
package io.cleave.server.log.builtin.bookie;
