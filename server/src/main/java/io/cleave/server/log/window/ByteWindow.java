package io.cleave.server.log.window;

import java.time.Duration;

/** How many bytes may be on their way. It grows by each quick answer, and shrinks by each slow one. For one thread. */
public final class ByteWindow {
    private final long leastBytes;
    private final long mostBytes;
    private final long slowNanos;
    private long bytes;

    public ByteWindow(long leastBytes, long firstBytes, long mostBytes, Duration slow) {
        this.leastBytes = leastBytes;
        this.mostBytes = mostBytes;
        slowNanos = slow.toNanos();
        bytes = firstBytes;
    }

    public long bytes() {
        return bytes;
    }

    public void arrived(long answerBytes, long waitedNanos) {
        resize(bytes + (waitedNanos > slowNanos ? -answerBytes : answerBytes));
    }

    void halve() {
        resize(bytes / 2);
    }

    private void resize(long wanted) {
        bytes = Math.max(leastBytes, Math.min(mostBytes, wanted));
    }
}
