package io.cleave.server.kafka.fetch;

import io.cleave.core.log.LogReader;
import io.cleave.core.topic.Sighting;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.TopicView;
import io.cleave.server.kafka.api.Refusal;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/** What a poll has found out about one topic. */
final class Finding {
    private final Cursor cursor;
    private final @Nullable TopicView view;
    private Errors error;
    private MemoryRecords records = MemoryRecords.EMPTY;

    Finding(Cursor cursor, Sighting sighting) {
        this.cursor = cursor;
        view = sighting.view();
        boolean outside = view != null && (cursor.offset() < 0 || cursor.offset() > view.end());
        error = outside ? Errors.OFFSET_OUT_OF_RANGE : Refusal.ofLook(sighting.outcome());
    }

    static PartitionData refusal(int partition, Errors error) {
        return new PartitionData()
                .setPartitionIndex(partition)
                .setErrorCode(error.code())
                .setHighWatermark(-1)
                .setRecords(MemoryRecords.EMPTY);
    }

    Cursor cursor() {
        return cursor;
    }

    Errors error() {
        return error;
    }

    long end() {
        return view == null ? -1 : view.end();
    }

    boolean hasBacklog() {
        return error == Errors.NONE && cursor.offset() < end();
    }

    boolean hasRecords() {
        return records.sizeInBytes() > 0;
    }

    CompletableFuture<List<StoredBatch>> read(LogReader logs, int maxBytes) {
        return Objects.requireNonNull(view)
                .read(logs, cursor.offset(), Math.max(1, Math.min(maxBytes, cursor.maxBytes())));
    }

    void give(MemoryRecords read) {
        records = read;
    }

    void unreadable() {
        error = Errors.KAFKA_STORAGE_ERROR;
    }

    PartitionData describe(short version) {
        if (view == null) {
            return refusal(0, error);
        }
        boolean tooNewAnError = error == Errors.KAFKA_STORAGE_ERROR && version < 6;
        return new PartitionData()
                .setErrorCode((tooNewAnError ? Errors.NOT_LEADER_OR_FOLLOWER : error).code())
                .setHighWatermark(view.end())
                .setLastStableOffset(view.end())
                .setLogStartOffset(0)
                .setRecords(records);
    }
}
