package io.cleave.server.kafka.memory;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Some small requests take much work and memory, and how much is known only afterwards. So a token has only a few of each such
 * kind under way, and the rest wait in order. No token waits for another. Thread-safe.
 */
public final class CostlyRequests {
    public static final int AT_ONCE = 4;

    private record Kind(String token, ApiKeys api) {}

    private static final class Line {
        final Set<Turn> begun = new LinkedHashSet<>();
        final Set<Turn> waiting = new LinkedHashSet<>();
    }

    private final Map<Kind, Line> lines = new HashMap<>();

    public final class Turn {
        public final CompletableFuture<Void> begun = new CompletableFuture<>();
        private final Kind kind;

        private Turn(Kind kind) {
            this.kind = kind;
        }

        /** One that ends before it has begun, as when its request has failed, mustn't keep those waiting that follow it. */
        public void end() {
            Turn next = leave(this);
            begun.complete(null);
            if (next != null) {
                next.begun.complete(null);
            }
        }
    }

    public synchronized Turn join(String token, ApiKeys api) {
        Turn turn = new Turn(new Kind(token, api));
        Line line = lines.computeIfAbsent(turn.kind, absent -> new Line());
        if (line.begun.size() < AT_ONCE) {
            line.begun.add(turn);
            turn.begun.complete(null);
        } else {
            line.waiting.add(turn);
        }
        return turn;
    }

    private synchronized @Nullable Turn leave(Turn turn) {
        Line line = lines.get(turn.kind);
        if (line == null || line.waiting.remove(turn) || !line.begun.remove(turn)) {
            return null;
        }
        if (line.waiting.isEmpty()) {
            if (line.begun.isEmpty()) {
                lines.remove(turn.kind);
            }
            return null;
        }
        Turn next = line.waiting.iterator().next();
        line.waiting.remove(next);
        line.begun.add(next);
        return next;
    }
}
