package io.cleave.server.store;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * One candidate's dealings with the coordinators' lease. The lease only keeps candidates from getting in each other's
 * way; what makes a write safe is the fence that comes with it. Used by one thread.
 */
public final class Lease {
    private final StoreSession session;
    private final Layout layout;
    private final byte[] name;
    private final Semaphore changed = new Semaphore(0);
    private final Watcher onChange = event -> changed.release();
    private @Nullable ZooKeeper takenWith;
    private volatile long abandonedFence = -1;

    /**
     * No two running processes share a {@code name}, so a lease in that name is left from before and needn't be waited
     * for.
     */
    public Lease(StoreSession session, String name) {
        this.session = session;
        this.layout = new Layout(session.root());
        this.name = name.getBytes(StandardCharsets.UTF_8);
    }

    /**
     * Returns true if nobody else holds the lease. Otherwise waits for that to change, up to {@code timeout}, and says.
     */
    public boolean awaitFree(Duration timeout) {
        changed.drainPermits();
        try {
            return session.call(this::isFree)
                    || (changed.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS) && session.call(this::isFree));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new StoreException(e);
        }
    }

    /**
     * Says that the process which took this fence has died, so that its lease may be taken before it lapses. If that is
     * wrong, the new fence still stops the old holder. Called on any thread.
     */
    public void holderHasGone(long fence) {
        abandonedFence = fence;
        changed.release();
    }

    /**
     * Takes the lease and raises the fence in one transaction. Returns the new fence, or nothing if another was first.
     */
    public OptionalLong take() {
        return session.call(client -> {
            // Read before the holder: anybody who takes the lease after that raises the fence, and fails this attempt.
            int fence = highestFence(client);
            byte[] holder = holder(client);
            if (isOthers(holder) && fence != abandonedFence) {
                return OptionalLong.empty();
            }
            List<Op> edits = new ArrayList<>();
            edits.add(Op.setData(layout.fence(), name, fence));
            if (holder != null) {
                edits.add(Op.delete(layout.lease(), -1));
            }
            edits.add(Op.create(layout.lease(), name, session.acl(), CreateMode.EPHEMERAL));
            if (Fence.atVersion(session, layout.fence(), fence).attempt(edits).outcome() != Fence.Outcome.WRITTEN) {
                return OptionalLong.empty();
            }
            takenWith = client;
            return OptionalLong.of(fence + 1L);
        });
    }

    /** Whether the session that took the lease has ended. Only the store can say whether the fence is still good. */
    public boolean hasLapsed() {
        return session.current() != takenWith;
    }

    /** Lets the next candidate in at once. Does nothing if the lease has moved on since {@code fence}. */
    public void release(long fence) {
        Fence.ofLease(session, fence).attempt(List.of(Op.delete(layout.lease(), -1)));
    }

    private boolean isFree(ZooKeeper client) throws KeeperException, InterruptedException {
        return !isOthers(holder(client)) || highestFence(client) == abandonedFence;
    }

    private boolean isOthers(byte @Nullable [] holder) {
        return holder != null && !Arrays.equals(holder, name);
    }

    private byte @Nullable [] holder(ZooKeeper client) throws KeeperException, InterruptedException {
        try {
            return client.getData(layout.lease(), onChange, null);
        } catch (KeeperException.NoNodeException free) {
            return null;
        }
    }

    private int highestFence(ZooKeeper client) throws KeeperException, InterruptedException {
        Stat fence = client.exists(layout.fence(), false);
        if (fence != null) {
            return fence.getVersion();
        }
        session.createPath(layout.fence());
        return 0;
    }
}
