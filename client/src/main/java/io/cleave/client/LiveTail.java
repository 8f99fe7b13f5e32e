package io.cleave.client;

import io.cleave.client.internal.net.ClientLoop;
import io.cleave.client.internal.read.Tailer;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;

/** Carries a {@link Tail}'s calls over to the client's thread. */
record LiveTail(ClientLoop engine, Tailer tailer) implements Tail {
    @Override
    public void follow(String topic, int partition, long offset) {
        follow(new Position(topic, partition, TopicId.ANY_LIFE, offset));
    }

    @Override
    public void follow(Position from) {
        PartitionRef place = CleaveClient.checkedPlace(from);
        engine.submit(() -> tailer.follow(place, from.offset()), () -> {});
    }

    @Override
    public void unfollow(String topic, int partition) {
        engine.submit(() -> tailer.unfollow(PartitionRef.named(topic, partition)), () -> {});
    }

    @Override
    public void close() {
        engine.submit(() -> engine.stop(tailer), () -> {});
    }
}
