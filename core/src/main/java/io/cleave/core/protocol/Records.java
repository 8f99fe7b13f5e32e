package io.cleave.core.protocol;

/** What nodes ask each other in order to read logs. The records themselves go over links of their own. */
public sealed interface Records extends Message {
    /** Asks a node that follows a log's chain where that log's entries are, since the store doesn't say. */
    record ChainWanted(long logId) implements Records {}

    /**
     * @param chain as the store keeps it
     * @param version the store's count of its writes
     * @param currentAt it was read after every log that is buried in this version of the table had been closed
     */
    record ChainFound(long logId, byte[] chain, int version, long currentAt) implements Records {}
}
