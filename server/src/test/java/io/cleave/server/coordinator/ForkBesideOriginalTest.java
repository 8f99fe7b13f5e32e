package io.cleave.server.coordinator;

import static io.cleave.server.store.LocalEnsemble.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.rollback.WitnessQuorum.Witness;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.config.Config;
import io.cleave.server.context.ProcessContext;
import io.cleave.server.log.LogEngine;
import io.cleave.server.peer.ClusterIdentity;
import io.cleave.server.peer.Peers;
import io.cleave.server.peer.TableFeed;
import io.cleave.server.store.Lease;
import io.cleave.server.store.StoreLocation;
import io.cleave.server.store.StoreRecord;
import io.cleave.server.store.StoreSession;
import io.cleave.server.store.StoreTrust;
import io.cleave.server.store.Witnesses;
import io.cleave.server.store.member.StoreFork;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A forked coordinator reaches the store of a healthy original, at an address that the original's record doesn't have. */
class ForkBesideOriginalTest {
    @TempDir
    Path folder;

    /** The original's members were forked by mistake. */
    @Test
    void aForkNoticesTheOriginalsNodesWhileTheLeaseIsHeld() {
        try (Candidates candidates = new Candidates(folder)) {
            List<Integer> members = candidates.store.running();
            candidates.store.stopAll();
            for (int id : members) {
                StoreFork.fork(candidates.store.configOf(id, Map.of()), "staging");
                candidates.store.start(id);
            }
            candidates.store.awaitServing();

            assertForkIsRefused(candidates, true);
        }
    }

    @Test
    void aForkAsksTheEmbeddedMembersIfNoNodeVouches() {
        try (Candidates candidates = new Candidates(folder)) {
            assertForkIsRefused(candidates, false);
        }
    }

    @Test
    void aRunningCoordinatorMakesThatCheck() {
        PrintStream usual = System.err;
        ByteArrayOutputStream logged = new ByteArrayOutputStream();
        try (Candidates candidates = new Candidates(folder)) {
            StoreSession original = originalWithLease(candidates, true);
            System.setErr(new PrintStream(logged, true, UTF_8));
            candidates.keep(CoordinatorRole.start(fork(candidates, folder.resolve("fork"))));

            await().atMost(Duration.ofMinutes(1))
                    .until(() -> logged.toString(UTF_8).contains("data.dir was forked"));
            assertThat(original.clustersInStore()).hasSize(1).doesNotContain("staging");
        } finally {
            System.setErr(usual);
        }
    }

    private static StoreSession originalWithLease(Candidates candidates, boolean aNodeVouches) {
        try (CoordinatorRole founder = CoordinatorRole.start(candidates.process(0, Map.of()))) {
            await().until(() -> founder.table().version() > 0);
        }
        StoreSession original = candidates.store.connect();
        Lease lease = new Lease(original, "original");
        await().until(() -> lease.take().isPresent());
        StoreRecord.Stored record = recordAnotherAddress(original);
        if (aNodeVouches) {
            Witnesses.open(original, record).add(new Witness(1, true), record);
        }
        return original;
    }

    private void assertForkIsRefused(Candidates candidates, boolean aNodeVouches) {
        StoreSession original = originalWithLease(candidates, aNodeVouches);
        ProcessContext fork = fork(candidates, folder.resolve("fork"));
        Takeover takeover = new Takeover(fork, false);

        assertThatThrownBy(takeover::checkForkHasACopy).hasMessageContaining("data.dir was forked");
        original.close();
        Lease forks = new Lease(fork.store(), "fork");
        assertThatThrownBy(() -> takeover.finishFork(forks)).hasMessageContaining("data.dir was forked");

        assertThat(candidates.store.connect().clustersInStore()).hasSize(1).doesNotContain("staging");
    }

    private static StoreRecord.Stored recordAnotherAddress(StoreSession node) {
        StoreRecord.Stored found =
                StoreRecord.read(node, node.clustersInStore().get(0), null).orElseThrow();
        StoreRecord was = found.value();
        StoreLocation elsewhere = new StoreLocation(List.of("127.0.0.1:1"), node.root());
        return StoreRecord.replace(
                node,
                found,
                new StoreRecord(
                        was.tableEpoch(),
                        0,
                        0,
                        elsewhere,
                        "",
                        "",
                        was.newestMissing(),
                        was.forkedFrom(),
                        was.liveAtFork()));
    }

    private static ProcessContext fork(Candidates candidates, Path data) {
        Config config = new Config(Map.of(
                "store.members",
                candidates.store.members(),
                "host",
                candidates.store.host(),
                "peer.port",
                "" + candidates.peer(1).port(),
                "admin.port",
                "" + candidates.admin(1).port(),
                "data.dir",
                data.toString(),
                "roles",
                "coordinator"));
        ClusterIdentity identity = candidates.keep(ClusterIdentity.open(data));
        identity.fork("staging");
        Peers peers = candidates.keep(new Peers(candidates.peer(1), identity, Optional.empty()));
        StoreSession session = candidates.keep(new StoreSession(config, identity::clusterId));
        await().until(() -> {
            session.trust().found(session.trust().round(), StoreTrust.Level.REFUSED, "it is another cluster's");
            return session.trust().refusal().isPresent();
        });
        TableFeed tables = candidates.keep(TableFeed.start(config, peers, version -> Optional.empty(), identity));
        return new ProcessContext(
                config, peers, session, tables, identity, LogEngine.open(config, identity), AuditLog.NONE);
    }
}
