package io.cleave.server.kafka.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.format.TableMapper;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.rollback.EpochChange;
import io.cleave.core.rollback.TableMark;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What node 0 takes to have come back to it, of three partitions. */
class ReturnsTest {
    private static final Address ADDRESS = new Address("here", 1);

    private Table table = Table.UNSEEDED;
    private Returns returns = new Returns(0);

    @BeforeEach
    void start() {
        commit(new Change.Seed("test", 3), new Change.Lead(new Leader(1, "", ADDRESS, ADDRESS)));
        commit(member(0), member(1));
    }

    @Test
    void onlyWhatItHasHadBeforeComesBack() {
        for (int partition = 0; partition < 3; partition++) {
            assertThat(give(partition, 0)).isEmpty();
            assertThat(give(partition, 1)).isEmpty();
            assertThat(give(partition, 0)).containsExactly(HashRange.evenShare(partition, 3));
        }
    }

    @Test
    void afterARestartItsFirstPartitionStandsForAll() {
        restart();

        assertThat(give(0, 0)).containsExactly(HashRange.ALL);
        assertThat(give(1, 0)).isEmpty();
    }

    @Test
    void aLaterOneComesBackTooIfItHadThatBeforeTheRestart() {
        give(1, 0);
        give(1, 1);
        restart();
        give(0, 0);

        assertThat(give(1, 0)).containsExactly(HashRange.evenShare(1, 3));
        assertThat(give(2, 0)).isEmpty();
    }

    @Test
    void soDoesOneThatLeftItsLastIncarnationInATableThatItSkipped() {
        give(0, 0);
        give(1, 0);
        returns = new Returns(0);
        assertThat(returns.in(table)).containsExactly(HashRange.ALL);

        apply(put(0, new Incarnation(0, 9)));
        apply(put(1, new Incarnation(1, 2)));

        assertThat(commit(put(1, new Incarnation(0, 9)))).containsExactly(HashRange.evenShare(1, 3));
    }

    /** The backup is from before node 0 had partition 1. */
    @Test
    void afterARestoreAnyRangeMayBeOneThatItHadInTheLostHistory() {
        table = new Table(EpochChange.after(table.snapshot(), TableMark.NONE, 10));
        restart();
        give(0, 0);

        assertThat(give(1, 0)).containsExactly(HashRange.evenShare(1, 3));
    }

    @Test
    void soItMayAfterAnUpgradeFromABuildThatKeptNoFormerRanges() {
        give(1, 0);
        give(1, 1);
        var old = TableMapper.toProto(table.snapshot()).toBuilder()
                .clearFormerRanges()
                .clearFormerRangesComplete();
        table = new Table(TableMapper.fromProto(old.build()));
        restart();
        give(0, 0);

        assertThat(give(1, 0)).containsExactly(HashRange.evenShare(1, 3));
    }

    @Test
    void aRangeIsLeavingFromItsCutoverUntilItIsSettled() {
        give(0, 0);
        Partition passed = table.partitions().get(0).passedTo(new Incarnation(1, 2), table.version() + 1);
        apply(new Change.PutPartition(passed));
        assertThat(returns.leavingIn(table)).containsExactly(passed.range());
        assertThat(new Returns(1).leavingIn(table)).isEmpty();

        apply(new Change.PutPartition(passed.settled()));
        assertThat(returns.leavingIn(table)).isEmpty();
    }

    private void restart() {
        returns = new Returns(0);
        assertThat(returns.in(table)).isEmpty();
    }

    private List<HashRange> give(int index, int node) {
        return commit(put(index, new Incarnation(node, 2)));
    }

    private Change put(int index, Incarnation owner) {
        Partition partition = table.partitions().get(index);
        return new Change.PutPartition(
                new Partition(partition.id(), partition.range(), owner, table.version() + 1, List.of()));
    }

    private List<HashRange> commit(Change... changes) {
        apply(changes);
        return returns.in(table);
    }

    private void apply(Change... changes) {
        long version = table.version() + 1;
        table = table.apply(new Commit(version, version, 1, version, 0, "", "", List.of(changes)));
    }

    private static Change member(int id) {
        return new Change.PutMember(
                new Member(new NodeInfo(id, "", ADDRESS, ADDRESS, ADDRESS), 0, new Incarnation(id, 2), true, false));
    }
}
