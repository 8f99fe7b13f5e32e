package io.cleave.core.protocol;

import java.util.List;

/** Reads many records from a node's bookie at once. BookKeeper's own protocol takes a request for each. */
public sealed interface Records extends Message {
    /** @param records each in the ledger at the same place in {@code ledgers} */
    record Wanted(long id, List<Long> ledgers, List<Long> records) implements Records {}

    /**
     * @param records in the order asked, empty where the bookie has no good copy; they stop early if they grow large
     * @param checksum of the records' bytes
     */
    record Found(long id, List<byte[]> records, int checksum) implements Records {}
}
