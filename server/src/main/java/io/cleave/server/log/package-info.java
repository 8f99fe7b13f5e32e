/**
 * Replicated logs on BookKeeper's bookies. The rest of a process uses {@code BookieLogs}, and {@code BookieHost} for
 * its own bookie. Read it in this order:
 *
 * <ol>
 *   <li>The model. A log is a {@code Chain}, kept in the {@code ChainStore}. Each {@code Ledger} in it has a
 *       {@code Copy} on three nodes. {@code Bookies} carries entries to and from them, in an {@code Envelope}.
 *   <li>Writing. {@code LogWriter} keeps the {@code Tail}, and moves to a new ledger when {@code RollPolicy} says, on
 *       bookies from {@code Placement}. {@code LedgerWriter} sends down one {@code Lane} for each bookie, and
 *       {@code WriteQuorum} says what is durable.
 *   <li>Closing, on which a failover's safety rests. {@code LogCloser} has {@code LedgerRecovery} find the end, by a
 *       {@code Verdict} on each bookie's {@code Answer}. {@code DistrustingBookie} keeps those answers honest after a
 *       restart.
 *   <li>Reading. {@code EntryReader} asks for one of what {@code EntryIds} names, and knows what to do when that goes
 *       wrong. {@code BulkReader} asks a {@code RecordServer} for hundreds of records at once. On the bookie,
 *       {@code RecordCutter} and {@code EntryBlocks} cut each out of its entry, from {@code OpenFiles}.
 *       {@code DurableProbe} finds how far an heir may read ahead in a log that is still open.
 *   <li>The bookie. {@code BookieHost} starts it in a {@code BookieFolder}, with {@code BookieTls}, within a
 *       {@code Budget}. BookKeeper serves its port, and the package {@code disk} keeps its entries.
 *   <li>Repair. {@code Repairer} follows a {@code RepairPlan}, with {@code Absences} and a {@code CopyFiller}.
 *       {@code Scrubber} looks for damage that no reader has met, and {@code CopyReport} says how things stand.
 *   <li>Expiry, as {@code Retention} times it. {@code Reaper} has {@code Expirer} shorten the chains by their
 *       {@code Ages}, leaving {@code RemovedLogs}, and then {@code DiskSweeper} delete files.
 * </ol>
 */
package io.cleave.server.log;
