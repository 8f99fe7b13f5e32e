package io.cleave.server.store;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.data.Stat;

/** Brings the table's version or the fence to a number. A data version can't be set, only counted up. */
final class DataVersions {
    static final int EDITS_AT_ONCE = 2_000;

    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private DataVersions() {}

    static long of(StoreSession session, String path) {
        return session.call(client -> {
            Stat stat = new Stat();
            client.getData(path, false, stat);
            return stat.getVersion();
        });
    }

    /**
     * It can take minutes, so it goes on after a lost connection. Each step names the version that it expects, so one
     * that lands late can't count twice.
     */
    static void raise(StoreSession session, Claim claim, String path, long version) {
        long lastProgress = System.nanoTime();
        while (true) {
            try {
                long reached = of(session, path);
                if (reached >= version) {
                    return;
                }
                List<Op> steps = LongStream.range(reached, Math.min(version, reached + EDITS_AT_ONCE))
                        .mapToObj(from -> Op.setData(path, new byte[0], Math.toIntExact(from)))
                        .toList();
                if (claim.fence().attempt(steps).outcome() == Fence.Outcome.FENCED_OUT) {
                    break;
                }
                lastProgress = System.nanoTime();
            } catch (StoreException e) {
                if (Thread.currentThread().isInterrupted() || System.nanoTime() - lastProgress > TIMEOUT.toNanos()) {
                    throw e;
                }
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
        }
        throw Fence.overtaken();
    }
}
