package io.cleave.core.topic;

import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.ProducerTransaction;
import io.cleave.core.ring.TopicId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One batch of records for one partition of a topic.
 *
 * @param createsTopic whether a missing topic is created. Only a batch that names partition 0 by name may do that.
 * @param producer {@link #NO_PRODUCER} if the batch isn't idempotent
 * @param digest of the records' keys, values and headers, or {@link #NO_DIGEST} if the producer is trusted never to give one
 *     sequence number to two records
 * @param resumes whether the producer has shown that it has no earlier batch left to send. A topic that doesn't know it then
 *     takes up its numbering here.
 * @param hasKeys whether every record has a key, or needs none
 * @param transaction null unless the batch is part of one
 * @param batch opaque to the owner, and left alone by the caller until the append is answered
 * @param isMirrored whether another cluster has accepted the records already, so that the topic's limits on timestamps and size don't apply.
 */
public record Append(
        PartitionRef partition,
        boolean createsTopic,
        long producer,
        int producerEpoch,
        int sequence,
        int records,
        long maxTimestamp,
        int digest,
        boolean resumes,
        boolean hasKeys,
        @Nullable ProducerTransaction transaction,
        ByteBuffer batch,
        boolean isMirrored) {
    public static final long NO_PRODUCER = -1;
    public static final int NO_DIGEST = 0;
    public static final int MAX_BATCH_BYTES = (1 << 20) + 1024;

    /** A record may grow when it is compressed anew. Logs have had batches of this size since they have had feeds. */
    public static final int MAX_MIRRORED_BYTES = BatchFormat.MAX_FILTERED_BYTES;

    /** However crowded a topic is, and whatever the wall clocks say, it remembers a producer this long after a write. */
    public static final Duration SURELY_REMEMBERED = Duration.ofMinutes(10);

    /** Stands for sequence 0 in a retry that comes so late that its producer may have been forgotten. */
    public static final int LATE_FIRST = Integer.MIN_VALUE;

    /** One that isn't mirrored. */
    public Append(
            PartitionRef partition,
            boolean createsTopic,
            long producer,
            int producerEpoch,
            int sequence,
            int records,
            long maxTimestamp,
            int digest,
            boolean resumes,
            boolean hasKeys,
            @Nullable ProducerTransaction transaction,
            ByteBuffer batch) {
        this(
                partition,
                createsTopic,
                producer,
                producerEpoch,
                sequence,
                records,
                maxTimestamp,
                digest,
                resumes,
                hasKeys,
                transaction,
                batch,
                false);
    }

    /** One that doesn't resume, and has no keys. */
    public Append(
            PartitionRef partition,
            boolean createsTopic,
            long producer,
            int producerEpoch,
            int sequence,
            int records,
            long maxTimestamp,
            int digest,
            ByteBuffer batch) {
        this(
                partition,
                createsTopic,
                producer,
                producerEpoch,
                sequence,
                records,
                maxTimestamp,
                digest,
                false,
                false,
                null,
                batch);
    }

    /** Without a digest. */
    public Append(
            PartitionRef partition,
            boolean createsTopic,
            long producer,
            int producerEpoch,
            int sequence,
            int records,
            long maxTimestamp,
            ByteBuffer batch) {
        this(partition, createsTopic, producer, producerEpoch, sequence, records, maxTimestamp, NO_DIGEST, batch);
    }

    /** For partition 0 of a topic, which is created if need be. */
    public Append(
            String topic,
            long hash,
            long producer,
            int producerEpoch,
            int sequence,
            int records,
            long maxTimestamp,
            ByteBuffer batch) {
        this(
                new PartitionRef(topic, 0, hash, TopicId.ANY_LIFE),
                true,
                producer,
                producerEpoch,
                sequence,
                records,
                maxTimestamp,
                batch);
    }

    public Append resuming() {
        return with(/* resuming= */ true, hasKeys, isMirrored);
    }

    public Append mirrored() {
        return with(resumes, hasKeys, /* mirrored= */ true);
    }

    private Append with(boolean resuming, boolean keyed, boolean mirrored) {
        return new Append(
                partition,
                createsTopic,
                producer,
                producerEpoch,
                sequence,
                records,
                maxTimestamp,
                digest,
                resuming,
                keyed,
                transaction,
                batch,
                mirrored);
    }

    public Append withKeys() {
        return with(resumes, /* keyed= */ true, isMirrored);
    }

    public Append in(ProducerTransaction named) {
        return new Append(
                partition,
                createsTopic,
                producer,
                producerEpoch,
                sequence,
                records,
                maxTimestamp,
                digest,
                resumes,
                hasKeys,
                named,
                batch,
                isMirrored);
    }

    public Append stamped(long time, BatchFormat format) {
        return with(format.stamped(batch, time), time);
    }

    /** A mirrored one stays as it is if it wouldn't fit, since its original may be older than the topic's codec. */
    public Append recoded(int codec, BatchFormat format) {
        ByteBuffer recoded = format.recoded(batch, codec);
        return isMirrored && recoded.remaining() > MAX_MIRRORED_BYTES ? this : packedAs(recoded);
    }

    public Append packedAs(ByteBuffer sameRecords) {
        return with(sameRecords, maxTimestamp);
    }

    private Append with(ByteBuffer changed, long time) {
        return new Append(
                partition,
                createsTopic,
                producer,
                producerEpoch,
                sequence,
                records,
                time,
                digest,
                resumes,
                hasKeys,
                transaction,
                changed,
                isMirrored);
    }

    /** A batch that a node has made of other topics' records. It has no producer. */
    public static Append copied(PartitionRef partition, int records, long maxTimestamp, byte[] batch) {
        return new Append(partition, false, NO_PRODUCER, -1, -1, records, maxTimestamp, ByteBuffer.wrap(batch));
    }

    public long hash() {
        return partition.hash();
    }

    public static int bytesOf(List<Append> appends) {
        int bytes = 0;
        for (Append append : appends) {
            bytes += append.batch().remaining();
        }
        return bytes;
    }

    /** For {@code ItemMap.prefetch}. The result means nothing. */
    public int touch() {
        return partition.topic().length() + (batch.hasRemaining() ? batch.get(batch.position()) : 0);
    }

    /** Whether it begins its producer's numbering, so that even a topic which never heard of the producer takes it. */
    public boolean isFirst() {
        return sequence == 0 || sequence == LATE_FIRST || ConditionalFirst.isOne(sequence);
    }
}
