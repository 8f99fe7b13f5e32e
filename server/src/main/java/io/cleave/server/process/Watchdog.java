package io.cleave.server.process;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the failures that no exception reports to {@link FailStop}: a thread that a library let end with only a line in
 * the log, and a node's or a lease holder's thread that is stuck.
 *
 * <p>Time is counted in checks and not read from a clock, so a process that was paused as a whole isn't taken for stuck.
 */
public final class Watchdog {
    public static final Duration INTERVAL = Duration.ofSeconds(1);

    static final int CHECKS_UNTIL_NOT_LIVE = 10;
    static final int CHECKS_UNTIL_EXIT = 60;

    /** The names of threads that run for as long as the process does. Most belong to Netty, BookKeeper or ZooKeeper. */
    public static final List<String> ESSENTIAL_THREADS = List.of(
            "node",
            "coordinator",
            "table-(feed|loader)",
            "log-(repair|scrub|retention)",
            "bookie-sync",
            "bookie-io-.*",
            "kafka-(io|query|inflate|list)-.*",
            "peers-.*",
            "(admin|metrics)-io-.*",
            "store-(roll-listener|verifier)",
            "QuorumPeer\\[.*",
            "QuorumPeerListener",
            "NIOServerCxnFactory\\.(Accept|Selector)Thread.*");

    private static final Pattern ESSENTIAL =
            Pattern.compile(String.join("|", ESSENTIAL_THREADS) + "|gateway-(append|query)-.*");

    /** ZooKeeper's client names its threads after the one that opened the session, and they end with the session. */
    private static final Pattern OF_A_STORE_SESSION = Pattern.compile("-(Send|Event)Thread");

    private static final int SPARE_ROOM = 64;

    private final FailStop failStop;
    private final Set<Thread> essential = new HashSet<>();
    private final AtomicInteger unansweredChecks = new AtomicInteger();
    private volatile @Nullable Executor nodeThread;
    private volatile IntSupplier checkCoordinator = () -> 0;
    private volatile int coordinatorsStuckChecks;

    public Watchdog(FailStop failStop) {
        this.failStop = failStop;
    }

    public void watchNode(Executor thread) {
        nodeThread = thread;
    }

    /** @param check is called once in every check, and says for how many the coordinator's thread has been stuck */
    public void watchCoordinator(IntSupplier check) {
        checkCoordinator = check;
    }

    /** Why this process should be restarted, if it should. Any thread may ask. */
    public Optional<String> problem() {
        return problemOf("node", unansweredChecks.get()).or(() -> problemOf("coordinator", coordinatorsStuckChecks));
    }

    private static Optional<String> problemOf(String role, int checks) {
        return checks < CHECKS_UNTIL_NOT_LIVE
                ? Optional.empty()
                : Optional.of("the %s's thread has been stuck for %d s".formatted(role, checks * INTERVAL.toSeconds()));
    }

    /** Call it once in every {@link #INTERVAL}, from one thread, after all parts have started. */
    public void check() {
        findEssentialThreads();
        essential.stream().filter(thread -> !thread.isAlive()).findAny().ifPresent(this::ended);
        Executor node = nodeThread;
        if (node != null) {
            int checks = unansweredChecks.getAndIncrement();
            if (checks == 0) {
                node.execute(() -> unansweredChecks.set(0));
            } else if (checks >= CHECKS_UNTIL_EXIT) {
                named("node").forEach(this::stuck);
            }
        }
        int stuckChecks = checkCoordinator.getAsInt();
        coordinatorsStuckChecks = stuckChecks;
        if (stuckChecks >= CHECKS_UNTIL_EXIT) {
            named("coordinator").forEach(this::stuck);
        }
    }

    private Stream<Thread> named(String name) {
        return essential.stream().filter(thread -> thread.getName().equals(name));
    }

    /** Again and again, since Netty starts a thread only when it first has work for it. */
    private void findEssentialThreads() {
        Thread[] threads = new Thread[failStop.activeCount() + SPARE_ROOM];
        int count = failStop.enumerate(threads);
        for (int i = 0; i < count; i++) {
            String name = threads[i].getName();
            if (ESSENTIAL.matcher(name).matches()
                    && !OF_A_STORE_SESSION.matcher(name).find()) {
                essential.add(threads[i]);
            }
        }
    }

    private void ended(Thread thread) {
        failStop.uncaughtException(thread, new IllegalStateException("it has ended; the lines above may say why"));
    }

    private void stuck(Thread thread) {
        IllegalStateException where = new IllegalStateException(problem().orElse("it was stuck"));
        where.setStackTrace(thread.getStackTrace());
        failStop.uncaughtException(thread, where);
    }
}
