package io.cleave.core.rollback;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.state.SplitEdits;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Child;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Snapshot;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EpochChangeTest {
    private static final Table TABLE = Tables.withNodes(Tables.SEEDED, 3);
    private static final Snapshot OLD = TABLE.snapshot();

    @Test
    void theVersionsPassTheLostOnesByTheMargin() {
        Snapshot first = EpochChange.after(OLD, new TableMark(0, OLD.version() + 40, 1), 100);

        assertThat(first.tableEpoch()).isEqualTo(1);
        assertThat(first.version()).isEqualTo(OLD.version() + 140);
        assertThat(first.ringVersion()).isEqualTo(OLD.ringVersion() + 140);
        assertThat(first.pastOrders().forgottenUpTo()).isEqualTo(OLD.version() + 140);
        assertThat(first.nextId()).isGreaterThan(OLD.nextId() + 140 * 1000);
    }

    @Test
    void theMarginIsSkippedEvenIfNothingIsKnownToBeLost() {
        assertThat(EpochChange.after(OLD, TableMark.NONE, 100).version()).isEqualTo(OLD.version() + 100);
    }

    @Test
    void theClusterItsNodesAndItsRingStayAsTheyWere() {
        Snapshot first = EpochChange.after(OLD, TableMark.NONE, 100);

        assertThat(first.pastOrders().forgottenUpTo()).isEqualTo(OLD.version() + 100);
        assertThat(first.formerRanges().isComplete()).isFalse();
        assertThat(first)
                .usingRecursiveComparison()
                .ignoringFields(
                        "tableEpoch",
                        "version",
                        "ringVersion",
                        "nextId",
                        "pastOrders.forgottenUpTo",
                        "formerRanges.isComplete")
                .isEqualTo(OLD);
    }

    @Test
    void goingBackToTheSameTableAgainPassesTheLostEpochToo() {
        Snapshot lost = EpochChange.after(OLD, TableMark.NONE, 100);

        Snapshot again = EpochChange.after(OLD, TableMark.of(new Table(lost)), 100);

        assertThat(again.tableEpoch()).isEqualTo(2);
        assertThat(again.version()).isGreaterThan(lost.version());
        assertThat(again.ringVersion()).isGreaterThan(lost.ringVersion());
        assertThat(again.nextId()).isGreaterThan(lost.nextId() + 100 * 1000);
    }

    @Test
    void aSplitThatIsStillCopyingIsAborted() {
        Partition parent = TABLE.partitions().get(0);
        Incarnation destination = TABLE.members().get(1).incarnation();
        Child child = new Child(TABLE.nextId() + 1, parent.range(), destination, destination, 10, 5, 0);
        Split.Terms terms = new Split.Terms(0, false, Split.Terms.NO_NEIGHBOUR, "operator", "");
        Split copying = SplitEdits.intent(TABLE.nextId(), parent, List.of(child), terms, 1);

        Snapshot first = EpochChange.after(
                Tables.after(TABLE, new Change.PutSplit(copying)).snapshot(), TableMark.NONE, 100);

        assertThat(first.splits()).extracting(Split::phase).containsExactly(Phase.ABORTED);
    }

    @Test
    void aForkKeepsItsDisksAndForgetsEveryAddressOfTheOriginal() {
        Snapshot fork = EpochChange.forked(OLD, "staging", 100);

        assertThat(fork.clusterId()).isEqualTo("staging");
        assertThat(fork.tableEpoch()).isEqualTo(1);
        assertThat(fork.version()).isEqualTo(OLD.version() + 100);
        assertThat(fork.pastOrders().forgottenUpTo()).isEqualTo(fork.version());
        assertThat(fork.partitions()).isEqualTo(OLD.partitions());
        assertThat(addressesIn(fork)).extracting(Address::host).containsOnly("127.0.0.1");
        assertThat(addressesIn(fork).stream().map(Address::disk))
                .containsExactlyElementsOf(
                        addressesIn(OLD).stream().map(Address::disk).toList());
    }

    private static List<Address> addressesIn(Snapshot table) {
        return Stream.concat(
                        Stream.of(table.leader().peer(), table.leader().admin()),
                        table.members().stream()
                                .map(Member::info)
                                .flatMap(info -> Stream.of(info.kafka(), info.peer(), info.bookie())))
                .toList();
    }
}
