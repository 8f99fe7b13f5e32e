package io.cleave.server.kafka.memory;

import java.util.HashMap;
import java.util.Map;

/**
 * The ceiling on large responses that are encoded and not yet sent, asked before each is allocated. Most kinds of response
 * can't wait for memory, since what they say is in memory already, so one that finds none costs its connection. A token
 * may hold half, and whoever finds any left gets all that they ask for. Thread-safe.
 */
public final class LargeResponses {
    /** Responses up to this size are never refused. */
    public static final int SMALL_BYTES = 4 << 10;

    /** A token that keeps within this fraction of its allowance has a reserve, which tokens that read nothing can't use up. */
    private static final int MODEST_SHARE = 16;

    private final long bytesPerToken;
    private final Map<String, Long> heldByToken = new HashMap<>();
    private long heldByAll;

    LargeResponses(long bytesPerToken) {
        this.bytesPerToken = bytesPerToken;
    }

    /** What one connection holds. */
    public final class Account {
        private final String token;
        private long held;
        private boolean closed;

        public Account(String token) {
            this.token = token;
        }

        public boolean take(int bytes) {
            synchronized (LargeResponses.this) {
                long own = heldByToken.getOrDefault(token, 0L);
                long ceiling = (own + bytes <= bytesPerToken / MODEST_SHARE ? 3 : 2) * bytesPerToken;
                if (closed || heldByAll >= ceiling || own >= bytesPerToken) {
                    return false;
                }
                add(bytes);
                return true;
            }
        }

        public void giveBack(int bytes) {
            synchronized (LargeResponses.this) {
                add(-Math.min(bytes, held));
            }
        }

        /** Gives everything back, and takes nothing more. */
        public void close() {
            synchronized (LargeResponses.this) {
                closed = true;
                add(-held);
            }
        }

        private void add(long bytes) {
            held += bytes;
            heldByAll += bytes;
            if (heldByToken.merge(token, bytes, Long::sum) == 0) {
                heldByToken.remove(token);
            }
        }
    }
}
