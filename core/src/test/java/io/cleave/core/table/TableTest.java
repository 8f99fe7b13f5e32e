package io.cleave.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.format.Formats;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.RingUpdate;
import io.cleave.core.ring.Route;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TableTest {
    private static final int SHARES = 8;
    private static final Incarnation SOURCE = new Incarnation(7, 2);
    private static final Table SEEDED =
            Table.UNSEEDED.apply(commitAfter(Table.UNSEEDED, List.of(new Change.Seed("test", SHARES))));

    @Test
    void aClientIsSentOnlyTheRoutesThatChangedSinceItsRing() {
        Partition moved = SEEDED.partitions().get(3).passedTo(new Incarnation(7, 1), 2);
        Table table = SEEDED.apply(commitAfter(SEEDED, List.of(new Change.PutPartition(moved))));

        assertThat(table.ringSince(1).routes()).containsExactly(new Route(moved.range(), 7, 2));
        assertThat(table.ringSince(0).routes()).hasSize(SHARES);
    }

    @Test
    void aClientCanTellAnEmptyNodeFromAnEvictedOne() {
        Table joined = after(SEEDED, new Change.PutMember(member(SOURCE, true)));
        Table evicted = after(joined, new Change.PutMember(member(SOURCE, false)));

        RingUpdate sent = Formats.RING_UPDATE.decode(Formats.RING_UPDATE.encode(joined.ringSince(0)));
        assertThat(Ring.UNKNOWN.apply(sent).isLive(SOURCE.node())).isTrue();
        assertThat(Ring.UNKNOWN.apply(evicted.ringSince(0)).isLive(SOURCE.node()))
                .isFalse();
    }

    @Test
    void aClientThatOnlyAsksIsNotSentAheadOfALiveSource() {
        Table joined = after(SEEDED, new Change.PutMember(member(SOURCE, true)));
        Partition given = joined.partitions().get(3).passedTo(SOURCE, joined.ringVersion() + 1);
        Table serving = after(joined, new Change.PutPartition(given));
        long known = serving.ringVersion();
        Partition moving = given.passedTo(new Incarnation(8, 1), known + 1);
        Table cutOver = after(serving, new Change.PutPartition(moving));

        assertThat(serving.hasNewsSince(known)).isFalse();
        assertThat(cutOver.hasNewsSince(known)).isFalse();
        assertThat(serving.hasNewsSince(known + 1)).as("the client is ahead").isFalse();
        assertThat(joined.hasNewsSince(SEEDED.ringVersion()))
                .as("no route changed")
                .isTrue();
        assertThat(cutOver.hasNewsSince(known - 1))
                .as("its route isn't the source's")
                .isTrue();
        assertThat(List.of(
                        new Change.PutPartition(moving.settled()),
                        new Change.PutMember(member(SOURCE, false)),
                        new Change.PutPartition(moving.passedTo(new Incarnation(9, 1), known + 2)),
                        new Change.PutPartition(joined.partitions().get(4).passedTo(SOURCE, known + 2))))
                .allMatch(change -> after(cutOver, change).hasNewsSince(known));
    }

    /** A commit is checked only around what it puts. That must come to the same as looking at the whole ring. */
    @Test
    void aCommitIsRefusedJustWhenItLeavesAGap() {
        Random random = new Random(1);
        Table table = SEEDED;
        for (int trial = 0; trial < 20_000; trial++) {
            List<Partition> expected = new ArrayList<>(table.partitions());
            List<Change> puts = new ArrayList<>();
            for (int left = random.nextInt(4); left >= 0; left--) {
                Partition put = new Partition(trial, anyRange(random), Incarnation.NONE, 1, List.of());
                puts.add(new Change.PutPartition(put));
                expected.removeIf(partition -> partition.range().overlaps(put.range()));
                expected.add(put);
            }
            expected.sort(
                    Comparator.comparingLong(partition -> partition.range().first()));

            Table before = table;
            Commit commit = commitAfter(before, puts);
            if (expected.stream().mapToInt(TableTest::sharesIn).sum() == SHARES) {
                table = before.apply(commit);
                assertThat(table.partitions()).isEqualTo(expected);
            } else {
                assertThatThrownBy(() -> before.apply(commit)).isInstanceOf(IllegalStateException.class);
            }
        }
    }

    /** Otherwise a request that is repeated with its key would start a second split. */
    @Test
    void theSplitsThatEndedLastAreRememberedWhateverTheClocksSaid() {
        Table table = with(SEEDED, split(100, Phase.INTENT, 0));
        for (int id = 101; id < 200; id++) {
            table = with(with(table, split(id, Phase.INTENT, 0)), split(id, Phase.ABORTED, 1000 - id));
            assertThat(table.split(id)).isPresent();
        }
        table = with(table, split(100, Phase.ABORTED, 1));
        table = with(with(table, split(200, Phase.INTENT, 0)), split(200, Phase.ABORTED, 2));

        assertThat(table.splits()).hasSize(64).extracting(Split::id).endsWith(199L, 100L, 200L);
    }

    private static Table with(Table table, Split split) {
        return table.apply(commitAfter(table, List.of(new Change.PutSplit(split))));
    }

    private static Split split(long id, Phase phase, long endedAtMs) {
        Split.Terms terms = new Split.Terms(0, false, Split.Terms.NO_NEIGHBOUR, "operator", "key " + id);
        return new Split(
                id, 0, Incarnation.NONE, phase, List.of(), terms, 0, new Split.Timeline(0, 0, endedAtMs, 0, ""));
    }

    private static Table after(Table table, Change change) {
        return table.apply(commitAfter(table, List.of(change)));
    }

    private static Member member(Incarnation incarnation, boolean live) {
        Address address = new Address("test", 1);
        return new Member(new NodeInfo(incarnation.node(), "", address, address, address), 0, incarnation, live, false);
    }

    private static HashRange anyRange(Random random) {
        int first = random.nextInt(SHARES);
        int last = Math.min(SHARES - 1, first + random.nextInt(3));
        return new HashRange(
                HashRange.evenShare(first, SHARES).first(),
                HashRange.evenShare(last, SHARES).last());
    }

    private static int sharesIn(Partition partition) {
        HashRange range = partition.range();
        return 1 + HashRange.evenShareOf(range.last(), SHARES) - HashRange.evenShareOf(range.first(), SHARES);
    }

    private static Commit commitAfter(Table table, List<Change> changes) {
        return new Commit(table.version() + 1, table.ringVersion() + 1, 0, 0, 0, "", "", changes);
    }
}
