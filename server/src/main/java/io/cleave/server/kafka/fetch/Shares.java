package io.cleave.server.kafka.fetch;

import java.util.List;

/**
 * Shares a response's room out among topics. Each gets the same fraction of its backlog, up to its own limit. So a busy topic
 * catches up among many quiet ones, and all move through the log together.
 */
final class Shares {
    private static final int MAX_BATCHES = 32_768;

    /** More than its share is looked up, so that log order can favour a topic that has fallen behind the others. */
    private static final double LOCATED_SHARES = 1.25;

    private static final int REFINEMENTS = 4;

    private final double fraction;
    private final double totalBytes;

    Shares(List<PollResult> topics, long roomBytes) {
        double tried = 0;
        for (int i = 0; i < REFINEMENTS && tried < 1; i++) {
            double left = roomBytes;
            double open = 0;
            for (PollResult topic : topics) {
                if (tried * topic.bytesBehind() < topic.maxBytes()) {
                    open += topic.bytesBehind();
                } else {
                    left -= topic.maxBytes();
                }
            }
            tried = left >= open ? 1 : left / open;
        }
        fraction = tried;
        totalBytes = topics.stream().mapToDouble(this::bytesOf).sum();
    }

    double bytesOf(PollResult topic) {
        return Math.max(1, Math.min(topic.maxBytes(), fraction * topic.bytesBehind()));
    }

    long recordsToLocate(PollResult topic) {
        return (long) Math.ceil(LOCATED_SHARES * bytesOf(topic) / topic.bytesPerRecord());
    }

    int batchesToLocate(PollResult topic) {
        return 1 + (int) (MAX_BATCHES * bytesOf(topic) / totalBytes);
    }
}
