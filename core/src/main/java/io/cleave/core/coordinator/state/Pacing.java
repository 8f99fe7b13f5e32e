package io.cleave.core.coordinator.state;

/**
 * Spaces out a look at many things by how many they are, so that it takes a small share of the thread in a cluster of
 * any size. A look at 1,000 nodes is repeated after 20 ms, and one at fewer than 50 in every turn.
 */
public final class Pacing {
    private static final long VISITS_PER_MS = 50;

    private final TermClock time;
    private long nextAt;

    public Pacing(TermClock time) {
        this.time = time;
    }

    public static long restMsAfter(long visits) {
        return visits / VISITS_PER_MS;
    }

    public boolean isDue() {
        return time.now() >= nextAt;
    }

    public void visited(long things) {
        nextAt = time.now() + restMsAfter(things);
    }
}
