package io.cleave.core.topic;

import io.cleave.core.log.Expired;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Copies one topic's batches to the heap: the first, and those after it that fit. */
public final class CopiedBatches implements BatchPass.Receiver {
    private final List<StoredBatch> batches = new ArrayList<>();
    private long bytesLeft;
    private @Nullable Throwable failure;

    CopiedBatches(int maxBytes) {
        bytesLeft = maxBytes;
    }

    public static StoredBatch copy(AppendRecord header, ByteBuffer batch) {
        byte[] bytes = new byte[batch.remaining()];
        batch.get(bytes);
        return new StoredBatch(header.offset(), header.records(), bytes);
    }

    @Override
    public boolean accept(AppendRecord header, ByteBuffer batch) {
        bytesLeft -= batch.remaining();
        if (bytesLeft >= 0 || batches.isEmpty()) {
            batches.add(copy(header, batch));
        }
        return bytesLeft > 0;
    }

    @Override
    public boolean failed(Throwable cause) {
        failure = cause;
        return false;
    }

    /** The batches before one that can't be read are still good, unless they have expired with it. */
    CompletableFuture<List<StoredBatch>> result() {
        return failure == null || (!batches.isEmpty() && !Expired.caused(failure))
                ? CompletableFuture.completedFuture(batches)
                : CompletableFuture.failedFuture(failure);
    }
}
