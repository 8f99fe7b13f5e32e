package io.cleave.lab.check;

import static io.cleave.lab.check.Script.*;
import static io.cleave.lab.check.Violation.*;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Tenure;
import io.cleave.lab.history.Entry;
import io.cleave.lab.history.RunRecord;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A bad history for each way in which the table, or a node's obedience to it, can be wrong. */
class TableChecksTest {
    private final Path folder;
    private final Script run;

    TableChecksTest(@TempDir Path folder) {
        this.folder = folder;
        run = new Script(folder.resolve("first"));
    }

    @Test
    void letsTheSourceAcknowledgeAfterCutoverUntilItSeals() {
        run.intent(10).cutover(100).done(200).append(0, 1, 110, 160).append(1, 2, 140, 150);
        assertThat(run.readBack(0, 1).violations()).isEmpty();
    }

    @Test
    void findsTheSourceAcknowledgingAfterTheChildSettled() {
        run.intent(10).cutover(100).done(200).append(0, 1, 203, 205);
        assertThat(run.readBack(0).violations()).containsExactly(WRONG_OWNER);
    }

    @Test
    void findsTheDestinationAcknowledgingBeforeCutover() {
        run.intent(10).cutover(100).done(200).append(0, 2, 90, 95);
        assertThat(run.readBack(0).violations()).containsExactly(WRONG_OWNER);
    }

    @Test
    void findsAStrangerAcknowledging() {
        assertThat(run.append(0, 3, 10, 12).readBack(0).violations()).containsExactly(WRONG_OWNER);
    }

    @Test
    void findsBothOwnersAcknowledging() {
        run.intent(10).cutover(100).done(200).append(0, 2, 110, 115).append(1, 1, 120, 125);
        assertThat(run.readBack(0, 1).violations()).containsExactly(TWO_OWNERS);
    }

    @Test
    void comparesOwnersAcrossLoadMachinesWithinTheirSkew() {
        Script other = new Script(folder.resolve("second"));
        List<Findings> parts = List.of(
                run.intent(10)
                        .cutover(100)
                        .done(200)
                        .append(0, 2, 110, 115)
                        .readBack(0)
                        .findings(),
                other.intent(10)
                        .cutover(100)
                        .done(200)
                        .append(0, 1, 150, 155)
                        .readBack(0)
                        .findings());
        assertThat(Checker.verdict(run.run(), parts, Duration.ofMillis(50))).isEmpty();
        assertThat(Checker.verdict(run.run(), parts, Duration.ofMillis(20)))
                .extracting(Violations.OfKind::kind)
                .containsExactly(TWO_OWNERS);
    }

    @Test
    void letsAnEvictedOwnerAcknowledgeUntilItHasAnHeir() {
        assertThat(failOver().append(0, 1, 150, 900).readBack(0).violations()).isEmpty();
    }

    @Test
    void findsAnEvictedOwnerAcknowledgingAfterItHasAnHeir() {
        assertThat(failOver().append(0, 1, 210, 215).readBack(0).violations()).containsExactly(WRONG_OWNER);
    }

    @Test
    void followsPartitionsThatPassAllAtOnce() {
        run.commit(100, member(ONE, false)).ringVersion++;
        run.commit(200, new Change.PassAll(ONE, THREE)).commit(300, new Change.SettleAll(THREE));
        run.append(0, 3, 210, 215).append(1, 3, 310, 315);
        assertThat(run.readBack(0, 1).violations()).isEmpty();
    }

    @Test
    void findsAnOwnerAcknowledgingAfterAllItsPartitionsHavePassed() {
        run.commit(100, member(ONE, false)).ringVersion++;
        run.commit(200, new Change.PassAll(ONE, THREE)).append(0, 1, 210, 215);
        assertThat(run.readBack(0).violations()).containsExactly(WRONG_OWNER);
    }

    private Script failOver() {
        run.commit(100, member(ONE, false)).ringVersion++;
        return run.commit(200, put(HashRange.ALL, THREE, 2, new Tenure(ONE, 1)));
    }

    @Test
    void findsTheTablesRingVersionGoingBack() {
        run.ringVersion--;
        assertThat(run.commit(10).violations()).containsExactly(VERSION_WENT_BACK);
    }

    @Test
    void findsAClientsRingGoingBack() {
        run.add(new Entry.RingTaken(4, 2, at(1))).add(new Entry.RingTaken(4, 1, at(2)));
        assertThat(run.violations()).containsExactly(VERSION_WENT_BACK);
    }

    @Test
    void findsANodesRingGoingBack() {
        run.nodeRings.addAll(List.of(new RunRecord.NodeRing(at(1), 1, 0, 2), new RunRecord.NodeRing(at(2), 1, 0, 1)));
        assertThat(run.violations()).containsExactly(VERSION_WENT_BACK);
    }

    @Test
    void findsTheFenceGoingBack() {
        run.fence--;
        assertThat(run.commit(10).violations()).containsExactly(FENCE_WENT_BACK);
    }

    @Test
    void findsTwoLeadersWithOneFence() {
        assertThat(run.commit(10, new Change.Lead(new Leader(1, "b", NOWHERE, NOWHERE)))
                        .violations())
                .containsExactly(FENCE_WENT_BACK);
    }

    @Test
    void findsAGap() {
        assertThat(run.commit(10, put(LOWER, ONE, 1)).violations()).containsExactly(RING_GAP_OR_OVERLAP);
    }

    @Test
    void findsAnOverlap() {
        run.commit(10, put(LOWER, ONE, 1), put(new HashRange(-1, Long.MAX_VALUE), ONE, 1));
        assertThat(run.violations()).containsExactly(RING_GAP_OR_OVERLAP);
    }

    @Test
    void findsASecondSeeding() {
        assertThat(run.commit(10, new Change.Seed("second", 1)).violations()).containsExactly(SEEDED_TWICE);
    }

    @Test
    void findsCommitsThatTheStoreForgot() {
        run.commitsAtEnd.add(run.commits.get(0).commit());
        assertThat(run.violations()).containsExactly(VERSION_WENT_BACK);
    }

    @Test
    void findsACommitThatWasReplaced() {
        run.commitsAtEnd.addAll(
                List.of(run.commits.get(0).commit(), new Commit(2, 1, 1, 99, 0, "b", "another", List.of())));
        assertThat(run.violations()).containsExactly(TABLE_REWRITTEN);
    }

    @Test
    void findsASplitThatStoodStillTooLong() {
        assertThat(run.intent(10).cutover(50_000).done(50_010).violations()).containsExactly(SPLIT_OVERDUE);
    }

    @Test
    void findsASplitThatNeverEnded() {
        assertThat(run.intent(10).cutover(20).violations()).containsExactly(SPLIT_OVERDUE);
    }

    @Test
    void letsASlowSplitTakeItsTime() {
        run.intent(10).commit(40_000, split(Phase.INTENT, 5)).cutover(80_000).done(80_010);
        assertThat(run.violations()).isEmpty();
    }

    @Test
    void doesNotCountAnOutageAgainstASplit() {
        run.events.add(new RunRecord.Happening("pause", "the store", true, at(1000), at(30_000)));
        assertThat(run.intent(10).cutover(50_000).done(50_010).violations()).isEmpty();
    }
}
