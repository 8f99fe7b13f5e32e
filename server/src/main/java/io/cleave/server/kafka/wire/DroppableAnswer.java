package io.cleave.server.kafka.wire;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A callback that can let go of everything that it refers to, once its caller has gone. Thread-safe. */
final class DroppableAnswer<T> implements Consumer<T> {
    private volatile @Nullable Consumer<T> answer;

    DroppableAnswer(Consumer<T> answer) {
        this.answer = answer;
    }

    void drop() {
        answer = null;
    }

    @Override
    public void accept(T value) {
        Consumer<T> wanted = answer;
        if (wanted != null) {
            wanted.accept(value);
        }
    }
}
