package io.cleave.server.kafka.memory;

import io.cleave.server.security.Principal;
import java.util.ArrayDeque;
import java.util.Deque;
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
 * another. Each machine's callers are served in order, until one of them stalls. Thread-safe.
 */
public final class MemoryPool {
    /** The holder that stands for no token, and may take everything. */
    private static final String ANYBODY = "";

    /** @param part the machine whose {@linkplain #partFor part} it takes from, or {@link #ANYBODY} */
    private record Waiter(long bytes, String part, Runnable granted) {}

    private static final class Holder {
        /** By machine, in the order of their turns. At most one for each connection. */
        final Map<String, Deque<Waiter>> waiters = new LinkedHashMap<>();

        final String name;
        final Map<String, Long> usedByPart = new HashMap<>();
        final boolean isToken;
        boolean newestWasFavoured;
        long used;

        Holder(String name) {
            this.name = name;
            isToken = !name.equals(ANYBODY);
        }

        Waiter removeNextOf(String machine) {
            Deque<Waiter> itsOwn = Objects.requireNonNull(waiters.remove(machine));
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

        @Nullable
        Whole forQuickReaders;

        Whole(long capacity) {
            this.capacity = capacity;
            left = capacity;
        }

        boolean hasRoomFor(Holder holder) {
            return left > 0 && (!holder.isToken || holder.used < 3 * left);
        }

        /** A machine may take three quarters of what the others have left of their token's share. */
        boolean hasRoomIn(Holder holder, String part) {
            long room = holder.isToken ? (3 * left - holder.used) / 4 : left;
            return part.equals(ANYBODY) || holder.usedByPart.getOrDefault(part, 0L) <= 3 * room;
        }

        /** The first of the holder's machines that waits, and doesn't wait for its own part. */
        @Nullable
        String nextMachineOf(Holder holder) {
            if (!holder.waiters.isEmpty()) {
                for (var itsOwn : holder.waiters.entrySet()) {
                    if (hasRoomIn(holder, itsOwn.getValue().element().part())) {
                        return itsOwn.getKey();
                    }
                }
            }
            return null;
        }

        void add(Holder holder, String part, long bytes) {
            if (!part.equals(ANYBODY) && holder.usedByPart.merge(part, bytes, Long::sum) == 0) {
                holder.usedByPart.remove(part);
            }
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
                String machine = hasRoomFor(holder) ? nextMachineOf(holder) : null;
                if (machine != null) {
                    Waiter next = holder.removeNextOf(machine);
                    add(holder, next.part(), next.bytes());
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
    private final String part;

    public MemoryPool(long bytes) {
        this(new Whole(bytes), ANYBODY, ANYBODY);
    }

    private MemoryPool(Whole whole, String name, String part) {
        this.part = part;
        this.whole = whole;
        synchronized (whole) {
            holder = whole.holders.computeIfAbsent(name, Holder::new);
        }
    }

    /** The same memory, as this caller may use it. What is taken from a share must be given back to that caller's. */
    public MemoryPool shareOf(Principal principal) {
        return new MemoryPool(whole, principal.isAnonymous() ? ANYBODY : principal.name(), ANYBODY);
    }

    /** The same share, as one machine may use it. What is taken from that must be given back to it too. */
    public MemoryPool partFor(String machine) {
        return new MemoryPool(whole, holder.name, machine);
    }

    /**
     * Where a reader that is known to take its responses quickly should wait. That is a small pool of their own while slow readers have
     * filled this one. Their responses are charged here all the same, so it is closed when this is overdrawn by as much.
     */
    public MemoryPool forQuickReader() {
        Whole aside;
        synchronized (whole) {
            long quarter = whole.capacity / 4;
            boolean mayTakeFromOthers = holder.isToken && holder.used < whole.capacity - quarter;
            if (hasRoom() || mayTakeFromOthers || whole.used >= whole.capacity + quarter) {
                return this;
            }
            aside = whole.forQuickReaders == null ? new Whole(quarter) : whole.forQuickReaders;
            whole.forQuickReaders = aside;
        }
        return new MemoryPool(aside, holder.name, ANYBODY);
    }

    /** Takes the bytes and returns true, or else takes them later and then calls {@code granted}, on any thread. */
    public boolean take(long bytes, Runnable granted) {
        return take(bytes, part, granted);
    }

    /** The same, for a caller on that machine. */
    public boolean take(long bytes, String machine, Runnable granted) {
        synchronized (whole) {
            if (!hasRoom()) {
                holder.waiters
                        .computeIfAbsent(machine, first -> new ArrayDeque<>())
                        .add(new Waiter(bytes, part, granted));
                whole.waiting.add(holder);
                return false;
            }
            whole.add(holder, part, bytes);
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

    /**
     * A caller on that machine has stalled, so those that came just after it may have too. Every other time, the newest goes first.
     * Otherwise it would wait for each of them to show that.
     */
    public void stalledOn(String machine) {
        synchronized (whole) {
            Deque<Waiter> itsOwn = holder.waiters.get(machine);
            if (itsOwn != null) {
                holder.newestWasFavoured = !holder.newestWasFavoured;
                if (holder.newestWasFavoured) {
                    itsOwn.addFirst(itsOwn.removeLast());
                }
            }
        }
    }

    /** Takes the bytes only if all of them are there now. */
    public boolean tryTake(long bytes) {
        synchronized (whole) {
            long left = whole.left - bytes;
            boolean fits = left >= 0 && (!holder.isToken || holder.used + bytes <= 3 * left);
            whole.add(holder, part, fits ? bytes : 0);
            return fits;
        }
    }

    /** For memory that is already in use. */
    public void charge(long bytes) {
        synchronized (whole) {
            whole.add(holder, part, bytes);
        }
    }

    public void giveBack(long bytes) {
        synchronized (whole) {
            whole.add(holder, part, -bytes);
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
            return whole.hasRoomFor(holder) && whole.hasRoomIn(holder, part) && whole.nextMachineOf(holder) == null;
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
