package io.cleave.server.log.builtin.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.read.CopyChooser.Source;
import io.cleave.server.log.chain.Ledger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Nine nodes are dealt over three zones, and each one's port is its id. */
class CopyChooserTest {
    private final Table table = nineNodes();

    @Test
    void aReplayReadsTheWritersOwnCopyOnlyIfNoOtherWillDo() {
        CopyChooser chooser = new CopyChooser(3, () -> table);
        Ledger ledger = Ledger.on(Ledger.id(1, 0, 0), List.of(0, 1, 2));
        Set<CopyChooser.Source> asked = new HashSet<>();

        for (int copy = 0; copy < 3; copy++) {
            CopyChooser.Source next = Objects.requireNonNull(chooser.chooseForReplay(ledger, 0, asked, 0));
            assertThat(next.peer.port() == 0).isEqualTo(copy == 2);
            asked.add(next);
        }
    }

    @Test
    void aNodeReadsItsOwnCopyOrElseTheOneInItsZone() {
        for (int self = 0; self < 9; self++) {
            for (int serial = 0; serial < 3; serial++) {
                assertThat(choose(new CopyChooser(self, () -> table), serial, List.of(0, 1, 2), 0)
                                .peer
                                .port())
                        .isEqualTo(self % 3);
                assertThat(choose(new CopyChooser(3, () -> table), serial, List.of(0, 3, 6), 0).isLocal)
                        .isTrue();
            }
        }
    }

    @Test
    void itLeavesItsZoneOnlyWhileThatCopyIsSilent() {
        CopyChooser chooser = new CopyChooser(4, () -> table);
        List<Integer> copies = List.of(0, 1, 2);

        choose(chooser, 0, copies, 0).fellSilent(0);

        assertThat(choose(chooser, 0, copies, 1).peer.port()).isNotEqualTo(1);
        assertThat(choose(chooser, 0, copies, Duration.ofSeconds(4).toNanos())
                        .peer
                        .port())
                .isEqualTo(1);
    }

    private static Source choose(CopyChooser chooser, int serial, List<Integer> copies, long now) {
        return Objects.requireNonNull(chooser.choose(Ledger.on(Ledger.id(1, 0, serial), copies), 0, Set.of(), now));
    }

    private static Table nineNodes() {
        Address here = new Address("here", 100);
        List<Change> changes =
                new ArrayList<>(List.of(new Change.Seed("zones", 1), new Change.Lead(new Leader(1, "", here, here))));
        for (int id = 0; id < 9; id++) {
            Address address = new Address("here", id);
            NodeInfo info = new NodeInfo(id, "machine-" + id, address, address, address).inZone("zone-" + id % 3);
            changes.add(new Change.PutMember(new Member(info, 0, new Incarnation(id, 1), true, false)));
        }
        return Table.UNSEEDED.apply(new Commit(1, 1, 1, 1, 0, "", "", changes));
    }
}
