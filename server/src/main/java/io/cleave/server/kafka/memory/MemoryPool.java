package io.cleave.server.kafka.memory;

import io.cleave.server.security.Principal;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bytes of memory that all connections share. Whoever finds any left gets all that they ask for, so a large request can't
 * hold up the queue. A token may take three quarters of what the others have left, so none can keep the rest waiting.
 * Tokens that wait take turns, and so do each one's machines, so that one machine's stalled connections don't add up for
 * another. Each machine's callers are served in order. Thread-safe.
 */
public final class MemoryPool {
    /** The holder that stands for no token, and may take everything. */
    private static final String ANYBODY = "";

    private record Waiter(long bytes, Runnable granted) {}

    private static final class Holder {
        /** By machine, in the order of their turns. At most one for each connection. */
        final Map<String, Queue<Waiter>> waiters = new LinkedHashMap<>();

        final boolean isToken;
        long used;

        Holder(String name) {
            isToken = !name.equals(ANYBODY);
        }

        Waiter removeNext() {
            String machine = waiters.keySet().iterator().next();
            Queue<Waiter> itsOwn = Objects.requireNonNull(waiters.remove(machine));
            Waiter next = itsOwn.remove();
            if (!itsOwn.isEmpty()) {
                waiters.put(machine, itsOwn);
            }
            return next;
        }
    }

    /** What all shares of one pool have in common, and their lock. */
    private static final class Whole {
        final Map<String, Holder> holders = new HashMap<>();

        /** In the order of their turns. */
        final Set<Holder> waiting = new LinkedHashSet<>();

        final long capacity;
        long used;
        long left;

        Whole(long capacity) {
            this.capacity = capacity;
            left = capacity;
        }

        boolean hasRoomFor(Holder holder) {
            return left > 0 && (!holder.isToken || holder.used < 3 * left);
        }

        void add(Holder holder, long bytes) {
            left += counted(holder);
            holder.used += bytes;
            left -= counted(holder);
            used += bytes;
        }

        /** What a token has overdrawn keeps only that token waiting. */
        private long counted(Holder holder) {
            return holder.isToken ? Math.min(holder.used, capacity - capacity / 4) : holder.used;
        }

        synchronized @Nullable Waiter grantNext() {
            for (Holder holder : waiting) {
                if (hasRoomFor(holder)) {
                    Waiter next = holder.removeNext();
                    add(holder, next.bytes());
                    waiting.remove(holder);
                    if (!holder.waiters.isEmpty()) {
                        waiting.add(holder);
                    }
                    return next;
                }
            }
            return null;
        }
    }

    private final Whole whole;
    private final Holder holder;

    public MemoryPool(long bytes) {
        this(new Whole(bytes), ANYBODY);
    }

    private MemoryPool(Whole whole, String name) {
        this.whole = whole;
        synchronized (whole) {
            holder = whole.holders.computeIfAbsent(name, Holder::new);
        }
    }

    /** The same memory, as this caller may use it. What is taken from a share must be given back to that caller's. */
    public MemoryPool shareOf(Principal principal) {
        return new MemoryPool(whole, principal.isAnonymous() ? ANYBODY : principal.name());
    }

    /** Takes the bytes and returns true, or else takes them later and then calls {@code granted}, on any thread. */
    public boolean take(long bytes, Runnable granted) {
        return take(bytes, "", granted);
    }

    /** The same, for a caller on that machine. */
    public boolean take(long bytes, String machine, Runnable granted) {
        synchronized (whole) {
            if (!hasRoom()) {
                holder.waiters
                        .computeIfAbsent(machine, first -> new ArrayDeque<>())
                        .add(new Waiter(bytes, granted));
                whole.waiting.add(holder);
                return false;
            }
            whole.add(holder, bytes);
            return true;
        }
    }

    /** Ends the wait of a {@link #take}. False if it has been granted already. */
    public boolean withdraw(String machine, Runnable granted) {
        synchronized (whole) {
            Queue<Waiter> itsOwn = holder.waiters.get(machine);
            if (itsOwn == null || !itsOwn.removeIf(waiter -> waiter.granted().equals(granted))) {
                return false;
            }
            if (itsOwn.isEmpty()) {
                holder.waiters.remove(machine);
            }
            if (holder.waiters.isEmpty()) {
                whole.waiting.remove(holder);
            }
            return true;
        }
    }

    /** Takes the bytes only if all of them are there now. */
    public boolean tryTake(long bytes) {
        synchronized (whole) {
            long left = whole.left - bytes;
            boolean fits = left >= 0 && (!holder.isToken || holder.used + bytes <= 3 * left);
            whole.add(holder, fits ? bytes : 0);
            return fits;
        }
    }

    /** For memory that is already in use. */
    public void charge(long bytes) {
        synchronized (whole) {
            whole.add(holder, bytes);
        }
    }

    public void giveBack(long bytes) {
        synchronized (whole) {
            whole.add(holder, -bytes);
            if (whole.waiting.isEmpty()) {
                return;
            }
        }
        for (Waiter next = whole.grantNext(); next != null; next = whole.grantNext()) {
            next.granted().run();
        }
    }

    public boolean hasRoom() {
        synchronized (whole) {
            return holder.waiters.isEmpty() && whole.hasRoomFor(holder);
        }
    }

    public long left() {
        synchronized (whole) {
            return whole.left;
        }
    }

    /** By everybody. */
    public long used() {
        synchronized (whole) {
            return whole.used;
        }
    }

    public boolean isMostlyFree() {
        return used() < whole.capacity / 2;
    }

    public boolean isUsedTwiceOver() {
        return used() >= 2 * whole.capacity;
    }

    /** Whether somebody waits who has this token, or finds the whole pool used up, or holds less than this token. */
    public boolean isContended() {
        synchronized (whole) {
            return whole.waiting.stream().anyMatch(other -> whole.left <= 0 || other.used <= holder.used);
        }
    }
}
