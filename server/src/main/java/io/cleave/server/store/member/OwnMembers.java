package io.cleave.server.store.member;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cleave.core.ring.Address;
import io.cleave.server.store.StoreException;
import io.cleave.server.store.StoreSession;
import java.net.InetSocketAddress;
import java.util.Optional;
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

    /** The server that a session has reached isn't Cleave's own. */
    public static final class Refused extends StoreException {
        private static final long serialVersionUID = 1;

        private Refused(Address server) {
            super(("the store's server at %s isn't one of Cleave's own members. A stock"
                            + " ZooKeeper can lose acknowledged records, so it isn't used, and nothing in it was changed. Run the"
                            + " store as processes with roles=store. An existing cluster keeps all its data if you move its"
                            + " table there: see 'Moving off a stock ZooKeeper' in docs/operating/upgrading.md")
                    .formatted(server));
        }
    }

    private OwnMembers() {}

    /** From now on the session's calls throw {@link Refused} at any other server. */
    public static StoreSession require(StoreSession session) {
        return session.checkingEachMember((client, member) ->
                storeIdOf(client).isPresent() ? Optional.empty() : Optional.of(new Refused(addressOf(member.get()))));
    }

    /** Of the member that the session is connected to. Empty if that isn't one of Cleave's own. */
    public static Optional<String> storeIdOf(StoreSession session) {
        return session.askMember((client, member) -> storeIdOf(client));
    }

    static byte[] answerOf(MemberIdentity member) {
        return (PREFIX + member.recordedStoreId()).getBytes(UTF_8);
    }

    private static Optional<String> storeIdOf(ZooKeeper client) throws KeeperException, InterruptedException {
        String said = introductionOf(client);
        return said.startsWith(PREFIX) ? Optional.of(said.substring(PREFIX.length())) : Optional.empty();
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
