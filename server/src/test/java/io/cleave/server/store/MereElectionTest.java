package io.cleave.server.store;

import static io.cleave.server.store.LocalEnsemble.await;

import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.server.config.Config;
import io.cleave.server.store.StoreTrust.Level;
import io.cleave.server.store.verify.MarkFile;
import io.cleave.server.store.verify.OwnLedgers;
import io.cleave.server.store.verify.StoreVerifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A coordinator's trust in a store of three, while the cluster's only node is away. */
class MereElectionTest {
    private record Process(StoreSession session, MarkFile marks, StoreVerifier verifier) implements AutoCloseable {
        boolean is(Level level) {
            return session.trust().isAtLeast(level);
        }

        @Override
        public void close() {
            verifier.close();
            marks.close();
            session.close();
        }
    }

    @Test
    void membersThatKeptRunningVouchForTheStoreAndRestartedOnesDoNot(@TempDir Path folder) throws Exception {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            StoreSteps.commit(store, 1);
            admitTheNode(store.connect());
            try (Process coordinator = start("coordinator", store, folder)) {
                try (Process node = start("node", store, folder)) {
                    await().until(() -> node.is(Level.CONFIRMED) && coordinator.is(Level.CONFIRMED));
                }

                long connections = coordinator.session().connections();
                store.stop(store.leader());
                await().until(() ->
                        coordinator.session().connections() > connections && coordinator.is(Level.CONFIRMED));

                store.stopAll();
                await().until(() -> !coordinator.is(Level.CHECKED));
                store.start(1, 2, 3);
                await().until(() -> coordinator.is(Level.CHECKED));
                await().during(Duration.ofSeconds(4)).until(() -> !coordinator.is(Level.CONFIRMED));
            }
        }
    }

    private static void admitTheNode(StoreSession holder) {
        Address nowhere = new Address("127.0.0.1", 1);
        Member node = new Member(
                new NodeInfo(0, "machine", nowhere, nowhere, nowhere), 0, new Incarnation(0, 2), true, false);
        await().until(() -> new Lease(holder, "test")
                .take().stream()
                        .anyMatch(fence ->
                                new TableWriter(holder).write(Commits.commit(2, fence, new Change.PutMember(node)))
                                        == TableWriter.Verdict.COMMITTED));
    }

    private static Process start(String role, LocalEnsemble store, Path folder) throws Exception {
        Path data = Files.createDirectories(folder.resolve(role));
        Config config = new Config(
                Map.of("roles", role, "node.id", "0", "data.dir", data.toString(), "store.members", store.members()));
        StoreSession session = new StoreSession(config, () -> "cluster");
        await().until(session::isConnected);
        MarkFile marks = new MarkFile(data);
        StoreVerifier verifier = new StoreVerifier(
                config,
                session,
                marks,
                () -> "cluster",
                ledgers -> Optional.empty(),
                new OwnLedgers(Optional::empty, List::of));
        verifier.remember(new TableReader(session).load().orElseThrow());
        return new Process(session, marks, verifier.start());
    }
}
