package io.cleave.server.log.chain;

import io.cleave.server.log.time.Scheduler;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Gives logs their turns, so that background work gets to all of them while each pass reads only a few chains. */
public final class Rotation {
    /** A smaller cluster's logs all have their turn in every pass. */
    public static final int FEW = 32;

    private final Scheduler scheduler;
    private long last = Ledger.UNKNOWN;

    public Rotation(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** It begins anywhere, or a node that keeps restarting would never get to some. */
    public Set<Long> next(Collection<Long> logIds, int count) {
        TreeSet<Long> all = new TreeSet<>(logIds);
        if (all.size() <= count) {
            return all;
        }
        if (last == Ledger.UNKNOWN) {
            last = List.copyOf(all).get(scheduler.newRandom().nextInt(all.size()));
        }
        Set<Long> turn = new TreeSet<>();
        while (turn.size() < count) {
            Long higher = all.higher(last);
            last = higher == null ? all.first() : higher;
            turn.add(last);
        }
        return turn;
    }
}
