package io.cleave.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.Child;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import io.cleave.lab.traffic.Heat;
import io.cleave.lab.workload.Action;
import io.cleave.server.admin.api.LoadView;
import io.cleave.server.admin.api.SplitView;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SplitSubjectTest {
    private static final Table SEEDED = after(Table.UNSEEDED, new Change.Seed("test", 2));
    private static final Partition HOT = SEEDED.partitions().get(0);

    /** Its first quarter has become partition 10, and the rest 11. */
    private static final Table DIVIDED = after(
            SEEDED,
            put(10, HashRange.evenShare(0, 8)),
            put(11, new HashRange(HashRange.evenShare(1, 8).first(), HOT.range().last())));

    private static Change put(long id, HashRange range) {
        return new Change.PutPartition(new Partition(id, range, HOT.owner(), HOT.epoch(), List.of()));
    }

    private static Table after(Table table, Change... changes) {
        return table.apply(new Commit(table.version() + 1, table.ringVersion() + 1, 0, 0, 0, "", "", List.of(changes)));
    }

    private static Table splitting(Table table, long parent, String key) {
        Child child = new Child(
                21, table.partition(parent).orElseThrow().range(), Incarnation.NONE, Incarnation.NONE, 1, 0, 0);
        Split.Terms terms = new Split.Terms(0, false, Split.Terms.NO_NEIGHBOUR, "", key);
        return after(
                table,
                new Change.PutSplit(new Split(
                        20,
                        parent,
                        Incarnation.NONE,
                        Phase.INTENT,
                        List.of(child),
                        terms,
                        0,
                        new Split.Timeline(0, 0, 0, 0, ""))));
    }

    private static SplitSubject hot0(Table table, long busiestHash) {
        Heat heat = new Heat() {
            @Override
            public Optional<Partition> busiest(Table now, HashRange within) {
                return Optional.of(busiestHash).filter(within::contains).map(now::partitionOf);
            }

            @Override
            public List<Integer> relaysOf(int owner) {
                return List.of();
            }
        };
        return SplitSubject.of(new Action.Split("hot0", 2, 800), List.of(HOT), table, heat, 1);
    }

    @Test
    void asksForTheBusiestPieceAtAPaceThatTakesAsLongAsTheWhole() {
        assertThat(hot0(SEEDED, HOT.range().last()).order("", false))
                .extracting("partition", "topicsPerSecond")
                .containsExactly("0", 800);
        assertThat(hot0(DIVIDED, HOT.range().last()).order("", false))
                .extracting("partition", "topicsPerSecond")
                .containsExactly("11", 600);
        assertThat(hot0(DIVIDED, Long.MIN_VALUE).order("", false))
                .extracting("partition", "topicsPerSecond")
                .containsExactly("10", 200);
    }

    @Test
    void slowsTheBusiestPartitionsPaceOnlyForWhatCleaveHasDivided() {
        for (String author : List.of(Policy.NAME, "operator")) {
            List<Child> children = DIVIDED.partitions().subList(0, 2).stream()
                    .map(child -> new Child(child.id(), child.range(), Incarnation.NONE, Incarnation.NONE, 1, 1, 0))
                    .toList();
            Split.Terms terms = new Split.Terms(0, false, Split.Terms.NO_NEIGHBOUR, author, "");
            Split.Timeline never = new Split.Timeline(0, 0, 0, 0, "");
            Table table = after(
                    DIVIDED,
                    Stream.of(Phase.INTENT, Phase.CUTOVER, Phase.DONE)
                            .map(phase -> new Change.PutSplit(
                                    new Split(9, HOT.id(), Incarnation.NONE, phase, children, terms, 0, never)))
                            .toArray(Change[]::new));

            assertThat(SplitSubject.of(new Action.Split("busiest", 2, 800), List.of(), table, Heat.NONE, 1)
                            .pace())
                    .isEqualTo(author.equals(Policy.NAME) ? 200 : 800);
        }
    }

    @Test
    void slowsAPiecesPaceFurtherIfItsCutMovesFewTopics() {
        List<SplitView.ChildView> children = List.of(
                new SplitView.ChildView(1, "", "", false, 0, 900, 0, 0, LoadView.NONE),
                new SplitView.ChildView(2, "", "", true, 1, 100, 0, 0, LoadView.NONE));

        assertThat(hot0(DIVIDED, Long.MIN_VALUE).paceFor(children)).isEqualTo(40);
    }

    @Test
    void waitsForCleavesOwnChangesButIsRefusedASecondSplitOfTheSame() {
        Table unasked = splitting(SEEDED, HOT.id(), "");
        Table asked = splitting(SEEDED, HOT.id(), "lab-1-event-0");

        assertThat(hot0(unasked, HOT.range().last()).mustWait(unasked)).isTrue();
        assertThat(hot0(asked, HOT.range().last()).mustWait(asked)).isFalse();
        assertThat(hot0(asked, HOT.range().last()).wasOvertaken(asked)).isFalse();
    }

    @Test
    void waitsWhileItsPieceIsChangingAndNotForOthers() {
        Table table = splitting(DIVIDED, 11, "lab-1-event-0");

        assertThat(hot0(table, HOT.range().last()).mustWait(table)).isTrue();
        assertThat(hot0(table, Long.MIN_VALUE).mustWait(table)).isFalse();
    }

    @Test
    void asksAgainIfItsPartitionWentWhileItWasAsking() {
        assertThat(hot0(SEEDED, HOT.range().last()).wasOvertaken(DIVIDED)).isTrue();
        assertThat(hot0(SEEDED, HOT.range().last()).wasOvertaken(SEEDED)).isFalse();
    }
}
