package io.cleave.core.metrics;

import java.util.concurrent.atomic.AtomicLong;

/** A histogram that only grows, with the sum that a mean needs. One thread at a time writes it, and any may read it. */
public final class LatencyTotal {
    private final LatencyRecorder recorder = new LatencyRecorder();
    private final AtomicLong count = new AtomicLong();
    private final AtomicLong sumMicros = new AtomicLong();

    public void record(long nanos, long events) {
        recorder.record(nanos, events);
        count.setOpaque(count.getPlain() + events);
        sumMicros.setOpaque(sumMicros.getPlain() + nanos / 1000 * events);
    }

    /** For a histogram that several threads write. */
    public synchronized void recordShared(long nanos) {
        record(nanos, 1);
    }

    public LatencyHistogram histogram() {
        return recorder.snapshot();
    }

    public long count() {
        return count.getOpaque();
    }

    public long sumMicros() {
        return sumMicros.getOpaque();
    }

    public double sumSeconds() {
        return (double) sumMicros() / 1e6;
    }
}
