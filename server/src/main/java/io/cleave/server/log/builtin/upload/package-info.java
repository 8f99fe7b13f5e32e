/**
 * Moves ended ledgers of packs to the object store, and deletes them there. In each pass of the {@code UploadWorker}, the
 * {@code Uploader} copies ledgers, {@code UploadedCopies} frees this disk of them, and the {@code BucketSweeper} deletes
 * those that have expired.
 */
package io.cleave.server.log.builtin.upload;
