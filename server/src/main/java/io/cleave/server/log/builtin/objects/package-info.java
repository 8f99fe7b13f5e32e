/**
 * Ledgers of packs in an object store. A {@code Bucket} is the way there, {@code LedgerObjects} the format, and
 * {@code ObjectReader} reads it.
 */
package io.cleave.server.log.builtin.objects;
