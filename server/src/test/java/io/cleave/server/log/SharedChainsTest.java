package io.cleave.server.log;

import static io.cleave.server.log.LogCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.format.Formats;
import io.cleave.core.protocol.Records;
import io.cleave.core.ring.Address;
import io.cleave.server.log.builtin.BookieLogs;
import io.cleave.server.log.chain.ChainFollower;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In a cluster of more than five nodes, each follows only some chains, and borrows the others while the store is away. */
class SharedChainsTest {
    private static final int NODES = 8;

    private final Map<Address, BiConsumer<Address, Records>> receivers = new ConcurrentHashMap<>();
    private final List<BookieLogs> nodes = new ArrayList<>();
    private final Map<Integer, ChainFollower> followers = new HashMap<>();
    private final LogCluster cluster;
    private final WrittenLog log;

    SharedChainsTest(@TempDir Path folder) throws Exception {
        cluster = new LogCluster(folder, 3);
        log = cluster.write(0).save(20);
        log.abandon();
        cluster.addNodes(NODES - 3);
        eventually()
                .ignoreExceptions()
                .until(() -> cluster.newLogs().close(log.id).join() == 20);
        cluster.members.evict(0);
        cluster.storeTableVersion(cluster.members.table().version());
        for (int node = 0; node < NODES; node++) {
            Address self = cluster.members.member(node).info().peer();
            BookieLogs logs = cluster.logsOf(node);
            nodes.add(logs);
            if (node > 0) {
                receivers.put(
                        self,
                        logs.shareChains((to, message) -> receivers
                                .getOrDefault(to, (from, lost) -> {})
                                .accept(self, (Records) Formats.MESSAGE.decode(Formats.MESSAGE.encode(message)))));
                followers.put(node, logs.startFollowingChains());
            }
        }
        eventually().until(() -> followers.values().stream().allMatch(ChainFollower::hasCaughtUp));
    }

    @AfterEach
    void stop() throws Exception {
        cluster.close();
    }

    @Test
    void aNodeThatNeverReadALogsChainReadsItsRecordsWhileTheStoreIsAway() {
        assertThat(followers.values())
                .filteredOn(each -> each.currentAt(log.id) > 0)
                .hasSize(5);
        cluster.storeGate.hold();

        log.checkReadable(outsider(), log.appended);
    }

    @Test
    void anHeirGivesTheStartThatAPeerHasReadSinceTheFailover() throws Exception {
        cluster.chains
                .update(log.id, chain -> chain.dropBelow(7, false, Long.MAX_VALUE))
                .join();
        BookieLogs heir = outsider();
        failOver(heir);
        eventually().until(() -> followers.values().stream().allMatch(ChainFollower::hasCaughtUp));
        cluster.storeGate.hold();

        assertThat(heir.firstKept(log.id).join()).isEqualTo(7);
        assertThat(heir.knownStarts().trimmed()).anyMatch(start -> start.firstKept() == 7);
    }

    @Test
    void anHeirGivesNoStartThatAPeerReadBeforeTheFailover() throws Exception {
        BookieLogs heir = outsider();
        followers.values().forEach(ChainFollower::stop);
        cluster.chains
                .update(log.id, chain -> chain.dropBelow(7, false, Long.MAX_VALUE))
                .join();
        failOver(heir);
        cluster.storeGate.hold();

        assertThatThrownBy(() -> heir.firstKept(log.id).join()).isInstanceOf(CompletionException.class);
    }

    /** The heir inherits nothing from that node. */
    @Test
    void anEarlierHeirGivesAStartWhileAnotherNodeAwaitsItsBurial() throws Exception {
        BookieLogs heir = outsider();
        failOver(heir);
        eventually().until(() -> followers.values().stream().allMatch(ChainFollower::hasCaughtUp));
        cluster.storeNextTableVersion();
        cluster.members.evictWithoutBurying(1);
        followers.values().forEach(ChainFollower::tableChanged);
        eventually().until(() -> followers.values().stream().allMatch(ChainFollower::hasCaughtUp));
        cluster.storeGate.hold();

        assertThat(heir.firstKept(log.id).join()).isZero();
    }

    @Test
    void anEarlierHeirThatInheritsAgainGivesNoStartThatAPeerReadBeforeThat() throws Exception {
        BookieLogs heir = outsider();
        failOver(heir);
        eventually().until(() -> followers.values().stream().allMatch(ChainFollower::hasCaughtUp));
        followers.values().forEach(ChainFollower::stop);
        cluster.chains
                .update(log.id, chain -> chain.dropBelow(7, false, Long.MAX_VALUE))
                .join();
        heir.close(cluster.members.member(1).incarnation().logId()).join();
        cluster.storeNextTableVersion();
        cluster.members.evictWithoutBurying(1);
        cluster.storeGate.hold();

        assertThatThrownBy(() -> heir.firstKept(log.id).join()).isInstanceOf(CompletionException.class);
    }

    private void failOver(BookieLogs heir) throws Exception {
        heir.close(cluster.members.member(1).incarnation().logId()).join();
        cluster.storeNextTableVersion();
        cluster.members.rejoin(1);
        followers.values().forEach(ChainFollower::tableChanged);
    }

    private BookieLogs outsider() {
        return followers.entrySet().stream()
                .filter(each -> each.getKey() > 1 && each.getValue().currentAt(log.id) == 0)
                .map(each -> nodes.get(each.getKey()))
                .findFirst()
                .orElseThrow();
    }
}
