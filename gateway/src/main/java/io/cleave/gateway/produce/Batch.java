package io.cleave.gateway.produce;

import io.cleave.core.ring.PartitionRef;
import io.cleave.server.kafka.common.Batches;
import io.cleave.server.kafka.produce.ProduceApi;
import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One record batch on its way through the gateway, exactly as its producer wrote it. */
final class Batch {
    final PendingProduce production;
    final PartitionRef partition;
    final ByteBuffer records;
    final PartitionProduceResponse answer;

    /** Whether an attempt has ended without saying if it stored the batch. */
    boolean inDoubt;

    /** The last one that it was put in. */
    @Nullable
    GatheredRequest request;

    Batch(PendingProduce production, PartitionRef partition, ByteBuffer records) {
        this.production = production;

        this.partition = partition;
        this.records = records;
        answer = new PartitionProduceResponse().setIndex(partition.index());
    }

    /** Records the end of an attempt, and returns whether the batch is to be sent again. */
    boolean attemptEnded(@Nullable PartitionProduceResponse result) {
        Errors error = result == null ? Errors.REQUEST_TIMED_OUT : Errors.forCode(result.errorCode());
        if (error == Errors.NOT_LEADER_OR_FOLLOWER || error == ProduceApi.NEEDS_OWN_CONNECTION.error()) {
            return true;
        }
        if (result == null || error == Errors.REQUEST_TIMED_OUT) {
            inDoubt = true;
            if (Batches.isIdempotent(records)) {
                return true;
            }
            giveUp();
        } else if (error == ProduceApi.BACK_THROUGH_GATEWAY.error()) {
            giveUp();
        } else if (inDoubt && error != Errors.NONE && error != Errors.DUPLICATE_SEQUENCE_NUMBER) {
            // The refusal speaks only for the last attempt. The producer will meet it again if it retries.
            giveUp();
        } else {
            answer.setLogAppendTimeMs(result.logAppendTimeMs()).setRecordErrors(result.recordErrors());
            finish(error, result.errorMessage(), result.baseOffset());
        }
        return false;
    }

    /** Of an answered batch: whether its producer is going to send it again, whole or in parts, or to number anew. */
    boolean leavesGap() {
        Errors error = Errors.forCode(answer.errorCode());
        return (error == Errors.MESSAGE_TOO_LARGE || error.exception() instanceof RetriableException)
                && Batches.isIdempotent(records);
    }

    boolean follows(@Nullable Batch earlier) {
        return earlier != null && Batches.follows(records, earlier.records);
    }

    void giveUp() {
        if (inDoubt) {
            finish(Errors.REQUEST_TIMED_OUT, "the topic's owner didn't confirm; it may or may not be stored", -1);
        } else {
            finish(Errors.NOT_LEADER_OR_FOLLOWER, "the gateway reached no owner of the topic; nothing was stored", -1);
        }
    }

    void finish(Errors error, @Nullable String message, long offset) {
        // A missing topic or a spoilt batch is no passing state of the owner.
        boolean isRetried = error.exception() instanceof RetriableException
                && error != Errors.UNKNOWN_TOPIC_OR_PARTITION
                && error != Errors.UNKNOWN_TOPIC_ID
                && error != Errors.CORRUPT_MESSAGE;
        if (isRetried && !Batches.isIdempotent(records)) {
            production.stopConnection.run();
        }
        answer.setErrorCode(error.code()).setErrorMessage(message).setBaseOffset(offset);
        production.batchFinished();
    }
}
