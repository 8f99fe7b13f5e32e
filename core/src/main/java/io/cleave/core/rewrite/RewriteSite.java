package io.cleave.core.rewrite;

import io.cleave.core.archive.Archive;
import io.cleave.core.archive.Gaps;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.topic.BatchFormat;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** What a {@link Rewrite} needs of the partition's owner. Any thread may call it, and its futures complete as tasks of {@link #worker}. */
public interface RewriteSite {
    LogReader logs();

    BatchFormat format();

    RewriteLimits limits();

    /** Whether the format level allows an archive with {@link Gaps}, and whatever else level 6 stores against a loss. */
    boolean allowsGaps();

    /** Runs one task at a time, off the node's thread. */
    Executor worker();

    /** The first entry that a log still had at some moment after the owner learned of the rewrite's cut. */
    CompletableFuture<Long> firstKept(long logId);

    default PackRules packing() {
        return PackRules.OFF;
    }

    /** Adds a record to the owner's log of that tier. Whatever is published afterwards becomes durable no sooner. */
    CompletableFuture<RecordPosition> write(int tier, RecordKind kind, byte[] body);

    /** Gives the partition this archive, and at least this start. It fails if the partition has changed under the rewrite. */
    CompletableFuture<Void> publish(Archive archive, long start);

    /** The records between these offsets are lost for good, and the next archive goes without them. */
    void writtenOff(long from, long to);
}
