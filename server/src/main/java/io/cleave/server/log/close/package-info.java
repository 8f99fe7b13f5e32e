/**
 * Closing a log, on which a failover's safety rests. {@code LogCloser} has {@code LedgerRecovery} find the end, by a
 * {@code Verdict} on the bookies' answers. {@code DistrustingBookie} keeps those honest after a restart.
 */
package io.cleave.server.log.close;
