package io.cleave.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.format.Formats;
import io.cleave.core.format.TableMapper;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.rollback.EpochChange;
import io.cleave.core.rollback.TableMark;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 0 begins with the whole ring. */
class FormerRangesTest {
    private static final HashRange LOW = HashRange.evenShare(0, 2);
    private static final HashRange HIGH = HashRange.evenShare(1, 2);

    private Table table = Table.UNSEEDED;

    @BeforeEach
    void start() {
        commit(new Change.Seed("test", 1));
        commit(put(HashRange.ALL, 0));
    }

    @Test
    void neitherTheFirstOwnerNorItsOwnNextIncarnationTakesAnythingAway() {
        commit(put(HashRange.ALL, 0));

        assertThat(table.formerRanges()).isEqualTo(FormerRanges.NONE);
    }

    @Test
    void aSplitTakesOnlyTheChildThatMoves() {
        commit(put(LOW, 0), put(HIGH, 1));

        assertThat(table.formerRanges().of(0)).containsExactly(HIGH);
        assertThat(table.formerRanges().of(1)).isEmpty();
    }

    @Test
    void everyEarlierOwnerIsRememberedThroughAMergeASnapshotAndANewEpoch() {
        commit(put(LOW, 1), put(HIGH, 2));
        commit(put(HashRange.ALL, 3));
        Snapshot stored = Formats.SNAPSHOT.decode(Formats.SNAPSHOT.encode(table.snapshot()));
        FormerRanges former = EpochChange.after(stored, TableMark.NONE, 10).formerRanges();

        assertThat(former.of(0)).containsExactly(HashRange.ALL);
        assertThat(former.of(1)).containsExactly(LOW);
        assertThat(former.of(2)).containsExactly(HIGH);
    }

    @Test
    void aSnapshotOfAnEarlierBuildHasNone() {
        commit(put(HashRange.ALL, 1));
        var old = TableMapper.toProto(table.snapshot()).toBuilder()
                .clearFormerRanges()
                .clearFormerRangesComplete();

        assertThat(TableMapper.fromProto(old.build()).formerRanges()).isEqualTo(FormerRanges.NONE.incomplete());
    }

    @Test
    void aListThatIsIncompleteStaysSo() {
        assertThat(stored().formerRanges().possiblyOf(5)).isEmpty();

        table = new Table(EpochChange.after(table.snapshot(), TableMark.NONE, 10));
        commit(put(HashRange.ALL, 1));

        assertThat(stored().formerRanges().possiblyOf(5)).containsExactly(HashRange.ALL);
    }

    @Test
    void tooManyAreJoinedAcrossTheNarrowestGaps() {
        List<HashRange> many = LongStream.range(0, 2 * FormerRanges.RANGES_KEPT)
                .mapToObj(i -> new HashRange(10 * i * i, 10 * i * i + 1))
                .toList();
        HashRange farAway = new HashRange(Long.MIN_VALUE, Long.MIN_VALUE);
        List<HashRange> kept = FormerRanges.NONE
                .with(Map.of(0, List.of(farAway)))
                .with(Map.of(0, many))
                .of(0);

        assertThat(kept).hasSize(FormerRanges.RANGES_KEPT).contains(farAway, many.get(many.size() - 1));
        assertThat(many).allMatch(new HashRanges(kept)::covers);
    }

    private Snapshot stored() {
        return Formats.SNAPSHOT.decode(Formats.SNAPSHOT.encode(table.snapshot()));
    }

    private Change put(HashRange range, int node) {
        long next = table.version() + 1;
        return new Change.PutPartition(
                new Partition(10 * next + node, range, new Incarnation(node, next), next, List.of()));
    }

    private void commit(Change... changes) {
        long version = table.version() + 1;
        table = table.apply(new Commit(version, version, 1, version, 0, "", "", List.of(changes)));
    }
}
