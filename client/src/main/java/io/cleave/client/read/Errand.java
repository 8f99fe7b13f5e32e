package io.cleave.client.read;

import io.cleave.client.CleaveException;
import io.cleave.core.ring.TopicNames;
import org.apache.kafka.common.protocol.Errors;

/** One question or order about one topic, which is repeated until the topic's owner has dealt with it. */
public abstract class Errand {
    final String topic;
    final long hash;
    long deadlineNanos;
    int setbacks;

    Errand(String topic) {
        this.topic = topic;
        this.hash = TopicNames.hash(topic);
    }

    public abstract void fail(CleaveException failure);

    enum Next {
        DONE,
        /** It made headway, or there was no room for it in the answer. */
        MORE,
        RETRY
    }

    /** Deals with an error that means nothing special to this kind of errand. */
    Next retryOrFail(Errors error) {
        if (Failures.isPassing(error)) {
            return Next.RETRY;
        }
        fail(Failures.of(topic, error));
        return Next.DONE;
    }
}
