package io.cleave.client.model;

import io.cleave.common.CheckTags;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.ConditionalFirst;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/** A topic under the rules that nodes promise to producers, written down as plainly as possible. */
public final class ModelTopic {
    private static final int REMEMBERED_BATCHES = 5;
    private static final AtomicLong LIVES = new AtomicLong();

    private record Stored(int sequence, int count, long offset) {}

    private static final class Producer {
        int epoch;
        int next;
        long wroteAtNanos;
        final ArrayDeque<Stored> recent = new ArrayDeque<>();
    }

    private final long life = LIVES.incrementAndGet();
    private final List<String> values = new ArrayList<>();
    private final Map<Long, Producer> producers = new HashMap<>();
    private long start;
    private boolean hasForgotten;
    private boolean crowded;
    private int maxBatchBytes = Integer.MAX_VALUE;

    public List<String> values() {
        return values;
    }

    public void deleteBefore(long offset) {
        start = offset;
    }

    /** As early as a node may. */
    public void forgetProducers(long nowNanos) {
        hasForgotten |= producers
                .values()
                .removeIf(producer -> nowNanos - producer.wroteAtNanos >= Append.SURELY_REMEMBERED.toNanos());
    }

    public void setCrowded(boolean noRoom) {
        crowded = noRoom;
    }

    public void setMaxBatchBytes(int limit) {
        maxBatchBytes = limit;
    }

    /** It takes no notice of timestamps, since a client's clock may be wrong. */
    ProduceResponseData.PartitionProduceResponse append(RecordBatch batch, long nowNanos) {
        batch.ensureValid();
        var answer = new ProduceResponseData.PartitionProduceResponse();
        boolean stranger = !producers.containsKey(batch.producerId());
        if (stranger && crowded) {
            return answer.setErrorCode(Errors.NOT_ENOUGH_REPLICAS.code());
        }
        boolean conditional = ConditionalFirst.isOne(batch.baseSequence());
        boolean welcome =
                batch.baseSequence() == 0 || (conditional && ConditionalFirst.holdsForStranger(batch.baseSequence()));
        if (stranger && hasForgotten && !welcome) {
            return answer.setErrorCode(Errors.UNKNOWN_PRODUCER_ID.code());
        }
        Producer producer = producers.getOrDefault(batch.producerId(), new Producer());
        int sequence = batch.baseSequence() == Append.LATE_FIRST || conditional ? 0 : batch.baseSequence();
        int count = (int) (batch.lastOffset() - batch.baseOffset()) + 1;
        if (batch.producerEpoch() < producer.epoch) {
            return answer.setErrorCode(Errors.INVALID_PRODUCER_EPOCH.code());
        }
        int expected = batch.producerEpoch() > producer.epoch ? 0 : producer.next;
        if (sequence > expected) {
            return answer.setErrorCode(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
        }
        if (sequence < expected) {
            return producer.recent.stream()
                    .filter(stored -> stored.sequence == sequence && stored.count == count)
                    .findFirst()
                    .map(stored -> answer.setBaseOffset(stored.offset))
                    .orElseGet(() -> answer.setErrorCode(Errors.DUPLICATE_SEQUENCE_NUMBER.code()));
        }
        if (batch.sizeInBytes() > maxBatchBytes) {
            return answer.setErrorCode(Errors.MESSAGE_TOO_LARGE.code());
        }
        if (conditional
                && !(stranger
                        ? welcome
                        : ConditionalFirst.holds(
                                batch.baseSequence(), batch.producerEpoch() - producer.epoch, producer.next))) {
            return answer.setErrorCode(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
        }
        if (expected == 0) {
            producer.recent.clear();
        } else if (producer.recent.size() == REMEMBERED_BATCHES) {
            producer.recent.remove();
        }
        producers.put(batch.producerId(), producer);
        producer.wroteAtNanos = nowNanos;
        producer.epoch = batch.producerEpoch();
        producer.next = expected + count;
        producer.recent.add(new Stored(expected, count, values.size()));
        answer.setBaseOffset(values.size());
        batch.forEach(record -> values.add(Utils.utf8(record.value())));
        return answer;
    }

    /** A few records, starting a little before {@code offset} as a stored batch may. */
    FetchResponseData.PartitionData read(long offset) {
        var answer = new FetchResponseData.PartitionData().setHighWatermark(values.size());
        answer.unknownTaggedFields().add(CheckTags.ofLife(life));
        if (offset < start) {
            return answer.setLogStartOffset(start).setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());
        }
        if (offset >= values.size()) {
            return offset == values.size() ? answer : answer.setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());
        }
        int first = (int) offset / 4 * 4;
        SimpleRecord[] records = values.subList(first, Math.min(first + 4, values.size())).stream()
                .map(value -> new SimpleRecord(Utils.utf8(value)))
                .toArray(SimpleRecord[]::new);
        return answer.setRecords(MemoryRecords.withRecords(first, Compression.NONE, records));
    }
}
