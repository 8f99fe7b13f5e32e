package io.cleave.client;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Counts the memory that unanswered appends hold, and makes writers wait for it. Any thread may use it. */
final class AppendBuffer {
    /** About what an append's future, batch and lane take, so that empty values are bounded too. */
    private static final int OVERHEAD_BYTES = 256;

    private final int capacity;
    private final Semaphore free;

    AppendBuffer(int capacity) {
        this.capacity = capacity;
        this.free = new Semaphore(capacity);
    }

    boolean tryReserve(int valueBytes) {
        return free.tryAcquire(cost(valueBytes));
    }

    boolean reserve(int valueBytes, Duration timeout) throws InterruptedException {
        return free.tryAcquire(cost(valueBytes), timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    void release(int valueBytes) {
        free.release(cost(valueBytes));
    }

    /** A value larger than the whole buffer gets it to itself. */
    private int cost(int valueBytes) {
        return Math.min(capacity, valueBytes + OVERHEAD_BYTES);
    }
}
