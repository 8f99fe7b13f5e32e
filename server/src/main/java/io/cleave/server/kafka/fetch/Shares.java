package io.cleave.server.kafka.fetch;

import java.util.ArrayList;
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

    /** Each topic in a response costs the node and a stock consumer about as much as sending this does. */
    static final int WORTHWHILE_BYTES = 32 << 10;

    /** Each further turn is a further pass over the same entries, which only the cache keeps from the disk. */
    private static final int MOST_TURNS = 4;

    static final int FEW_TOPICS = 64;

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

    /** Many topics that are all far behind take turns, and get more at a time. Those that nearly keep up are always among them. */
    static List<PollResult> whoseTurnItIs(List<PollResult> topics, long roomBytes) {
        double each = Math.min(WORTHWHILE_BYTES, (double) MOST_TURNS * roomBytes / topics.size());
        double left = roomBytes;
        List<PollResult> chosen = new ArrayList<>();
        for (PollResult topic : topics) {
            double wanted = mostBytesOf(topic);
            if (wanted < each || left > 0 || chosen.size() < FEW_TOPICS) {
                left -= Math.min(wanted, each);
                chosen.add(topic);
            }
        }
        return chosen;
    }

    static boolean isLight(PollResult topic) {
        return topic.bytesBehind() < WORTHWHILE_BYTES;
    }

    static double lightBytesOf(List<PollResult> topics) {
        return topics.stream()
                .filter(Shares::isLight)
                .mapToDouble(PollResult::bytesBehind)
                .sum();
    }

    static double mostBytesOf(PollResult topic) {
        return Math.min(topic.maxBytes(), topic.bytesBehind());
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
