package io.cleave.server.kafka.clients;

import io.cleave.core.table.RecentMoves.Move;
import java.util.HashMap;
import java.util.Map;

/**
 * When one connection was first told, in answer to each question, that a moved range has no leader. Its client has sent the former owner
 * nothing for those topics since. Thread-safe.
 */
public final class WithheldLeaders {
    /** Forgetting one only makes the client wait longer. */
    private static final int MOST = 256;

    private record Answer(long question, Move move) {}

    private final Map<Answer, Long> firstAtNanos = new HashMap<>();

    /** @param question a hash of the request, which differs with its topics */
    public synchronized void note(long question, Move move, long nowNanos) {
        if (firstAtNanos.size() == MOST) {
            firstAtNanos.clear();
        }
        firstAtNanos.putIfAbsent(new Answer(question, move), nowNanos);
    }

    public synchronized boolean wasToldBy(long question, Move move, long nanos) {
        Long first = firstAtNanos.get(new Answer(question, move));
        return first != null && first - nanos <= 0;
    }
}
