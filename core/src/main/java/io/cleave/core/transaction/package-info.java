/**
 * The coordinator of transactions. A {@link io.cleave.core.transaction.Transactor} is what is stored for a transactional id, and a
 * {@link io.cleave.core.transaction.TransactionCoordinator} decides each request about it. Nothing here knows of logs or of who
 * owns an id. {@code docs/internals/transactions.md} has the protocol.
 */
package io.cleave.core.transaction;
