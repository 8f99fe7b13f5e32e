/**
 * The model. A log is a {@code Chain}, kept in the {@code ChainStore} until only {@code RemovedLogs} remembers it. Each
 * {@code Ledger} in it has a {@code Copy} on three nodes, which {@code Placement} chooses.
 */
package io.cleave.server.log.chain;
