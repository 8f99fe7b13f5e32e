package io.cleave.server.log;

import static io.cleave.server.log.LogCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.rollback.EpochChange;
import io.cleave.core.rollback.TableMark;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.BookieLogs;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.chain.Ledger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restored chain names three nodes, none of which has the ledger any more. */
class OlderChainTest {
    private static final int ENTRIES = 10;

    private LogCluster cluster;
    private WrittenLog log;
    private long ledgerId;

    @BeforeEach
    void write(@TempDir Path folder) throws Exception {
        cluster = new LogCluster(folder, 3);
        log = cluster.write(0).save(ENTRIES);
        log.abandon();
        ledgerId = cluster.lastLedger(log).id();
        Bookies bookies = cluster.newBookies();
        for (int node = 0; node < 3; node++) {
            int each = node;
            eventually()
                    .until(() ->
                            bookies.read(each, ledgerId, ENTRIES - 1).join().has());
        }
    }

    @AfterEach
    void stop() throws Exception {
        cluster.close();
    }

    @Test
    void anOpenLedgerIsFoundWhereRepairHadMovedIt() throws Exception {
        copyToANewNode();
        dropFromItsNodes();

        BookieLogs heir = heir();
        eventually().ignoreExceptions().until(() -> heir.close(log.id).join() == ENTRIES);
        log.checkReadable(heir, ENTRIES);
    }

    @Test
    void anEndedLedgerIsReadWhereRepairHadMovedIt() throws Exception {
        assertThat(heir().close(log.id).join()).isEqualTo(ENTRIES);
        copyToANewNode();
        dropFromItsNodes();

        log.checkReadable(heir(), ENTRIES);
    }

    @Test
    void aLogThatNobodyHasIsEmptiedOnlyByAnOperator() throws Exception {
        dropFromItsNodes();

        BookieLogs heir = heir();
        eventually()
                .untilAsserted(() -> assertThatThrownBy(() -> heir.close(log.id).join())
                        .hasMessageContaining("cleave node accept-loss"));
        cluster.members.acceptLoss(0);
        assertThat(heir.close(log.id).join()).isZero();
    }

    @Test
    void aLaterLedgerWaitsForAListedNodeThatMayBeItsOnlyHolder() throws Exception {
        beginASecondLedger();
        copyToANewNode();
        cluster.members.evict(3);
        giveUpDisksOf(0, 1, 2);
        BookieLogs heir = heir();

        eventually()
                .untilAsserted(() -> assertThatThrownBy(() -> heir.close(log.id).join())
                        .hasMessageContaining("waiting for nodes [3]"));
        cluster.restart(3);

        eventually().ignoreExceptions().until(() -> heir.close(log.id).join() == ENTRIES);
    }

    @Test
    void aLedgerThatOneLaggingDiskStillHasIsLookedForElsewhereToo() throws Exception {
        beginASecondLedger();
        copyToANewNode();
        Bookies bookies = cluster.newBookies();
        eventually()
                .until(() -> bookies.restore(0, ledgerId, 5, Envelope.Watermarks.NONE, log.entry(5), false)
                        .join());
        cluster.restart(0);
        giveUpDisksOf(1, 2);

        assertThat(endFoundBy(heir())).isEqualTo(ENTRIES);
    }

    @Test
    void aLaggingCopyIsNotTheEndIfTheWholeOnesWereGivenAway() throws Exception {
        copyToANewNode();
        dropFromItsNodes();
        Bookies bookies = cluster.newBookies();
        eventually()
                .until(() -> bookies.restore(0, ledgerId, 0, Envelope.Watermarks.NONE, log.entry(0), false)
                        .join());
        cluster.chainsRestoredAt(cluster.members.table().version());

        assertThat(endFoundBy(heir())).isEqualTo(ENTRIES);
    }

