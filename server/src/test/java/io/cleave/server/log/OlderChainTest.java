package io.cleave.server.log;

import static io.cleave.server.log.LogCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.knownbugs.KnownBug;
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
    void aLaterLedgerIsGivenUpWhileItsOnlyHolderIsAway() throws Exception {
        Ledger first = cluster.lastLedger(log);
        Ledger second = Ledger.on(first.id() + 1, List.of(0, 1, 2)).onDisksOf(cluster.members.table());
        cluster.chains
                .update(log.id, chain -> chain.join(second).switchFrom(first.endingAt(5, place -> 5)))
                .join();
        ledgerId = second.id();
        copyToANewNode();
        cluster.members.evict(3);
        dropFromItsNodes();

        BookieLogs heir = heir();
        long end =
                eventually().ignoreExceptions().until(() -> heir.close(log.id).join(), any -> true);
        KnownBug.stillShows("moved-ledger-of-absent-node", () -> assertThat(end).isEqualTo(ENTRIES));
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
                        0))));
    }
}
