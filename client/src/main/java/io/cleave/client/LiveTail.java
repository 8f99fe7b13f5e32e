package io.cleave.client;

import io.cleave.client.net.Engine;
import io.cleave.client.read.Tailer;

/** Carries a {@link Tail}'s calls over to the client's thread. */
record LiveTail(Engine engine, Tailer tailer) implements Tail {
    @Override
    public void follow(String topic, long offset) {
        CleaveClient.checkPlace(topic, offset);
        engine.submit(() -> tailer.follow(topic, offset), () -> {});
    }

    @Override
    public void unfollow(String topic) {
        engine.submit(() -> tailer.unfollow(topic), () -> {});
    }

    @Override
    public void close() {
        engine.submit(() -> engine.stop(tailer), () -> {});
    }
}
