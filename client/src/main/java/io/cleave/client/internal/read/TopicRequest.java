package io.cleave.client.internal.read;

import io.cleave.client.CleaveException;
import io.cleave.core.ring.PartitionRef;
import org.apache.kafka.common.protocol.Errors;

/** One question or order about one topic, which is repeated until the topic's owner has dealt with it. */
public abstract class TopicRequest {
    final PartitionRef partition;
    long deadlineNanos;
    int retries;

    /** Whether it changes something, and an attempt has ended without saying if it did. */
    boolean inDoubt;

    TopicRequest(PartitionRef partition) {
        this.partition = partition;
    }

    public abstract void fail(CleaveException failure);

    /** Whether it is one of thousands that the client itself has queued, so that waiting for its turn is no sign of trouble. */
    boolean isPartOfBulkJob() {
        return false;
    }

    /** What a failure's message is about. */
    String subject() {
        return "topic '" + partition.label() + "'";
    }

    /** A refusal speaks only for the last attempt. */
    CleaveException failure(String reason) {
        return new CleaveException(
                subject() + ": " + reason + (inDoubt ? " (an unconfirmed attempt may have taken effect)" : ""));
    }

    enum Next {
        DONE,
        /** It made headway, or there was no room for it in the answer. */
        MORE,
        /** There was no room for it in the answer, and somebody waits for it. It goes first next time, and keeps its deadline. */
        CROWDED_OUT,
        RETRY
    }

    /** Deals with an error that means nothing special to this kind of request. */
    Next retryOrFail(Errors error) {
        if (Failures.isPassing(error)) {
            return Next.RETRY;
        }
        fail(failure(error.message()));
        return Next.DONE;
    }
}
