package io.cleave.server.store;

import io.cleave.server.util.IntervalLimiter;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.apache.zookeeper.KeeperException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a session from reading commits at a member whose table differs from its leader's. A member of a stock ZooKeeper
 * can keep a commit that no quorum took. It can only come by one between two connections, so each is checked once.
 * Thread-safe.
 */
final class MemberAgreement {
    private static final Logger LOG = LoggerFactory.getLogger(MemberAgreement.class);
    private static final int ATTEMPTS = 5;

    private final StoreSession session;
    private final IntervalLimiter complaints = new IntervalLimiter(Duration.ofSeconds(10));
    private volatile long checkedConnection = -1;

    MemberAgreement(StoreSession session) {
        this.session = session;
    }

    /** Makes the read over a connection that has been checked. If the member differs, the session moves to another. */
    <T> T read(Supplier<T> read) {
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            long connection = session.connectionAttempts();
            boolean agrees = connection == checkedConnection || agrees();
            if (connection != session.connectionAttempts()) {
                continue;
            }
            if (!agrees) {
                throw leave();
            }
            checkedConnection = connection;
            T answer = read.get();
            if (connection == session.connectionAttempts()) {
                return answer;
            }
        }
        throw new StoreException(new KeeperException.ConnectionLossException());
    }

    /**
     * The leader's version shows a false commit until the true one of that version is made. That one is a new lease
     * holder's first, and the member then has its term beside a commit of another.
     */
    private boolean agrees() {
        TableReader reader = new TableReader(session);
        long version = reader.version();
        if (version == 0) {
            return true;
        }
        Fence atThatVersion = Fence.atVersion(session, new Layout(session.root()).table(), version);
        boolean leaderHasIt = atThatVersion.attempt(List.of()).outcome() == Fence.Outcome.WRITTEN;
        // The refusal came through the leader, so if a newer commit was its reason, the member has that by now.
        return (leaderHasIt || reader.version() != version) && reader.termsBeginWithTheirCommits();
    }

    private StoreException leave() {
        String why = ("the store's member at %s and its leader hold different tables, so one of them has kept a write"
                        + " that was never committed. Stop the member that differs from the others, empty its data and"
                        + " start it again")
                .formatted(session.member());
        if (complaints.isDue()) {
            LOG.error("{}", why);
        }
        session.hangUp();
        return new StoreException(why);
    }
}
