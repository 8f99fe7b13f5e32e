package io.cleave.core.protocol;

import java.util.List;
import java.util.zip.CRC32C;

/** What nodes ask each other in order to read logs. The records themselves go over links of their own. */
public sealed interface Records extends Message {
    /**
     * From a node of an earlier version. It is answered with no records, and then reads them from the bookies one by one.
     *
     * @param records each in the ledger at the same place in {@code ledgers}
     */
    record Wanted(long id, List<Long> ledgers, List<Long> records) implements Records {}

    /** Asks a node that follows a log's chain where that log's entries are, since the store doesn't say. */
    record ChainWanted(long logId) implements Records {}

    /**
     * @param chain as the store keeps it
     * @param version the store's count of its writes
     * @param currentAt it was read after every log that is buried in this version of the table had been closed
     */
    record ChainFound(long logId, byte[] chain, int version, long currentAt) implements Records {}

    /**
     * @param records in the order asked, empty where the bookie has no good copy; they stop early if they grow large
     * @param checksum of the records' bytes
     */
    record Found(long id, List<byte[]> records, int checksum) implements Records {
        public static Found of(long id, List<byte[]> records) {
            CRC32C crc = new CRC32C();
            records.forEach(crc::update);
            return new Found(id, records, (int) crc.getValue());
        }

        public boolean isIntact() {
            return of(id, records).checksum == checksum;
        }
    }
}
