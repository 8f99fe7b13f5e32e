/**
 * Writing a log. {@code LogWriter} keeps the {@code Tail}, and moves to a new ledger when {@code RollPolicy} says.
 * {@code LedgerWriter} sends down one {@code Lane} for each bookie, and {@code WriteQuorum} says what is durable.
 */
package io.cleave.server.log.write;
