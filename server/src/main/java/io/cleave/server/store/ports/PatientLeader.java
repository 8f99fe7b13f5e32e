package io.cleave.server.store.ports;

import io.cleave.core.Bugs;
import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.StateSummary;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * A leader that takes a follower back only once its own tree holds every proposal of this term that the follower has
 * logged. That tree replaces the follower's log, and the follower's earlier acknowledgements still count. It also
 * keeps the followers that have its tree waiting for those that are still receiving it.
 */
public class PatientLeader extends Leader {
    private final QuorumPeer member;

    public PatientLeader(QuorumPeer member, LeaderZooKeeperServer server) throws IOException {
        super(member, server);
        this.member = member;
    }

    /**
     * A follower that has the tree leaves after two seconds of silence, and ZooKeeper pings nobody until a quorum has it.
     * With five members, that quorum would then count a follower that has gone, and fall apart at once.
     */
    @Override
    public void waitForNewLeaderAck(long id, long zxid) throws InterruptedException {
        if (id != member.getMyId()) {
            super.waitForNewLeaderAck(id, zxid);
            return;
        }
        ScheduledExecutorService pings =
                Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "store-early-pings"));
        try {
            var unused = pings.scheduleWithFixedDelay(
                    Bugs.guarded(() -> getLearners().forEach(LearnerHandler::ping)),
                    member.getTickTime(),
                    member.getTickTime(),
                    TimeUnit.MILLISECONDS);
            super.waitForNewLeaderAck(id, zxid);
        } finally {
            pings.shutdown();
        }
    }

    /** The last thing that a follower's thread does before it sends the tree. */
    @Override
    public void waitForEpochAck(long id, StateSummary follower) throws IOException, InterruptedException {
        super.waitForEpochAck(id, follower);
        long proposed = getLastProposed();
        long logged = Math.min(proposed, follower.getLastZxid());
        if (ZxidUtils.getEpochFromZxid(logged) != ZxidUtils.getEpochFromZxid(proposed)
                || ZxidUtils.getCounterFromZxid(logged) == 0) {
            return;
        }
        long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(syncTimeout());
        while (getZKDatabase().getDataTreeLastProcessedZxid() < logged) {
            if (System.nanoTime() - deadline > 0) {
                throw new IOException(
                        "member %d has logged proposal 0x%x, which is still undecided".formatted(id, logged));
            }
            Thread.sleep(1);
        }
    }
}
