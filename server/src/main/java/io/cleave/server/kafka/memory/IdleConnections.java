package io.cleave.server.kafka.memory;

import io.cleave.server.security.Principal;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The connections that would make way for a new one, longest idle first. Their clients connect again when they need to. Thread-safe. */
public final class IdleConnections {
    private final Set<Entry> all = new LinkedHashSet<>();
    private final Map<String, Set<Entry>> byToken = new HashMap<>();

    /** One connection's place. Its methods are for that connection's thread. */
    public final class Entry {
        private final String token;
        private final Runnable close;

        /** Spares a busy connection the lock. */
        private boolean mayBeListed;

        public Entry(String token, Runnable close) {
            this.token = token;
            this.close = close;
        }

        public void setIdle(boolean idle) {
            if (idle && !mayBeListed) {
                add(this);
            } else if (!idle && mayBeListed) {
                remove(this);
            }
            mayBeListed = idle;
        }
    }

    public synchronized int count() {
        return all.size();
    }

    /**
     * Closes idle connections if a new one would otherwise be refused, and returns whether it may stay.
     *
     * @param free how many places are left with the new one, or less than 0
     */
    public boolean makeRoom(Principal principal, int free) {
        if (!principal.mayConnect(free)) {
            // A limited token must leave as many free as it has. Either way it comes no nearer to using them up.
            return close(takeFirst(principal.name())) || (count() >= 2 && closeOldest() && closeOldest());
        }
        return free >= 0 || closeOldest();
    }

    /** Returns false if none is idle. */
    public boolean closeOldest() {
        return close(takeFirst(null));
    }

    private static boolean close(@Nullable Entry entry) {
        if (entry != null) {
            entry.close.run();
        }
        return entry != null;
    }

    private synchronized @Nullable Entry takeFirst(@Nullable String token) {
        Set<Entry> candidates = token == null ? all : byToken.getOrDefault(token, Set.of());
        if (candidates.isEmpty()) {
            return null;
        }
        Entry first = candidates.iterator().next();
        remove(first);
        return first;
    }

    private synchronized void add(Entry entry) {
        all.add(entry);
        byToken.computeIfAbsent(entry.token, absent -> new LinkedHashSet<>()).add(entry);
    }

    private synchronized void remove(Entry entry) {
        all.remove(entry);
        byToken.computeIfPresent(entry.token, (token, own) -> own.remove(entry) && own.isEmpty() ? null : own);
    }
}
