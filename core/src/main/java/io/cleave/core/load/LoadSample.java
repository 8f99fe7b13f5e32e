package io.cleave.core.load;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where on the ring one node's load has lain in the last few seconds. It keeps a random sample of the requests, each with
 * a chance that grows with its cost. So a request that isn't drawn costs one random number, and no topic needs a counter.
 */
public final class LoadSample {
    public static final long WINDOW_NANOS = Duration.ofSeconds(5).toNanos();

    /** Enough to halve a partition with a tenth of the node's load to within 2%. A node with fewer requests keeps all. */
    private static final int DRAWS_PER_SECOND = 2000;

    /** Beyond a second's draws in one period, the chances are halved after every so many. */
    private static final int DRAWS_PER_HALVING = 256;

    /** What was drawn at one hash. */
    public static final class Tally {
        private final long hash;
        private Load inWindow = Load.NONE;
        private @Nullable Load inPeriod;
        private int draws;

        private Tally(long hash) {
            this.hash = hash;
        }

        public long hash() {
            return hash;
        }

        public Load inWindow() {
            return inWindow;
        }
    }

    /** What was drawn at one hash between two reports. */
    public record Share(long hash, Load load) {}

    private record Draw(Tally tally, Load load, long atNanos) {}

    private final SplittableRandom random = new SplittableRandom(0);
    private final NavigableMap<Long, Tally> tallies = new TreeMap<>();
    private final Queue<Draw> draws = new ArrayDeque<>();
    private final List<Tally> drawnInPeriod = new ArrayList<>();
    private int drawsInPeriod;
    private long nowNanos;

    /** A request that costs this much or more is always drawn. */
    private double sureCost;

    public void tick(long nanos) {
        nowNanos = nanos;
    }

    /** Whether a request of this cost is to be {@link #add}ed. */
    public boolean draws(double cost) {
        return random.nextDouble() * sureCost < cost;
    }

    /**
     * It also stands for those like it that weren't drawn.
     *
     * @param trust the share of it that counts in the window, from which cuts are chosen
     */
    public void add(long hash, Load request, double trust) {
        Load load = request.times(Math.max(1, sureCost / request.total()));
        Tally tally = tallies.computeIfAbsent(hash, Tally::new);
        if (tally.inPeriod == null) {
            drawnInPeriod.add(tally);
        }
        tally.inPeriod = tally.inPeriod == null ? load : tally.inPeriod.plus(load);
        tally.inWindow = tally.inWindow.plus(load.times(trust));
        tally.draws++;

        draws.add(new Draw(tally, load.times(trust), nowNanos));
        forgetOldDraws();
        if (++drawsInPeriod > DRAWS_PER_SECOND && drawsInPeriod % DRAWS_PER_HALVING == 0) {
            sureCost = 2 * Math.max(sureCost, 1);
        }
    }

    /** Gives the loads a second since the last call, which was so many seconds ago. */
    public List<Share> endPeriod(double seconds) {
        List<Share> shares = new ArrayList<>(drawnInPeriod.size());
        double total = 0;
        for (Tally tally : drawnInPeriod) {
            Load load = tally.inPeriod == null ? Load.NONE : tally.inPeriod.times(1 / seconds);
            shares.add(new Share(tally.hash, load));
            total += load.total();
            tally.inPeriod = null;
        }
        boolean keptAll = sureCost == 0 && drawsInPeriod <= DRAWS_PER_SECOND * seconds;
        sureCost = keptAll ? 0 : total / DRAWS_PER_SECOND;
        drawnInPeriod.clear();
        drawsInPeriod = 0;
        forgetOldDraws();
        return shares;
    }

    public @Nullable Tally firstFrom(long hash) {
        Map.Entry<Long, Tally> found = tallies.ceilingEntry(hash);
        return found == null ? null : found.getValue();
    }

    private void forgetOldDraws() {
        while (!draws.isEmpty() && nowNanos - draws.element().atNanos() > WINDOW_NANOS) {
            Draw old = draws.remove();
            old.tally().inWindow = old.tally().inWindow.plus(old.load().times(-1));
            if (--old.tally().draws == 0) {
                tallies.remove(old.tally().hash);
            }
        }
    }
}
