package io.cleave.client.internal.read;

import io.cleave.client.CleaveException;
import io.cleave.client.ClientListener;
import io.cleave.client.ExpiredException;
import io.cleave.client.Header;
import io.cleave.client.StalePositionException;
import io.cleave.client.TopicRecord;
import io.cleave.common.CheckTags;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.Utils;

/** A reader's place in one topic. Whichever node answers, and however often, each committed record passes it exactly once. */
public abstract class ReadCursor extends TopicRequest {
    public static final long EARLIEST = -2;

    static final int MAX_RESPONSE_BYTES = 4 << 20;
    static final int MAX_TOPIC_BYTES = 1 << 20;
    private static final long UNTOLD = -1;

    long offset;

    /** True until the first record, for a reader that asked for whatever is left. After it, a jump would be a gap. */
    private boolean maySkip;

    /** Of the topic that the offset belongs to, once the caller or a node has said. */
    private long life;

    ReadCursor(PartitionRef partition, long offset) {
        super(partition.inLife(TopicId.ANY_LIFE));
        maySkip = offset == EARLIEST;
        life = maySkip ? TopicId.ANY_LIFE : partition.life();
        this.offset = maySkip ? 0 : offset;
    }

    abstract void deliver(TopicRecord record);

    /** Whether it takes no more of an answer, of which it has had so many bytes once they were unpacked. */
    boolean isFullWith(long bytes) {
        return false;
    }

    /** What to do after an answer. Only a tail may not have been told where the topic ends. */
    abstract Next reached(long end);

    static FetchRequestData newFetch() {
        return new FetchRequestData()
                .setMaxBytes(MAX_RESPONSE_BYTES)
                .setIsolationLevel(IsolationLevel.READ_COMMITTED.id());
    }

    FetchTopic asked() {
        return new FetchTopic()
                .setTopic(partition.topic())
                .setPartitions(List.of(new FetchPartition()
                        .setPartition(partition.index())
                        .setFetchOffset(offset)
                        .setPartitionMaxBytes(MAX_TOPIC_BYTES)));
    }

    Next take(FetchResponseData.PartitionData answer, ClientListener listener, int node, long askedAtNanos) {
        if (isAnotherTopic(CheckTags.lifeIn(answer.unknownTaggedFields()))) {
            return stale(" has been deleted and created again, and offset " + offset + " is the old one's");
        }
        Errors error = Errors.forCode(answer.errorCode());
        if (error == Errors.OFFSET_OUT_OF_RANGE && answer.logStartOffset() > offset) {
            return behind(answer.logStartOffset());
        }
        if (error == Errors.OFFSET_OUT_OF_RANGE) {
            return beyondTheEnd();
        }
        boolean missing = error == Errors.UNKNOWN_TOPIC_OR_PARTITION;
        if (error != Errors.NONE && !missing) {
            return retryOrFail(error);
        }
        long end = missing ? 0 : answer.highWatermark();
        if (end != UNTOLD) {
            listener.endReported(partition.label(), end, node, askedAtNanos);
            if (end < offset) {
                return beyondTheEnd();
            }
        }
        try {
            if (answer.records() instanceof Records records) {
                AbortedProducers aborted = new AbortedProducers(answer.abortedTransactions());
                long bytes = 0;
                for (RecordBatch batch : records.batches()) {
                    batch.ensureValid();
                    if (!aborted.skips(batch)) {
                        bytes = deliverNew(batch, bytes);
                    }
                    if (isFullWith(bytes)) {
                        break;
                    }
                    offset = Math.max(offset, batch.nextOffset());
                }
            }
        } catch (Throwable e) {
            // Whatever a handler throws, this reader and the others of its request must get their answers.
            CleaveException failure = new CleaveException(subject() + ", offset " + offset + ": " + e);
            failure.initCause(e);
            fail(failure);
            return Next.DONE;
        }
        return reached(missing || answer.lastStableOffset() == UNTOLD ? end : answer.lastStableOffset());
    }

    /** A reader at offset 0 skips nothing in a new topic. */
    private boolean isAnotherTopic(OptionalLong told) {
        if (told.isPresent() && (life == TopicId.ANY_LIFE || offset == 0)) {
            life = told.getAsLong();
        }
        return told.isPresent() && told.getAsLong() != life;
    }

    private Next beyondTheEnd() {
        return stale(" ends before offset " + offset + ", so it may have been deleted");
    }

    /** A reader that has only skipped to an earlier topic's start begins again. */
    private Next stale(String why) {
        if (!maySkip || offset == 0) {
            fail(new StalePositionException(subject() + why));
            return Next.DONE;
        }
        offset = 0;
        life = TopicId.ANY_LIFE;
        return Next.MORE;
    }

    private Next behind(long start) {
        if (!maySkip) {
            fail(new ExpiredException(partition.label(), offset, start));
            return Next.DONE;
        }
        offset = start;
        return Next.MORE;
    }

    private static List<Header> headersOf(Record record) {
        return record.headers().length == 0
                ? List.of()
                : Arrays.stream(record.headers())
                        .map(header -> new Header(header.key(), header.value()))
                        .toList();
    }

    /** A compacted topic has gaps between its offsets. Returns the bytes that it has now had of the answer. */
    private long deliverNew(RecordBatch batch, long bytesBefore) {
        long bytes = bytesBefore;
        for (Record record : batch) {
            if (record.offset() >= offset && !isFullWith(bytes)) {
                bytes += record.sizeInBytes();
                offset = record.offset();
                byte[] key = record.hasKey() ? Utils.toArray(record.key()) : null;
                byte[] value = record.hasValue() ? Utils.toArray(record.value()) : null;
                deliver(new TopicRecord(
                        partition.topic(),
                        partition.index(),
                        offset,
                        record.timestamp(),
                        key,
                        value,
                        headersOf(record),
                        life));
                offset++;
                maySkip = false;
            }
        }
        return bytes;
    }
}
