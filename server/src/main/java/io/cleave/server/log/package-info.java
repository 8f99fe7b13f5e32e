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
 *   <li>Reading. {@code EntryReader} asks for what {@code EntryIds} names. On the bookie, {@code RecordCutter} and
 *       {@code EntryBlocks} cut one record out of an entry.
 *   <li>The bookie. {@code BookieHost} starts it in a {@code BookieFolder}, with {@code SmoothStorage} and
 *       {@code BookieTls}, within a {@code Budget}.
 *   <li>Repair. {@code Repairer} follows a {@code RepairPlan}, with {@code Absences} and a {@code CopyFiller}.
 *       {@code CopyReport} says how things stand.
 *   <li>Expiry, as {@code Retention} times it. {@code Reaper} has {@code Expirer} shorten the chains, leaving
 *       {@code RemovedLogs}, and then {@code DiskSweeper} delete {@code EntryFiles}.
 * </ol>
 */
package io.cleave.server.log;