    @Test
    void anOpenLedgerWaitsForNodesThatOnlyAnotherRemembers() throws Exception {
        beginASecondLedger();
        copyToANewNode();
        cluster.addNodes(2);
        cluster.rememberTableOn(1);
        dropFromItsNodes();
        cluster.chainsRestoredAt(
                cluster.members.forget(3).forget(4).forget(5).table().version());

        BookieLogs heir = heir();
        eventually()
                .untilAsserted(() -> assertThatThrownBy(() -> heir.close(log.id).join())
                        .hasMessageContaining("waiting for nodes [3, 4, 5]"));

        cluster.restart(3);
        assertThat(endFoundBy(heir)).isEqualTo(ENTRIES);
    }

    @Test
    void aQuietLogWhoseDisksAreThereDoesNotWaitForOtherNodes() throws Exception {
        beginASecondLedger();
        cluster.addNodes(1);
        cluster.members.evict(3);
        dropFromItsNodes();

        assertThat(endFoundBy(heir())).isEqualTo(5);
    }

    @Test
    void aLedgerThatWasGivenUpWhileItsOnlyHolderWasNotListedIsReportedAndKept(@TempDir Path folder) throws Exception {
        beginASecondLedger();
        copyToANewNode();
        cluster.members.forget(3);
        giveUpDisksOf(0, 1, 2);

        assertThat(endFoundBy(heir())).isEqualTo(5);

        cluster.restart(3);
        LossWitnesses witnesses = new LossWitnesses(cluster, folder);
        Table restored = new Table(EpochChange.after(cluster.members.table().snapshot(), TableMark.NONE, 0));
        assertThat(witnesses.diskReports(3, restored))
                .singleElement()
                .asString()
                .contains("ends after 5 entries", "at least " + ENTRIES);

        // The sweeper would now take the later ledger for expired.
        cluster.chains
                .update(log.id, chain -> chain.expire(any -> true, false, Long.MAX_VALUE))
                .join();
        witnesses.diskReports(3, restored);
        assertThat(cluster.bookie(3).bookie().store().ledgers()).contains(ledgerId);
        witnesses.dismissAll();
        assertThat(witnesses.diskReports(3, restored)).isEmpty();
        assertThat(cluster.bookie(3).bookie().store().ledgers()).doesNotContain(ledgerId);
    }

    /** From entry 5 on. None of its nodes has anything of it. */
    private void beginASecondLedger() {
        Ledger first = cluster.lastLedger(log);
        Ledger second = Ledger.on(first.id() + 1, List.of(0, 1, 2)).onDisksOf(cluster.members.table());
        cluster.chains
                .update(log.id, chain -> chain.join(second).switchFrom(first.endingAt(5, place -> 5)))
                .join();
        ledgerId = second.id();
    }

    private void giveUpDisksOf(int... nodes) throws IOException {
        for (int node : nodes) {
            cluster.restartEmpty(node);
            cluster.members.acceptLoss(node);
        }
    }

    private long endFoundBy(BookieLogs heir) {
        return eventually().ignoreExceptions().until(() -> heir.close(log.id).join(), any -> true);
    }

    private void copyToANewNode() throws IOException {
        cluster.addNodes(1);
        Bookies bookies = cluster.newBookies();
        for (int entry = 0; entry < ENTRIES; entry++) {
            int id = entry;
            eventually()
                    .until(() -> bookies.restore(3, ledgerId, id, Envelope.Watermarks.NONE, log.entry(id), false)
                            .join());
        }
    }

    private void dropFromItsNodes() throws IOException {
        for (int node = 0; node < 3; node++) {
            cluster.bookie(node).bookie().delete(ledgerId);
            cluster.restart(node);
        }
    }

    private BookieLogs heir() {
        return cluster.closedAtEnd(new BookieLogs(
                cluster.config(Map.of()),
                cluster.session,
                () -> new Table(EpochChange.after(
                        cluster.members
                                .inheritingFrom(Incarnation.ofLog(log.id))
                                .snapshot(),
                        TableMark.NONE,
                        0)),
                cluster.newAppender()));
    }
}
