package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.log.BackupMark;
import io.cleave.core.log.DiskUsage;
import io.cleave.core.log.ExpiryWish;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Sweep;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.LogCut;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Rounds;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When the lease holder begins a round of expiry, and on whose word it releases one. */
class RoundsTest {
    private static final long AGE_MS = 40_000;
    private static final long GRAIN_MS = AGE_MS / 8;
    private static final long OLD_ENTRIES = 800;
    private static final long GIB = 1L << 30;

    private ScriptedCluster stage = gated(3);
    private long keptBytes = 1;
    private long freeBytes = 90 * GIB;
    private Sweep.Packs packs = Sweep.Packs.NONE;
    private long fleetingBytes;
    private long wishedBelow = OLD_ENTRIES;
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
        Sweep all = new Sweep(rounds().number(), List.of(HashRange.ALL), false, "", false, 0, 0, true, List.of());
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

    @ParameterizedTest
    @ValueSource(strings = {"by default", "early", "after a set time", "on full disks", "over the size limit"})
    void oldCopiesStayUntilThereIsABackupFromAfterTheSweep(String reclaimed) {
        switch (reclaimed) {
            case "early" -> {
                stage.commit(new Change.ReclaimEarly(AGE_MS / 2), stage.table.ringVersion());
                stage.replaceCoordinator();
            }
            case "after a set time" ->
                stage.ask(new OperatorRequest.SetRetention(null, null, AGE_MS / 2, false, "ada"));
            case "on full disks" -> fillTheDisks();
            case "over the size limit" -> {
                stage.ask(new OperatorRequest.SetRetention(null, GIB, true, "ada"));
                forSize = true;
            }
            default -> {}
        }
        beginRound();
        takeBackup();
        sweep(0, 1, 2);
        stage.run(2 * AGE_MS);
        assertThat(droppable()).isZero();
        assertThat(stage.overview().expiry().waitedMs()).isGreaterThan(AGE_MS);
        assertThat(stage.overview().expiry().holdUps())
                .singleElement()
                .asString()
                .contains("newest backup");

        takeBackup();
        stage.runUntil(() -> droppable() == OLD_ENTRIES);
        assertThat(stage.wallMillis() - stage.backup.takenAtMs()).isLessThan(GRAIN_MS);
        assertThat(stage.overview().expiry().holdUps()).isEmpty();

        // The next round needs a backup of its own.
        stage.ask(new OperatorRequest.SetRetention(AGE_MS + 1, null, true, "ada"));
        beginRound();
        sweep(0, 1, 2);
        stage.run(2 * AGE_MS);
        assertThat(droppable()).isZero();
        takeBackup();
        stage.runUntil(() -> droppable() == OLD_ENTRIES);
    }

    @Test
    void aForgottenBackupHoldsNothingBack() {
        takeBackup();
        beginRound();
        sweep(0, 1, 2);
        stage.run(2 * GRAIN_MS);
        assertThat(droppable()).isZero();

        stage.backup = BackupMark.NONE;
        stage.run(GRAIN_MS);
        assertThat(droppable()).isEqualTo(OLD_ENTRIES);
    }

