package io.cleave.client.read;

import io.cleave.client.CleaveException;
import io.cleave.client.RecordHandler;
import io.cleave.client.TopicRecord;
import org.jspecify.annotations.Nullable;

/** A tail's place in one topic. */
final class Follower extends Cursor {
    private final RecordHandler handler;

    /** Null while it rests after a refusal. */
    @Nullable
    FetchSession session;

    Follower(String topic, long offset, RecordHandler handler) {
        super(topic, offset);
        this.handler = handler;
    }

    @Override
    void deliver(TopicRecord record) {
        handler.onRecord(record);
    }

    @Override
    Next reached(long end) {
        setbacks = 0;
        return Next.MORE;
    }

    @Override
    public void fail(CleaveException failure) {
        Failures.report(handler, topic, failure);
    }
}
