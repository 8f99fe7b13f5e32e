package io.cleave.core.log;

import io.cleave.core.bytes.ByteReader;
import java.util.concurrent.CompletableFuture;

/** A reader that has whole entries, and cuts records out of them as a bookie would. */
public interface WholeEntries extends LogReader {
    @Override
    default CompletableFuture<byte[]> readRecord(long logId, long entry, int position) {
        return readEntry(logId, entry).thenApply(bytes -> {
            ByteReader in = new ByteReader(bytes);
            in.slice(position);
            return in.raw(in.int32());
        });
    }
}
