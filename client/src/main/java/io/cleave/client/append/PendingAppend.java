package io.cleave.client.append;

import io.cleave.client.AppendException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An append from the moment that it is accepted until its future completes. */
public final class PendingAppend {
    final String topic;
    final byte[] value;
    final long acceptedAtNanos;
    final CompletableFuture<Long> offset = new CompletableFuture<>();

    /** The topic's next append. Linking them spares a collection for each of a million quiet topics. */
    @Nullable
    PendingAppend next;

    public PendingAppend(String topic, byte[] value, long acceptedAtNanos) {
        this.topic = topic;
        this.value = value;
        this.acceptedAtNanos = acceptedAtNanos;
    }

    public CompletableFuture<Long> offset() {
        return offset;
    }

    public int size() {
        return value.length;
    }

    public void fail(AppendException.Fate fate, String reason) {
        offset.completeExceptionally(new AppendException(topic, fate, reason));
    }
}
