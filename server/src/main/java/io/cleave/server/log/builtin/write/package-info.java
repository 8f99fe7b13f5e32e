/**
 * Writing a log. {@code LogWriter} keeps the {@code Tail}, and moves to a new ledger when {@code RollPolicy} says.
 * {@code LedgerWriter} sends down one {@code Replica} for each bookie, and {@code WriteQuorum} says what is durable.
 * {@code OwnCopyDelay} says when the writer's own bookie may wait.
 * {@code LedgerLimits} says how long a ledger may get, and {@code FullDisks} which bookies have no room.
 */
package io.cleave.server.log.builtin.write;
