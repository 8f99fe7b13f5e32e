package io.cleave.client.read;

import io.cleave.client.CleaveException;
import io.cleave.client.ClientListener;
import io.cleave.client.ExpiredException;
import io.cleave.client.TopicRecord;
import io.cleave.core.Invariant;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.Utils;

/** A reader's place in one topic. Whichever node answers, and however often, each record passes it exactly once. */
public abstract class Cursor extends Errand {
    public static final long EARLIEST = -2;

    static final int MAX_RESPONSE_BYTES = 4 << 20;
    private static final int MAX_TOPIC_BYTES = 1 << 20;
    private static final long UNTOLD = -1;
    private static final byte[] EMPTY = {};

    long offset;

    /** True until the first record, for a reader that asked for whatever is left. After it, a jump would be a gap. */
    private boolean maySkip;

    Cursor(String topic, long offset) {
        super(topic);
        maySkip = offset == EARLIEST;
        this.offset = maySkip ? 0 : offset;
    }

    abstract void deliver(TopicRecord record);

    /** What to do after an answer. Only a tail may not have been told where the topic ends. */
    abstract Next reached(long end);

    FetchTopic asked() {
        return new FetchTopic()
                .setTopic(topic)
                .setPartitions(
                        List.of(new FetchPartition().setFetchOffset(offset).setPartitionMaxBytes(MAX_TOPIC_BYTES)));
    }

    Next take(FetchResponseData.PartitionData answer, ClientListener listener, int node, long askedAtNanos) {
        Errors error = Errors.forCode(answer.errorCode());
        if (error == Errors.OFFSET_OUT_OF_RANGE && answer.logStartOffset() > offset) {
            return behind(answer.logStartOffset());
        }
        boolean missing = error == Errors.UNKNOWN_TOPIC_OR_PARTITION;
        if (error != Errors.NONE && !missing) {
            return retryOrFail(error);
        }
        long end = missing ? 0 : answer.highWatermark();
        if (end != UNTOLD) {
            listener.endReported(topic, end, node, askedAtNanos);
            if (end < offset) {
                return retryOrFail(Errors.OFFSET_OUT_OF_RANGE);
            }
        }
        try {
            if (answer.records() instanceof Records records) {
                records.batches().forEach(this::deliverNew);
            }
        } catch (RuntimeException e) {
            CleaveException failure = new CleaveException("topic '" + topic + "', offset " + offset + ": " + e);
            failure.initCause(e);
            fail(failure);
            return Next.DONE;
        }
        return reached(end);
    }

    private Next behind(long start) {
        if (!maySkip) {
            fail(new ExpiredException(topic, offset, start));
            return Next.DONE;
        }
        offset = start;
        return Next.MORE;
    }

    private void deliverNew(RecordBatch batch) {
        batch.ensureValid();
        for (Record record : batch) {
            if (record.offset() >= offset) {
                Invariant.check(record.offset() == offset, "the node's answer skips records");
                deliver(new TopicRecord(
                        topic, offset, record.timestamp(), record.hasValue() ? Utils.toArray(record.value()) : EMPTY));
                offset++;
                maySkip = false;
            }
        }
    }
}