    @Test
    void aBackupHoldsNothingBackWhereNoTopicIsKept() {
        keptBytes = 0;
        takeBackup();
        beginRound();
        sweep(0, 1, 2);
        stage.run(400);
        assertThat(droppable()).isEqualTo(OLD_ENTRIES);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBackupFromBeforeTheLastKeptTopicWasDeletedHoldsOneRoundBack(boolean holderChanges) {
        if (holderChanges) {
            stage.commit(new Change.RaiseFormatLevel(FormatLevel.SIXTH), stage.table.ringVersion());
            stage.replaceCoordinator();
        }
        Sweep keeps = new Sweep(rounds().number(), List.of(), false, "", false, 1, 0, true, List.of());
        stage.receive(new Control.Swept(stage.member(0).incarnation(), 0, keeps, ExpiryWish.NONE));
        stage.run(GRAIN_MS);
        takeBackup();
        keptBytes = 0;
        if (holderChanges) {
            stage.replaceCoordinator();
        }

        beginRound();
        sweep(0, 1, 2);
        stage.run(2 * AGE_MS);
        assertThat(droppable()).isZero();
        assertThat(stage.overview().expiry().holdUps())
                .singleElement()
                .asString()
                .contains("newest backup");

        takeBackup();
        stage.runUntil(() -> droppable() == OLD_ENTRIES);
        // That backup has no kept records, so the next round needs no other.
        wishedBelow = 2 * OLD_ENTRIES;
        beginRound();
        sweep(0, 1, 2);
        stage.run(400);
        assertThat(droppable()).isEqualTo(wishedBelow);
    }

    @Test
    void theWaitForARegularBackupIsAProblemOnlyOnceThatIsOverdueOrDisksFill() {
        stage.ask(new OperatorRequest.SetRetention(100 * AGE_MS, GIB, true, "ada"));
        forSize = true;
        takeBackup();
        beginRound();
        sweep(0, 1, 2);
        stage.run(60_000);
        takeBackup();
        stage.runUntil(() -> droppable() == OLD_ENTRIES);

        wishedBelow = 2 * OLD_ENTRIES;
        beginRound();
        sweep(0, 1, 2);
        stage.run(60_000);
        assertThat(stage.overview().expiry().waitedMs()).isGreaterThan(50_000);
        assertThat(stage.overview().expiry().holdUps()).isEmpty();

        Control.Storage roomy = stage.nodes.get(0).storage;
        fillTheDisks();
        assertThat(stage.overview().expiry().holdUps()).hasSize(1);
        stage.nodes.forEach(node -> node.storage = roomy);
        stage.run(1000);
        assertThat(stage.overview().expiry().holdUps()).isEmpty();
        stage.run(30_000);
        assertThat(stage.overview().expiry().holdUps()).hasSize(1);
    }

    @Test
    void aBackupFreesAllThatTheSizeLimitWantedWellBeforeIt() {
        stage.ask(new OperatorRequest.SetRetention(null, GIB, true, "ada"));
        forSize = true;
        takeBackup();
        beginRound();
        wishedBelow = 2 * OLD_ENTRIES;
        for (int second = 0; second < 10; second++) {
            sweep(0, 1, 2);
            stage.run(1000);
        }

        takeBackup();
        stage.run(GRAIN_MS);

        assertThat(droppable()).isPositive();
        assertThat(droppable()).isEqualTo(wishedBelow);

        wantUpTo(3 * OLD_ENTRIES);
        KnownBug.stillShows(
                "regular-backups-lift-size-limit",
                () -> assertThat(droppable()).as("between two backups").isEqualTo(wishedBelow));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBackupFreesNothingThatWasSweptAfterItOrForAnotherRetention(boolean retentionChanges) {
        stage.ask(new OperatorRequest.SetRetention(null, GIB, true, "ada"));
        forSize = true;
        takeBackup();
        wantUpTo(OLD_ENTRIES);
        wantUpTo(2 * OLD_ENTRIES);
        BackupMark slow = new BackupMark(stage.table.version(), stage.wallMillis());
        wantUpTo(3 * OLD_ENTRIES);
        wantUpTo(4 * OLD_ENTRIES);
        assertThat(droppable()).isZero();
        assertThat(stage.overview().expiry().holdUps())
                .singleElement()
                .asString()
                .contains("newest backup");
        if (retentionChanges) {
            stage.ask(new OperatorRequest.SetRetention(2 * AGE_MS, null, true, "ada"));
        }

        stage.backup = slow;
        wantUpTo(4 * OLD_ENTRIES);

        assertThat(droppable()).isEqualTo(retentionChanges ? 0 : 2 * OLD_ENTRIES);
    }

    private void wantUpTo(long entry) {
        wishedBelow = entry;
        for (int second = 0; second < 10; second++) {
            sweep(0, 1, 2);
            stage.run(1000);
        }
    }

    @Test
    void theWaitOutlastsTheOnlyOwnerOfKeptTopics() {
        beginRound();
        sweep(2);
        keptBytes = 0;
        sweep(0, 1);
        stage.nodes.get(2).silent = true;
        stage.run(GRAIN_MS - 500);

        assertThat(stage.down()).containsExactly(2);
        assertThat(droppable()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void logsAreReclaimedEarlyOnlyIfWhatFillsThemIsFleeting(boolean fleeting) {
        fillTheLogs(fleeting);
        assertThat(stage.table.logRetention().ageMs()).isEqualTo(fleeting ? 20_000 : 600_000);
    }

    @Test
    void theGateAloneDoesNotAllowEarlyReclaiming() {
        packs = new Sweep.Packs(true, Map.of(), 0);
        keptBytes = 0;
        fillTheLogs(true);
        assertThat(rounds().earlyAgeMs()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "one", "regular"})
    void ordinaryTopicsArePackedUnlessALoneBackupWouldThenStopExpiry(String backups) {
        askForPacks();
        fillTheLogs(
                true, second -> backups.equals("regular") ? second % 10 == 0 : backups.equals("one") && second == 0);
        assertThat(rounds().earlyAgeMs()).isEqualTo(backups.equals("one") ? 0 : 20_000);
    }

    @Test
    void packingDoesNotBeginWhileItsFirstCopiesWouldFillTheDisks() {
        askForPacks();
        freeBytes = 3 * GIB / 2;
        fillTheLogs(true);
        assertThat(rounds().earlyAgeMs()).isZero();
    }

    @Test
    void aTableThatStandsStillGetsOneCommitForUploadsThatAwaitALaterBackup() {
        long version = stage.table.version();
        ExpiryWish waiting = ExpiryWish.NONE.with(new ExpiryWish.Uploads(true, "", version));
        Sweep idle = new Sweep(0, List.of(), false, "", false, 0, 0, true, List.of());
        for (int second = 0; second < 5; second++) {
            stage.receive(new Control.Swept(stage.member(0).incarnation(), 0, idle, waiting));
            stage.run(1000);
        }
        assertThat(stage.table.version()).isEqualTo(version + 1);
    }

    private void askForPacks() {
        keptBytes = 0;
        packs = new Sweep.Packs(true, Map.of(), 0);
        stage.ask(new OperatorRequest.SetRetention(600_000L, null, 750_000L, false, "ada"));
    }

    private void fillTheLogs(boolean fleeting) {
        fillTheLogs(fleeting, second -> false);
    }

    private void fillTheLogs(boolean fleeting, LongPredicate hasBackup) {
        stage.ask(new OperatorRequest.SetRetention(600_000L, null, false, "ada"));
        stage.bytesInEach = 1 << 20;
        for (long second = 0; second < 60; second++) {
            if (hasBackup.test(second)) {
                takeBackup();
            }
            // Compaction writes as much again as the clients.
            DiskUsage disk = new DiskUsage(100 * GIB, freeBytes, 2 * 6 * (second << 20), DiskUsage.Level.OK);
            stage.nodes.forEach(node -> node.storage = new Control.Storage(disk, false, List.of()));
            fleetingBytes = fleeting ? 2 * (second << 20) : 0;
            sweep(0, 1, 2);
            stage.run(1000);
        }
    }

    @Test
    void onFullDisksARoundWithoutRoomIsShortenedAndReleasedAtOnce() {
        fillTheDisks();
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
        Sweep wantsGate = new Sweep(0, List.of(), true, "", false, 0, 0, true, List.of());
        stage.receive(new Control.Swept(stage.member(0).incarnation(), 0, wantsGate, ExpiryWish.NONE));
        stage.runUntil(() -> stage.table.rounds().gated());
        return stage;
    }

    private void fillTheDisks() {
        DiskUsage full = new DiskUsage(20 * GIB, GIB, 19 * GIB, DiskUsage.Level.FULL);
        stage.nodes.forEach(node -> node.storage = new Control.Storage(full, true, List.of()));
        stage.run(200);
    }

    private void takeBackup() {
        stage.backup = new BackupMark(stage.table.version(), stage.wallMillis());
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
        LogCut old = LogCut.below(Map.of(logOf(node), wishedBelow));
        stage.receive(new Control.Swept(
                stage.member(node).incarnation(),
                0,
                new Sweep(
                        round,
                        ranges,
                        false,
                        heldBy,
                        lacksRoom,
                        keptBytes,
                        fleetingBytes,
                        keptBytes == 0,
                        List.of(),
                        packs),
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
