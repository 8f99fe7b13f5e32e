package io.cleave.server.kafka.fetch;

import java.util.List;

/**
 * Shares a response's room out among topics. Each gets the same fraction of its backlog, up to its own limit. So a busy topic
 * catches up among many quiet ones, and all move through the log together.
 */
final class Shares {
    private static final int MAX_BATCHES = 32_768;

    /** At least this much is looked up beyond the response, for the log to read ahead. */
    private static final int LEAST_AHEAD_BYTES = 4 << 20;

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

    /** Those of its share, and as many again or more. */
    long recordsToLocate(PollResult topic) {
        double bytes = bytesOf(topic) * (1 + Math.max(1, LEAST_AHEAD_BYTES / totalBytes));
        return (long) Math.ceil(bytes / topic.bytesPerRecord());
    }

    int batchesToLocate(PollResult topic) {
        return 1 + (int) (MAX_BATCHES * bytesOf(topic) / totalBytes);
    }
}
