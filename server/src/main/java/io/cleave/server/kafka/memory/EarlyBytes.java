package io.cleave.server.kafka.memory;

import java.util.HashMap;
import java.util.Map;

/**
 * The memory for reading requests that still wait for their turn. A turn reserves a request's whole length, which may never come.
 * This is taken only as bytes do come, so a request that comes quickly can pass any that are slow or have stalled. One sender may
 * take three quarters of what the others have left. Thread-safe.
 */
public final class EarlyBytes {
    private final Map<String, Long> heldBySender = new HashMap<>();
    private long left;

    EarlyBytes(long bytes) {
        left = bytes;
    }

    /** What one request holds. */
    public final class Account {
        private final String sender;
        private final long neededBytes;
        private long held;

        public Account(String token, String machine, long neededBytes) {
            sender = token + " " + machine;
            this.neededBytes = neededBytes;
        }

        /** It grows only while all that it needs would fit, or unfinished requests would use the memory up between them. */
        public boolean growTo(long bytes) {
            synchronized (EarlyBytes.this) {
                long missing = neededBytes - held;
                if (bytes > held && heldBySender.getOrDefault(sender, 0L) + missing <= 3 * (left - missing)) {
                    add(bytes - held);
                }
                return bytes <= held;
            }
        }

        public void giveBack() {
            synchronized (EarlyBytes.this) {
                add(-held);
            }
        }

        private void add(long bytes) {
            held += bytes;
            left -= bytes;
            if (heldBySender.merge(sender, bytes, Long::sum) == 0) {
                heldBySender.remove(sender);
            }
        }
    }
}
