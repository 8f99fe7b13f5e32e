package io.cleave.server.log.chain;

/**
 * Says that an ended ledger of packs lies in the object store, in place of any copy on a disk.
 *
 * @param clusterId under which it lies. A fork's ledgers name the original until they have been uploaded again
 * @param first the ledger's first entry when it was uploaded
 * @param tableVersion that the store had when this was recorded, so any backup of a later one knows of it
 */
public record Upload(String clusterId, long first, long tableVersion) {}
