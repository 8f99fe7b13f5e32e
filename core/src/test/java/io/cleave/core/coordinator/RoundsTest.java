package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.log.DiskUsage;
import io.cleave.core.log.ExpiryWish;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Sweep;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.LogCut;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Rounds;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When the lease holder begins a round of expiry, and on whose word it releases one. */
class RoundsTest {
    private static final long AGE_MS = 40_000;
    private static final long GRAIN_MS = AGE_MS / 8;
    private static final long OLD_ENTRIES = 800;
    private static final long GIB = 1L << 30;

    private ScriptedCluster stage = gated(3);
    private long keptBytes = 1;
    private boolean forSize;
    private boolean lacksRoom;
    private String heldBy = "";

    @Test
    void aCutIsReleasedOnlyAGrainAfterTheWholeRingHasBeenSwept() {
        beginRound();
        heldBy = "topic 'orders' can't be read";
        report(2, rounds().number(), List.of());
        heldBy = "";
        sweep(0, 1);
        stage.run(10 * GRAIN_MS);
        assertThat(droppable()).isZero();
        assertThat(stage.overview().expiry().holdUps())
                .singleElement()
                .asString()
                .contains("node 2, topic 'orders'");

        sweep(2);
        stage.run(GRAIN_MS - 500);
        assertThat(droppable()).isZero();
        stage.run(1000);
        assertThat(droppable()).isEqualTo(OLD_ENTRIES);
        assertThat(stage.overview().expiry().holdUps()).isEmpty();
    }

    @Test
    void reportsOfAnotherRoundOrEpochProveNothing() {
        long earlier = rounds().number();
        sweep(0, 1, 2);
        stage.runUntil(() -> rounds().isOpen());

        report(0, earlier, List.of(HashRange.ALL));
        Sweep all = new Sweep(rounds().number(), List.of(HashRange.ALL), false, "", false, 0, 0);
        stage.receive(new Control.Swept(stage.member(0).incarnation(), 1, all, ExpiryWish.NONE));
        stage.run(3 * GRAIN_MS);

        assertThat(droppable()).isZero();
    }

    @Test
    void aChangeOfTheRetentionSuspendsTheReleaseUntilOwnersHaveSweptAgain() {
        beginRound();
        sweep(0, 1, 2);
        stage.runUntil(() -> !rounds().isOpen());

        stage.ask(new OperatorRequest.SetRetention(2 * AGE_MS, null, AGE_MS, false, "ada"));
        stage.run(3 * GRAIN_MS);
        assertThat(droppable()).isZero();
        assertThat(rounds().cut().of(logOf(0))).as("what may have gone already").isEqualTo(OLD_ENTRIES);

        sweep(0, 1, 2);
        stage.runUntil(() -> droppable() == OLD_ENTRIES);
    }

    @Test
    void onFullDisksARoundWithoutRoomIsShortenedAndReleasedAtOnce() {
        DiskUsage full = new DiskUsage(20 * GIB, GIB, 19 * GIB, DiskUsage.Level.FULL);
        stage.nodes.forEach(node -> node.storage = new Control.Storage(full, true, List.of()));
        stage.run(200);
        beginRound();
        assertThat(3 * rounds().allowanceBytes()).isBetween(1L, GIB / 2);

        lacksRoom = true;
        report(0, rounds().number(), List.of());
        stage.run(1000);
        assertThat(rounds().cut().of(logOf(0))).isEqualTo(OLD_ENTRIES / 8);

        lacksRoom = false;
        sweep(0, 1, 2);
        stage.run(400);
        assertThat(droppable()).isEqualTo(OLD_ENTRIES / 8);
    }

    @Test
    void theSizeLimitBeginsNoRoundsOnceKeptRecordsFillHalfOfIt() {
        stage.ask(new OperatorRequest.SetRetention(null, 6 * GIB, true, "ada"));
        forSize = true;
        keptBytes = GIB + 1;
        sweep(0, 1, 2);
        stage.run(3 * GRAIN_MS);
        assertThat(rounds().isOpen()).isFalse();
        assertThat(stage.overview().expiry().holdUps())
                .singleElement()
                .asString()
                .contains("size limit");

        keptBytes = GIB;
        beginRound();
    }

    @Test
    void aTimeForReclaimingNeedsTheLevelAndNoSizeLimit() {
        stage.refused(new OperatorRequest.SetRetention(null, GIB, 5000L, true, "ada"), OperatorAnswer.Reason.INVALID);
        var order = new OperatorRequest.SetRetention(null, null, 5000L, false, "ada");
        assertThat(new ScriptedCluster().refused(order, OperatorAnswer.Reason.CONFLICT))
                .contains("format level 3");
    }

    @Test
    void aRoundOfAThousandNodesIsTwoCommitsAndNoMessageFromTheLeaseHolder() {
        stage = gated(1000);
        stage.run(2000);
        long idle = messagesIn(() -> stage.run(2000));
        int commits = stage.commits.size();
        keptBytes = 0;

        long inRound = messagesIn(() -> {
            for (int step = 0; step < 2; step++) {
                sweep(IntStream.range(0, 1000).toArray());
                stage.run(1000);
            }
        });

        assertThat(rounds().released().fronts()).hasSize(1000);
        assertThat(stage.commits).hasSize(commits + 2);
        assertThat(inRound).isEqualTo(idle);
    }

    private long messagesIn(Runnable time) {
        long before = stage.messagesSent;
        time.run();
        return stage.messagesSent - before;
    }

    private static ScriptedCluster gated(int nodes) {
        ScriptedCluster stage = new ScriptedCluster(
                IntStream.range(0, nodes).mapToObj(ScriptedCluster.Actor::new).toList(), 2 * nodes, FormatLevel.THIRD);
        stage.ask(new OperatorRequest.SetRetention(AGE_MS, null, true, "ada"));
        assertThat(stage.table.rounds().gated()).isFalse();
        Sweep wantsGate = new Sweep(0, List.of(), true, "", false, 0, 0);
        stage.receive(new Control.Swept(stage.member(0).incarnation(), 0, wantsGate, ExpiryWish.NONE));
        stage.runUntil(() -> stage.table.rounds().gated());
        return stage;
    }

    private void beginRound() {
        sweep(0, 1, 2);
        stage.runUntil(() -> rounds().isOpen());
    }

    private void sweep(int... nodes) {
        for (int node : nodes) {
            report(
                    node,
                    rounds().number(),
                    stage.ownedBy(node).stream().map(Partition::range).toList());
        }
    }

    private void report(int node, long round, List<HashRange> ranges) {
        LogCut old = LogCut.below(Map.of(logOf(node), OLD_ENTRIES));
        stage.receive(new Control.Swept(
                stage.member(node).incarnation(),
                0,
                new Sweep(round, ranges, false, heldBy, lacksRoom, keptBytes, 0),
                forSize ? new ExpiryWish(LogCut.NONE, old, List.of()) : new ExpiryWish(old, LogCut.NONE, List.of())));
    }

    private Rounds rounds() {
        return stage.table.rounds();
    }

    private long droppable() {
        return rounds().droppableBelow(logOf(0));
    }

    private long logOf(int node) {
        return stage.member(node).incarnation().logId();
    }
}
