package io.cleave.server.store.member;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cleave.core.ring.Address;
import io.cleave.server.config.Config;
import io.cleave.server.store.MemberStatus;
import io.cleave.server.store.PortProbe;
import io.cleave.server.store.StoreException;
import io.cleave.server.store.StoreSession;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;

/**
 * Tells Cleave's own store members from stock ZooKeeper servers, which can show a write that no quorum took
 * (journal/own-members-only.md). A member answers a read of {@link #ASKED} with its store's id. That answer comes from its
 * code and not from its tree, so a stock server on a member's files doesn't give it. Every method blocks.
 */
public final class OwnMembers {
    /** Every ZooKeeper has this node. */
    static final String ASKED = "/zookeeper";

    private static final String PREFIX = "a member of Cleave's store ";
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final Duration ASK_AGAIN = Duration.ofMillis(100);

    /** The server that a session has reached isn't known to be Cleave's own. */
    public static final class Refused extends StoreException {
        private static final long serialVersionUID = 1;

        private final boolean certain;

        private Refused(Address server, boolean certain) {
            super(("the store's server at %s isn't one of Cleave's own members, or its port %d is blocked. A stock"
                            + " ZooKeeper can lose acknowledged records, so it isn't used, and nothing in it was changed. Run the"
                            + " store as processes with roles=store. An existing cluster keeps all its data if you move its"
                            + " table there: see 'Moving off a stock ZooKeeper' in docs/operating/backup.md")
                    .formatted(server, Ensemble.rollAddress(server).getPort()));
            this.certain = certain;
        }

        /** If not, it may be a member of 5ad369d that is slow or partly cut off. */
        public boolean isCertain() {
            return certain;
        }
    }

    private OwnMembers() {}

    /** From now on the session's calls throw {@link Refused} at any other server. */
    public static StoreSession require(StoreSession session, Config config) {
        return session.checkingEachMember((client, member) -> {
            if (storeIdOf(client, member, config).isPresent()) {
                return Optional.empty();
            }
            Address server = addressOf(member.get());
            boolean certain = PortProbe.at(new Address(
                            server.host(), Ensemble.rollAddress(server).getPort()))
                    == PortProbe.STOPPED;
            // A member that has just stopped refuses them too.
            introductionOf(client);
            return Optional.of(new Refused(server, certain));
        });
    }

    /** Of the member that the session is connected to. Empty if that isn't one of Cleave's own. */
    public static Optional<String> storeIdOf(StoreSession session, Config config) {
        return session.askMember((client, member) -> storeIdOf(client, member, config));
    }

    static byte[] answerOf(MemberIdentity member) {
        return (PREFIX + member.recordedStoreId()).getBytes(UTF_8);
    }

    /** A member of 5ad369d, as in a rolling upgrade, says what it is only at its port for startup polls. */
    private static Optional<String> storeIdOf(ZooKeeper client, Supplier<InetSocketAddress> member, Config config)
            throws KeeperException, InterruptedException {
        String said = introductionOf(client);
        if (said.startsWith(PREFIX)) {
            return Optional.of(said.substring(PREFIX.length()));
        }
        Address server = addressOf(member.get());
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        do {
            Optional<MemberStatus> status = StatusExchange.fetch(server, config.keys());
            if (status.isPresent()) {
                return Optional.of(status.get().identity().storeId());
            }
            Thread.sleep(ASK_AGAIN.toMillis());
        } while (System.nanoTime() - deadline < 0);
        return Optional.empty();
    }

    private static String introductionOf(ZooKeeper client) throws KeeperException, InterruptedException {
        try {
            byte[] answer = client.getData(ASKED, false, null);
            return answer == null ? "" : new String(answer, UTF_8);
        } catch (KeeperException.NoAuthException lockedByItsOperators) {
            return "";
        }
    }

    private static Address addressOf(InetSocketAddress member) {
        return new Address(member.getHostString(), member.getPort());
    }
}
