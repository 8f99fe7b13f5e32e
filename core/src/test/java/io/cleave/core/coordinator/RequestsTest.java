package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.Cut;
import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorAnswer.Reason;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Child;
import io.cleave.core.table.Family;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Split;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RequestsTest {
    private final ScriptedCluster stage = new ScriptedCluster();

    @Test
    void aRetentionThatKeepsLessMustBeConfirmed() {
        long day = Duration.ofDays(1).toMillis();
        for (OperatorRequest.SetRetention less : List.of(
                new OperatorRequest.SetRetention(day, null, false, "ada"),
                new OperatorRequest.SetRetention(30 * day, 1L << 40, false, "ada"))) {
            assertThat(stage.refused(less, OperatorAnswer.Reason.CONFLICT)).contains("must be confirmed");
        }
        stage.refused(new OperatorRequest.SetRetention(0L, null, true, "ada"), OperatorAnswer.Reason.INVALID);
        stage.refused(new OperatorRequest.SetRetention(null, 800L, true, "ada"), OperatorAnswer.Reason.INVALID);
        assertThat(stage.table.retention()).isEqualTo(Retention.DEFAULT);

        stage.ask(new OperatorRequest.SetRetention(null, 1L << 40, true, "ada"));
        stage.ask(new OperatorRequest.SetRetention(30 * day, null, false, "ada"));
        assertThat(stage.table.retention()).isEqualTo(new Retention(30 * day, 1L << 40));
    }

    @Test
    void familiesAreDeclaredOnceAndNeverOverlap() {
        if (stage.table.formatLevel() < FormatLevel.SECOND) {
            stage.ask(new OperatorRequest.RaiseFormatLevel(FormatLevel.SECOND, "ada"));
        }
        stage.ask(family("shipment."));
        stage.ask(family("device."));
        long version = stage.table.version();
        stage.ask(family("device."));
        assertThat(stage.table.version()).isEqualTo(version);

        assertThat(stage.refused(family("ship"), OperatorAnswer.Reason.CONFLICT))
                .contains("'shipment.'");
        stage.refused(family("shipment.eu."), OperatorAnswer.Reason.CONFLICT);
        stage.refused(family(""), OperatorAnswer.Reason.INVALID);
        assertThat(stage.table.unlistedPrefixes()).containsExactly("device.", "shipment.");

        stage.ask(new OperatorRequest.RemoveFamily("device.", "ada"));
        assertThat(stage.table.unlistedPrefixes()).containsExactly("shipment.");
    }

    private static OperatorRequest family(String prefix) {
        return new OperatorRequest.AddFamily(new Family(prefix, true), "ada");
    }

    @Test
    void aDryRunPlansWhatTheRealOneDoesAndCommitsNothing() {
        long version = stage.table.version();
        Split planned = stage.granted(
                new OperatorRequest.Divide(0, new Cut.ByTopics(3), List.of(4, 2), ScriptedCluster.PLAIN, true));
        assertThat(stage.table.version()).isEqualTo(version);
        assertThat(planned.moving()).map(child -> child.destination().node()).containsExactly(4, 2);
        Split started = stage.granted(
                new OperatorRequest.Divide(0, new Cut.ByTopics(3), List.of(4, 2), ScriptedCluster.PLAIN, false));
        assertThat(started.children()).isEqualTo(planned.children());
    }

    @Test
    void aRepeatedKeyStartsNoSecondSplitEvenUnderASuccessor() {
        OperatorRequest request =
                ScriptedCluster.divide(OperatorRequest.BUSIEST, 2, new Split.Terms(0, false, -1, "ada", "night-7"));
        Split first = stage.await(stage.granted(request), Phase.DONE);
        stage.replaceCoordinator();
        assertThat(stage.granted(request)).isEqualTo(first);
    }

    @Test
    void wrongRequestsAreRefusedAndChangeNothing() {
        Split done = stage.await(stage.split(2), Phase.DONE);
        stage.copied = 0;
        Split open = stage.split(0);
        assertThat(stage.refused(ScriptedCluster.divide(999, 2, ScriptedCluster.PLAIN), Reason.UNKNOWN))
                .contains("no partition 999");
        assertThat(stage.refused(ScriptedCluster.divide(2, 2, ScriptedCluster.PLAIN), Reason.UNKNOWN))
                .contains("split " + done.id());
        assertThat(stage.refused(ScriptedCluster.divide(0, 2, ScriptedCluster.PLAIN), Reason.CONFLICT))
                .contains("split " + open.id());
        stage.refused(ScriptedCluster.divide(1, 1, ScriptedCluster.PLAIN), Reason.INVALID);
        stage.refused(new OperatorRequest.Move(1, List.of(1), ScriptedCluster.PLAIN, false), Reason.INVALID);
        stage.refused(new OperatorRequest.Move(1, List.of(77), ScriptedCluster.PLAIN, false), Reason.UNKNOWN);
        stage.refused(new OperatorRequest.Move(1, List.of(2, 3), ScriptedCluster.PLAIN, false), Reason.INVALID);
        assertThat(stage.refused(merge(4, 6), Reason.INVALID)).contains("aren't neighbours");
        stage.refused(merge(23, 0), Reason.INVALID);
        stage.refused(merge(1, 0), Reason.CONFLICT);
        stage.refused(new OperatorRequest.Abort(999, "ada"), Reason.UNKNOWN);
        stage.refused(new OperatorRequest.SetPace(done.id(), 5, "ada"), Reason.CONFLICT);
        stage.refused(new OperatorRequest.SetPace(open.id(), -5, "ada"), Reason.INVALID);
    }

    @Test
    void aRequestWaitsOutAFailoverButNotForEver() {
        stage.nodes.get(0).silent = true;
        assertThat(stage.split(0).source().node()).isNotZero();
        stage.bookiesAnswer = false;
        stage.nodes.get(3).silent = true;
        stage.refused(ScriptedCluster.divide(3, 2, ScriptedCluster.PLAIN), Reason.UNAVAILABLE);
    }

    @Test
    void aChangeOfPaceReachesTheDestination() {
        stage.copied = 0;
        Split split = stage.granted(new OperatorRequest.SetPace(stage.split(0).id(), 250, "ada"));
        assertThat(stage.now(split).terms().topicsPerSecond()).isEqualTo(250);
        assertThat(stage.node(split.moving().get(0).destination()).toldVersion).isEqualTo(stage.table.version());
    }

    @Test
    void aMergeUndoesASplit() {
        HashRange range = stage.partition(0).range();
        List<Child> halves = stage.await(stage.split(0), Phase.DONE).children();
        stage.await(stage.granted(merge(halves.get(0).partition(), halves.get(1).partition())), Phase.DONE);
        assertThat(stage.table.partitionOf(range.first()).range()).isEqualTo(range);
    }

    @Test
    void aPartitionIsKnownToBeBusyBeforeItsNewOwnerHasMeasuredIt() {
        stage.heat.putAll(Map.of(0L, 5000.0, 7L, 3000.0));
        stage.run(200);
        List<Child> halves = stage.await(stage.split(0), Phase.DONE).children();
        halves.forEach(half -> stage.heat.put(half.partition(), 2500.0));
        stage.run(300);
        stage.await(stage.granted(merge(halves.get(0).partition(), halves.get(1).partition())), Phase.DONE);
        assertThat(stage.split(OperatorRequest.BUSIEST).parent())
                .isEqualTo(stage.table.partitions().get(0).id());
    }

    @Test
    void neighboursOnOneNodeMergeWithoutACopy() {
        long moved = stage.await(
                        stage.granted(new OperatorRequest.Move(1, List.of(0), ScriptedCluster.PLAIN, false)),
                        Phase.DONE)
                .children()
                .get(0)
                .partition();
        long epoch = stage.partition(moved).epoch();
        stage.copied = 0;
        stage.await(stage.granted(merge(0, moved)), Phase.DONE);
        assertThat(stage.table.partitions()).hasSize(23);
        assertThat(stage.table.partitions().get(0).epoch()).isEqualTo(epoch);
    }

    @Test
    void aMergeThatNamesANodeIsRefusedOnceItsNeighbourHasAnHeir() {
        Split.Terms terms = new Split.Terms(0, false, 1, "ada", "");
        stage.nodes.get(1).silent = true;
        stage.run(2000);
        int heir = stage.partition(1).owner().node();

        assertThat(stage.refused(new OperatorRequest.Move(0, List.of(1), terms, false), Reason.CONFLICT))
                .contains("is now on node " + heir);
        stage.await(stage.granted(new OperatorRequest.Move(0, List.of(heir), terms, false)), Phase.DONE);
    }

    @Test
    void aMergeFollowsItsNeighbourToAnHeir() {
        stage.copied = 0.5;
        Split merge = stage.granted(merge(0, 1));
        stage.nodes.get(1).silent = true;
        stage.run(2000);
        stage.copied = 1;
        stage.await(merge, Phase.DONE);
        assertThat(stage.table.partitions()).hasSize(23);
    }

    @Test
    void aDrainedNodeStaysEmptyAcrossARestartUntilUndrained() {
        stage.ask(new OperatorRequest.Drain(0, true, "ada"));
        stage.run(3000);
        assertThat(stage.ownedBy(0)).isEmpty();
        assertThat(stage.refused(new OperatorRequest.Drain(3, true, "ada"), Reason.CONFLICT))
                .contains("2 machines");
        stage.nodes.get(0).run++;
        stage.run(10_000);
        assertThat(stage.ownedBy(0)).isEmpty();
        stage.ask(new OperatorRequest.Drain(0, false, "ada"));
        stage.run(5000);
        assertThat(stage.ownedBy(0)).hasSize(4);
    }

    @Test
    void rebalancingGivesWayToAnOperator() {
        stage.copied = 0;
        stage.nodes.add(new ScriptedCluster.Actor(6));
        stage.runUntil(() -> !stage.table.openSplits().isEmpty());
        Split move = stage.table.openSplits().get(0);
        Split split = stage.split(move.parent());
        stage.run(5000);
        assertThat(stage.now(move).phase()).isEqualTo(Phase.ABORTED);
        assertThat(stage.table.openSplits()).map(Split::id).containsExactly(split.id());
    }

    private static OperatorRequest merge(long partition, long neighbour) {
        return new OperatorRequest.Move(partition, List.of(), new Split.Terms(0, false, neighbour, "ada", ""), false);
    }
}
