package io.cleave.client.internal.read;

import io.cleave.client.CleaveException;
import io.cleave.client.TopicRecord;
import io.cleave.core.ring.PartitionRef;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One helping of a topic's records. */
public final class Page extends ReadCursor {
    private final List<TopicRecord> records = new ArrayList<>();
    private final CompletableFuture<List<TopicRecord>> result = new CompletableFuture<>();

    public Page(PartitionRef partition, long offset) {
        super(partition, offset);
    }

    public CompletableFuture<List<TopicRecord>> result() {
        return result;
    }

    @Override
    void deliver(TopicRecord record) {
        records.add(record);
    }

    @Override
    boolean isFullWith(long bytes) {
        return bytes >= MAX_TOPIC_BYTES;
    }

    @Override
    Next reached(long end) {
        if (records.isEmpty() && offset < end) {
            return Next.CROWDED_OUT;
        }
        result.complete(records);
        return Next.DONE;
    }

    @Override
    public void fail(CleaveException failure) {
        result.completeExceptionally(failure);
    }
}
