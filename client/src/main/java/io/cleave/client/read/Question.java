package io.cleave.client.read;

import io.cleave.client.CleaveException;
import java.util.concurrent.CompletableFuture;

/** An errand whose whole result is one value. */
public final class Question<T> extends Errand {
    private final CompletableFuture<T> answer = new CompletableFuture<>();

    public Question(String topic) {
        super(topic);
    }

    public CompletableFuture<T> answer() {
        return answer;
    }

    Next answer(T value) {
        answer.complete(value);
        return Next.DONE;
    }

    @Override
    public void fail(CleaveException failure) {
        answer.completeExceptionally(failure);
    }
}
