package io.cleave.gateway.produce;

import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.ProducerTransaction;
import io.cleave.gateway.forward.RetryPolicy;
import io.cleave.server.kafka.common.Batches;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.common.Unkeyed;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.produce.BatchChecker;
import io.cleave.server.kafka.produce.ProduceApi;
import io.cleave.server.kafka.produce.ProduceRequest;
import io.cleave.server.kafka.produce.ProduceRequest.Part;
import io.cleave.server.kafka.produce.ProducerKind;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.RequestMetrics;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponseCollection;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One client's Produce request. It is answered when the last of its batches is. */
public final class PendingProduce {
    private static final long MIN_TIMEOUT_MILLIS = 1_000;
    private static final long MIN_IMPATIENT_TIMEOUT_MILLIS = 50;
    private static final int JAVAS_DEFAULT_TIMEOUT_MILLIS = 30_000;

    /** Stands for the client's connection. Its batches for one topic keep their order. */
    final Object source;

    final List<Batch> batches;
    final long arrivedAtNanos;
    final long deadlineNanos;
    final int bytes;

    /** False with acks=0. Such a producer may disconnect as soon as it has sent, and still expects delivery. */
    final boolean isAwaited;

    /** See {@link ImpatientProducers}. */
    final boolean isImpatient;

    final @Nullable ProducerTransaction transaction;

    final ProducerKind kind;

    // See PlainOrder.
    BooleanSupplier isStopped = () -> false;
    Runnable stopConnection = () -> {};

    private final ProduceResponseData response;
    private final Consumer<ProduceResponseData> answer;
    private Runnable whenFinished = () -> {};
    private int unfinished;

    PendingProduce(
            Object source,
            ProduceRequest asked,
            ProducerKind kind,
            boolean renumbersTimedOutBatches,
            int bytes,
            long nowNanos,
            Consumer<ProduceResponseData> answer) {
        this.source = source;
        this.kind = kind;
        this.bytes = bytes;
        this.answer = answer;
        arrivedAtNanos = nowNanos;
        isAwaited = asked.acks() != 0;
        transaction = asked.transaction();
        List<Part> parts = asked.parts();
        batches = new ArrayList<>(parts.size());
        response = new ProduceResponseData().setResponses(new TopicProduceResponseCollection(parts.size() + 1));
        for (int place = 0; place < parts.size(); ) {
            Part first = parts.get(place);
            TopicProduceResponse answers = Unkeyed.produced(response.responses().size())
                    .setName(first.partition().topic())
                    .setTopicId(first.topicId());
            for (int end = place + first.partsOfTopic(); place < end; place++) {
                Part part = parts.get(place);
                answers.partitionResponses().add(admit(asked.acks(), part.partition(), part.batch()));
            }
            response.responses().add(answers);
        }
        unfinished = batches.size();
        isImpatient = renumbersTimedOutBatches
                && asked.timeoutMs() < JAVAS_DEFAULT_TIMEOUT_MILLIS
                && !batches.isEmpty()
                && Batches.isIdempotent(batches.get(0).records);
        // The producer should hear the outcome before it stops waiting for it.
        long timeoutMillis = Math.min(asked.timeoutMs() * 3L / 4, RetryPolicy.TIMEOUT.toMillis());
        long leastMillis = isImpatient ? MIN_IMPATIENT_TIMEOUT_MILLIS : MIN_TIMEOUT_MILLIS;
        deadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(Math.max(leastMillis, timeoutMillis));
    }

    /**
     * On the connection's I/O thread.
     *
     * @param earliestArrivalNanos from when its producer may have been waiting. One that wants no answer never retries.
     */
    public static PendingProduce of(Object source, KafkaRequest request, long earliestArrivalNanos) {
        ProduceRequest asked = ProduceRequest.parse(request);
        return new PendingProduce(
                source,
                asked,
                ProducerKind.of(request),
                request.client().renumbersTimedOutBatches(),
                // A very large one has memory of its own, and crowds no other out.
                request.size() > Limits.MAX_REQUEST_BYTES ? 0 : request.size(),
                asked.acks() == 0 ? request.arrivedAtNanos() : earliestArrivalNanos,
                response -> request.onIoThread(() -> send(request, asked.acks(), response)));
    }

    public boolean isTransactional() {
        return transaction != null;
    }

    public boolean isAwaited() {
        return isAwaited;
    }

    /** Before it is started. */
    public void askToPause(int millis) {
        response.setThrottleTimeMs(millis);
    }

    private static void send(KafkaRequest request, short acks, ProduceResponseData response) {
        RequestMetrics.GATEWAY_APPENDS.recordShared(System.nanoTime() - request.arrivedAtNanos());
        for (TopicProduceResponse topic : response.responses()) {
            for (PartitionProduceResponse result : topic.partitionResponses()) {
                RequestMetrics.PRODUCE_ERRORS.count(result.errorCode());
            }
        }
        if (acks != 0) {
            request.answer(response);
        } else if (response.responses().stream()
                .flatMap(topic -> topic.partitionResponses().stream())
                .allMatch(result -> result.errorCode() == Errors.NONE.code())) {
            request.answerNothing();
        } else {
            request.hangUp("an append with acks=0 failed");
        }
    }

    /** Owners check a batch's contents. The gateway checks only what would spoil a request that others share. */
    private PartitionProduceResponse admit(short acks, PartitionRef partition, ByteBuffer records) {
        Batch batch = new Batch(this, partition, records);
        Refusal refusal = Math.abs(acks) > 1 ? ProduceApi.BAD_ACKS : Refusal.of(partition);
        if (refusal == null && batch.records.remaining() > kind.mostBytesOf(batch.records)) {
            refusal = BatchChecker.TOO_LARGE;
        }
        if (refusal == null) {
            batches.add(batch);
        } else {
            batch.answer
                    .setErrorCode(refusal.error().code())
                    .setErrorMessage(refusal.message())
                    .setBaseOffset(-1);
        }
        return batch.answer;
    }

    void start(Runnable finished) {
        whenFinished = finished;
        answerIfFinished();
    }

    void batchFinished() {
        unfinished--;
        answerIfFinished();
    }

    private void answerIfFinished() {
        if (unfinished == 0) {
            whenFinished.run();
            answer.accept(response);
        }
    }
}
