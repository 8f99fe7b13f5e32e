package io.cleave.server.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.Vote;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ZooKeeper member that distrusts its disk at every start, since a rolled-back disk looks like any other. Until it
 * has caught up once, it votes only after a conclusive {@link RollCall}, and leads or follows only if that vouches for
 * the winner. A leader can do nothing without a majority of followers, so one that lacks a commit gets nowhere.
 */
final class WaryPeer extends QuorumPeer {
    private static final Logger LOG = LoggerFactory.getLogger(WaryPeer.class);
    private static final Duration ASK_EVERY = Duration.ofMillis(50);
    private static final Duration EXPLAIN_EVERY = Duration.ofSeconds(5);

    private final Roll roll;
    private final ZKDatabase database;
    private final MemberDisk disk;
    private final boolean founding;
    private volatile boolean caughtUp;
    private boolean lossAccepted;

    WaryPeer(Roll roll, MemberDisk disk, boolean founding) throws IOException {
        this.roll = roll;
        this.disk = disk;
        this.founding = founding;
        setTxnFactory(disk.open());
        database = new ZKDatabase(getTxnFactory());
        setZKDatabase(database);
    }

    /** Nothing while a leader is replacing its copy, when it would understate what it has acknowledged. */
    Optional<Standing> standing() {
        try {
            long epoch = getCurrentEpoch();
            long zxid = Math.max(
                    database.getDataTreeLastProcessedZxid(), getTxnFactory().getLastLoggedZxid());
            Leader leading = leader;
            if (leading != null) {
                // An acknowledgement from the asker's earlier life may yet commit what is only proposed.
                zxid = Math.max(zxid, leading.getLastProposed());
            } else if (getZabState() == ZabState.SYNCHRONIZATION) {
                return Optional.empty();
            }
            return Optional.of(new Standing((int) getMyId(), trust(epoch), epoch, zxid, getAcceptedEpoch()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Standing.Trust trust(long epoch) {
        if (epoch == 0) {
            return founding ? Standing.Trust.FOUNDING : Standing.Trust.EMPTY;
        }
        return caughtUp ? Standing.Trust.CAUGHT_UP : Standing.Trust.RESTARTED;
    }

    @Override
    protected Election makeLEStrategy() {
        Election stock = super.makeLEStrategy();
        return caughtUp
                ? stock
                : new Election() {
                    @Override
                    public @Nullable Vote lookForLeader() throws InterruptedException {
                        try {
                            return electWarily(stock);
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    }

                    @Override
                    public void shutdown() {
                        stock.shutdown();
                    }
                };
    }

    private @Nullable Vote electWarily(Election stock) throws InterruptedException, IOException {
        long explainAt = System.nanoTime() + EXPLAIN_EVERY.toNanos() / 2;
        while (isRunning()) {
            RollCall known = roll.call();
            if (!known.isConclusive() && known.foundData() && disk.takeConsent(known)) {
                LOG.error("an operator accepted that commits may be lost; going on with {}", known.answers());
                lossAccepted = true;
            }
            if (known.isConclusive() || lossAccepted) {
                Vote vote = stock.lookForLeader();
                if (vote == null || accept(vote, known)) {
                    return vote;
                }
                setPeerState(ServerState.LOOKING);
            } else if (System.nanoTime() - explainAt > 0) {
                LOG.warn("store member {} is waiting: {}", getMyId(), explain(known));
                explainAt = System.nanoTime() + EXPLAIN_EVERY.toNanos();
            }
            Thread.sleep(ASK_EVERY.toMillis());
        }
        return null;
    }

    private boolean accept(Vote vote, RollCall known) throws IOException {
        setCurrentVote(vote);
        Optional<Standing> winner = roll.ask((int) vote.getId());
        if (winner.filter(it -> known.vouchesFor(it) || (lossAccepted && known.knowsNoBetterThan(it)))
                .isEmpty()) {
            LOG.info(
                    "not accepting member {} as the store's leader: it may lack commits of {}",
                    vote.getId(),
                    known.answers());
            return false;
        }
        // A rolled-back disk has also forgotten its promise not to follow an older leader.
        if (known.highestPromise() > getAcceptedEpoch()) {
            setAcceptedEpoch(known.highestPromise());
        }
        return true;
    }

    private String explain(RollCall known) {
        if (!known.foundData()) {
            return known.absent().isEmpty()
                    ? "every member's disk is empty. If this is a new cluster, start every member once with --found."
                            + " Otherwise the store was wiped: put the members' data folders back"
                    : "its disk is empty, and members " + known.absent() + " have not answered";
        }
        return ("it can't rule out that commits are missing from %s. Start or reconnect members %s, or put back the data"
                        + " of empty ones. If that can never be, and you accept that the newest commits may be lost,"
                        + " create the file %s on each waiting member")
                .formatted(known.answers(), known.absent(), disk.consentFile());
    }

    @Override
    public void setZabState(ZabState state) {
        super.setZabState(state);
        if (state == ZabState.BROADCAST) {
            if (!caughtUp) {
                leaveOlderLogsBehind();
            }
            caughtUp = true;
            LOG.info("store member {} is {}", getMyId(), getServerState());
        }
    }

    /**
     * Every start begins a new log file, and ZooKeeper takes a damaged file's first zeros for its end and reads on in
     * the next. After a snapshot only the newest file matters, where such damage is a rollback and not a hole.
     */
    private void leaveOlderLogsBehind() {
        try {
            getActiveServer().takeSnapshot(true);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void setCurrentEpoch(long epoch) throws IOException {
        super.setCurrentEpoch(epoch);
        disk.syncNames();
    }

    @Override
    public void setAcceptedEpoch(long epoch) throws IOException {
        super.setAcceptedEpoch(epoch);
        disk.syncNames();
    }
}
