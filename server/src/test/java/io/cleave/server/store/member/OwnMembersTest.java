package io.cleave.server.store.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.server.store.LocalEnsemble;
import io.cleave.server.store.MemberStatus;
import io.cleave.server.store.StoreSession;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OwnMembersTest {
    @TempDir
    Path folder;

    @Test
    void aMemberSaysTheSameOfItsStoreInASessionAsInAPoll() {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 1)) {
            MemberStatus polled = LocalEnsemble.await()
                    .until(() -> StatusExchange.fetch(store.address(1), Optional.empty()), Optional::isPresent)
                    .orElseThrow();

            assertThat(OwnMembers.storeIdOf(store.connect()))
                    .contains(polled.identity().storeId());
        }
    }

    @Test
    void aStockServerThatLetsNobodyReadItsOwnNodeIsNamedAsOne() throws Exception {
        try (LocalEnsemble store = new LocalEnsemble(folder, 1)) {
            ServerCnxnFactory server = startStockIn(store);
            try (StoreSession session = store.connect()) {
                List<ACL> admins = Arrays.asList(new ACL(ZooDefs.Perms.ALL, new Id("digest", "admin:secret")));
                session.current().setACL(OwnMembers.ASKED, admins, -1);

                assertThatThrownBy(OwnMembers.require(session)::checkMember).isInstanceOf(OwnMembers.Refused.class);
            } finally {
                server.shutdown();
            }
        }
    }

    private ServerCnxnFactory startStockIn(LocalEnsemble store) throws Exception {
        ServerCnxnFactory server = ServerCnxnFactory.createFactory(
                new InetSocketAddress(store.host(), store.address(1).port()), 0);
        server.startup(new ZooKeeperServer(folder.toFile(), folder.toFile(), 500));
        return server;
    }
}
