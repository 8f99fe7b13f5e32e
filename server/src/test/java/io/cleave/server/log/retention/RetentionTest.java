package io.cleave.server.log.retention;

import static io.cleave.server.log.LogCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.common.SystemClock;
import io.cleave.core.Clock;
import io.cleave.core.log.BackupMark;
import io.cleave.core.log.Expired;
import io.cleave.core.log.LogReader;
import io.cleave.core.rollback.EpochChange;
import io.cleave.core.rollback.TableMark;
import io.cleave.core.table.Change;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import io.cleave.server.log.BadDiskTest;
import io.cleave.server.log.LogCluster;
import io.cleave.server.log.Members;
import io.cleave.server.log.WrittenLog;
import io.cleave.server.log.builtin.BookieLogs;
import io.cleave.server.log.builtin.space.DiskSweeper;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Scheduler;
import io.cleave.server.loss.NoLosses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real bookies and a real store, with each of retention's passes made by hand. */
class RetentionTest {
    private static final Retention AT_ONCE = Retention.of(Duration.ZERO);

    private final LogCluster cluster;
    private final BookieLogs logs;
    private Duration skipped = Duration.ZERO;

    RetentionTest(@TempDir Path folder) throws Exception {
        cluster = new LogCluster(folder, 3);
        logs = cluster.newLogs();
    }

    @AfterEach
    void stop() throws Exception {
        cluster.close();
    }

    @Test
    void aDeadLogExpiresUpToItsLastCheckpointThoughNoHeirHasAdoptedIt() throws Exception {
        Incarnation writer = cluster.members.member(0).incarnation();
        cluster.members.retain(Retention.of(Duration.ofSeconds(1)));
        WrittenLog log = cluster.write(0, cluster.newLogs());
        saveLedgers(log, 2);
        long checkpoint = cluster.chain(log).ledgers().get(1).first();
        log.checkpointed(checkpoint);
        eventually().until(() -> cluster.chain(log.save(1)).replayFrom() == checkpoint);
        log.abandon();
        cluster.members.rejoin(0);
        cluster.newLogs().close(log.id).join();

        expire(cluster.members.inheritingFrom(writer));

        assertThat(cluster.chain(log).firstKept()).isEqualTo(checkpoint).isPositive();
    }

    @Test
    void rule6_aLiveLogKeepsEverythingFromItsLastCheckpointOn() throws Exception {
        cluster.members.retain(Retention.of(Duration.ofSeconds(1)));
        WrittenLog log = cluster.write(0, logs);
        saveLedgers(log, 3);
        expire(cluster.members.table());
        assertThat(cluster.chain(log).firstKept()).isZero();

        Ledger second = cluster.chain(log).ledgers().get(1);
        log.checkpointed(second.end() - 1);
        expire(cluster.members.table());
        sweep(0, 1, 2);

        BookieLogs stranger = cluster.newLogs();
        assertThat(stranger.firstKept(log.id).join()).isEqualTo(second.first()).isPositive();
        assertThat(stranger.readEntry(log.id, second.first()).join()).isEqualTo(log.entry(second.first()));
        assertExpired(stranger, log, second.first() - 1);
        assertThat(logs.firstKept(log.id).join()).isEqualTo(second.first());
        assertExpired(logs, log, second.first() - 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -30, 30})
    void theNewestBackupsCheckpointStaysUntilTheRecordsAfterItHaveReachedTheRetention(int daysWrong) throws Exception {
        WrittenLog log = closedLog();
        cluster.members.retain(Retention.DEFAULT);
        Expirer expirer = weekly();
        expirer.expire(cluster.members::table);
        skipped = cluster.storeClockError = Duration.ofDays(2);
        long takenAtMs =
                System.currentTimeMillis() + Duration.ofDays(2L + daysWrong).toMillis();
        cluster.markBackup(new BackupMark(
                cluster.members.table().version(), takenAtMs, List.of(new BackupMark.Replayed(log.id, 0))));
        expirer.expire(cluster.members::table);

        skipped = cluster.storeClockError = Duration.ofDays(8);
        expirer.expire(cluster.members::table);
        sweep(0, 1, 2);
        log.checkReadable(cluster.newLogs(), log.appended);

        skipped = cluster.storeClockError = Duration.ofDays(10);
        expirer.expire(cluster.members::table);
        assertExpired(cluster.newLogs(), log, log.appended - 1);
    }

    @Test
    void aKeeperThatRestartsLearnsTheBackupsAgeFromLedgersThatBeganAfterIt() throws Exception {
        WrittenLog log = closedLog();
        cluster.markBackup(
                new BackupMark(cluster.members.table().version(), 1, List.of(new BackupMark.Replayed(log.id, 0))));
        cluster.members.rejoin(0);
        closedLog();
        cluster.members.retain(Retention.DEFAULT);

        for (int days = 3; days <= 9; days += 3) {
            log.checkReadable(cluster.newLogs(), log.appended);
            Expirer restarted = weekly();
            restarted.expire(cluster.members::table);
            skipped = cluster.storeClockError = Duration.ofDays(days);
            restarted.expire(cluster.members::table);
        }
        assertExpired(cluster.newLogs(), log, log.appended - 1);
    }

    @Test
    void rule6_aClosedLogStaysWhileAFailoverALineageOrAnOpenSplitNamesIt() throws Exception {
        Table beforeItJoined = cluster.members.table();
        Incarnation writer = cluster.members.rejoin(0);
        Table whileLive = cluster.members.table();
        WrittenLog log = closedLog();

        for (Table table : List.of(
                beforeItJoined,
                whileLive,
                cluster.members.notYetBurying(writer),
                cluster.members.inheritingFrom(writer),
                cluster.members.resumingCopyFrom(writer))) {
            expire(table);
            sweep(0, 1, 2);
            log.checkReadable(cluster.newLogs(), log.appended);
        }

        expire(cluster.members.table());
        assertExpired(cluster.newLogs(), log, log.appended - 1);
    }

    @Test
    void rule6_youngRecordsStayThoughNoReplayNeedsThemAndThisClockRunsAYearAhead() throws Exception {
        WrittenLog log = closedLog();
        cluster.members.retain(Retention.of(Duration.ofHours(1)));

        for (int days : new int[] {-365, 0, 365}) {
            new Expirer(0, cluster.chains, offBy(Duration.ofDays(days)), logs::replayFrom, Scheduler.SYSTEM)
                    .expire(cluster.members::table);
        }

        sweep(0, 1, 2);
        log.checkReadable(cluster.newLogs(), log.appended);
    }

    @Test
    void rule6_youngRecordsStayWhileTheNodeAndTheStoreShareAClockThatJumps() throws Exception {
        WrittenLog log = closedLog();
        Expirer running = weekly();

        for (int days : new int[] {-365, 0, 365, 730}) {
            cluster.storeClockError = Duration.ofDays(days);
            running.expire(cluster.members::table);
            weekly().expire(cluster.members::table);
        }
        sweep(0, 1, 2);

        log.checkReadable(cluster.newLogs(), log.appended);
    }

    @Test
    void rule6_youngRecordsStayThoughTheMonotonicClockLeaps() throws Exception {
        WrittenLog log = closedLog();
        Expirer expirer = weekly();

        expirer.expire(cluster.members::table);
        skipped = Duration.ofDays(365);
        expirer.expire(cluster.members::table);

        assertThat(cluster.chain(log).firstKept()).isZero();
    }

    @Test
    void aNodeThatHasMissedACommitExpiresNothingByTheRetentionThatItKnows() throws Exception {
        WrittenLog log = closedLog();
        Table stale = cluster.members.table();
        cluster.storeTableVersion(stale.version() + 1);

        assertThatThrownBy(() -> expire(stale)).hasMessageContaining("hasn't yet seen version");

        assertThat(cluster.chain(log).firstKept()).isZero();
    }

    @Test
    void aPassThatIsPausedWhileTheGateIsTurnedOnExpiresNothing() throws Exception {
        WrittenLog log = closedLog();
        ChainStore paused = cluster.chainsPausedWhileCommitting(1, List.of(new Change.GateExpiry()));

        new Expirer(0, paused, SystemClock.INSTANCE, logs::replayFrom, Scheduler.SYSTEM)
                .expire(() -> Members.withRetention(cluster.members.table(), AT_ONCE));

        assertThat(cluster.chain(log).firstKept()).isZero();
    }

    @Test
    void underTheGateAnyChangeOfTheRetentionStopsAPausedPass() throws Exception {
        WrittenLog log = closedLog();
        Table gated = cluster.members.gated();
        ChainStore paused = cluster.chainsPausedWhileCommitting(2, List.of(new Change.PutRetention(gated.retention())));

        assertThat(new RetentionFence(gated, paused, Scheduler.SYSTEM)
                        .drop(log.id, chain -> chain.expire(any -> true, false, Long.MAX_VALUE)))
                .isEmpty();

        assertThat(cluster.chain(log).firstKept()).isZero();
    }

    @Test
    void aPassThatIsPausedWhileTheRetentionIsLengthenedExpiresNothing() throws Exception {
        WrittenLog log = closedLog();
        ChainStore paused = cluster.chainsPausedWhileCommitting(1, List.of(new Change.PutRetention(Retention.DEFAULT)));

        new Expirer(0, paused, SystemClock.INSTANCE, logs::replayFrom, Scheduler.SYSTEM)
                .expire(() -> Members.withRetention(cluster.members.table(), AT_ONCE));

        assertThat(cluster.chain(log).firstKept()).isZero();
    }

    @Test
    void theLogsOfANodeThatKeepsRestartingAreAgedByTheNextNode() throws Exception {
        WrittenLog log = closedLog();
        Expirer neighbour = weekly(1);
        neighbour.expire(cluster.members::table);

        skipped = Duration.ofDays(8);
        cluster.storeClockError = skipped;
        neighbour.expire(cluster.members::table);

        assertThat(cluster.chain(log).ledgers()).isEmpty();
    }

    @Test
    void agesAddUpAcrossRestartsButNotAcrossKeepersAndAClockThatWasAheadDelaysNothing() throws Exception {
        WrittenLog log = closedLog();
        cluster.storeClockError = Duration.ofDays(365);
        weekly().expire(cluster.members::table);
        cluster.storeClockError = Duration.ZERO;

        for (int day = 0; day < 7; day++) {
            assertThat(cluster.chain(log).firstKept()).isZero();
            List<Expirer> restarted = List.of(weekly(), weekly());
            for (int pass = 0; pass < 2; pass++) {
                for (Expirer keeper : restarted) {
                    keeper.expire(cluster.members::table);
                }
                skipped = skipped.plusHours(25);
                cluster.storeClockError = skipped;
            }
        }

        assertThat(cluster.chain(log)).isEqualTo(Chain.REMOVED);
    }

    @Test
    void spaceComesBackAlsoOnABookieThatWasAwayUntilTheChainItselfHadGone() throws Exception {
        WrittenLog log = closedLog();
        BookieLogs early = cluster.newLogs();
        early.readEntry(log.id, 0).join();
        cluster.stop(2);
        List<Path> files = new ArrayList<>();
        for (int node = 0; node < 3; node++) {
            files.addAll(BadDiskTest.files(cluster.disk(node).resolve("bookie/entries"), ".log"));
        }
        assertThat(files).isNotEmpty();

        expire(cluster.members.table());
        assertThat(cluster.chains.logIds().join()).isEmpty();
        cluster.start(2);

        WrittenLog next = cluster.write(0);
        eventually().until(() -> {
            sweep(0, 1, 2);
            next.save(1);
            return files.stream().noneMatch(Files::exists);
        });
        next.checkReadable(cluster.newLogs(), next.appended);
        assertExpired(early, log, 0);
    }

    @Test
    void anEntryThatNoBookieCanGiveIsUnreachableAndNotExpired() throws Exception {
        WrittenLog log = closedLog();
        for (int node = 0; node < 3; node++) {
            cluster.restartEmpty(node);
        }

        assertThatThrownBy(cluster.newLogs().readEntry(log.id, 0)::join).hasCauseInstanceOf(IOException.class);
    }

    /** Prior art: BookKeeper 4462, where a deposed owner's writes succeeded on a ledger that had been deleted. */
    @Test
    void bug7_aFenceOutlivesItsLedgerAndItsChain() throws Exception {
        WrittenLog sleeper = cluster.write(0, cluster.newStaleLogs()).save(10);
        cluster.members.rejoin(0);
        cluster.newLogs().close(sleeper.id).join();
        expire(cluster.members.table());
        sweep(0, 1, 2);

        sleeper.append(1, 100);
        Chain rejoined = cluster.newChains()
                .update(sleeper.id, chain -> chain.join(Ledger.on(Long.MAX_VALUE, List.of(0, 1, 2))))
                .join();

        eventually().during(Duration.ofSeconds(1)).until(() -> sleeper.durable == 10);
        assertThat(rejoined).isEqualTo(Chain.REMOVED);
        assertThat(cluster.chains.logIds().join()).isEmpty();
    }

    /** Prior art: Pulsar 19444, where a delayed deletion took a ledger that was still listed. */
    @Test
    void bug9_aBookieDeletesOnlyWhatTheStoreSaysHasGoneAndNoIdComesBack() throws Exception {
        WrittenLog old = closedLog();
        Ledger dropped = cluster.lastLedger(old);
        WrittenLog next = cluster.write(0).save(10);
        expire(cluster.members.table());

        // As from listings that are out of date.
        for (List<Long> logIds : List.of(List.<Long>of(), List.of(old.id))) {
            for (int node = 0; node < 3; node++) {
                new DiskSweeper(node, cluster.chains, cluster.bookie(node), new NoLosses(), Scheduler.SYSTEM)
                        .sweep(Members.withRetention(cluster.members.table(), AT_ONCE), logIds);
            }
        }

        next.checkReadable(cluster.newLogs(), next.appended);
        assertThat(cluster.chain(next).join(dropped)).isEqualTo(cluster.chain(next));
    }

    @Test
    void recordsThatANewEpochGaveUpStayOnTheDisksUntilYoungerOnesHaveExpired() throws Exception {
        WrittenLog givenUp = cluster.write(0).save(10);
        givenUp.abandon();
        long ledgerId = cluster.lastLedger(givenUp).id();
        cluster.forgetChainOf(givenUp);
        long emptyLog = cluster.members.rejoin(0).logId();
        cluster.members.rejoin(0);
        cluster.newLogs().close(emptyLog).join();

        expireInANewEpoch();
        assertThat(disksWith(ledgerId)).isGreaterThanOrEqualTo(2);

        closedLog();
        expireInANewEpoch();
        assertThat(disksWith(ledgerId)).isZero();
        assertThat(cluster.chains.logIds().join()).isEmpty();
    }

    private void expireInANewEpoch() throws Exception {
        Table next = new Table(EpochChange.after(
                Members.withRetention(cluster.members.table(), AT_ONCE).snapshot(), TableMark.NONE, 0));
        for (int pass = 0; pass < 2; pass++) {
            new Expirer(0, cluster.chains, SystemClock.INSTANCE, logs::replayFrom, Scheduler.SYSTEM).expire(() -> next);
            Thread.sleep(300);
        }
        sweep(0, 1, 2);
    }

    private int disksWith(long ledgerId) throws Exception {
        int disks = 0;
        for (int node = 0; node < 3; node++) {
            disks += cluster.bookie(node).bookie().store().ledgers().contains(ledgerId) ? 1 : 0;
        }
        return disks;
    }

    private WrittenLog closedLog() {
        WrittenLog log = cluster.write(0).save(100, 30_000);
        log.abandon();
        cluster.members.rejoin(0);
        cluster.newLogs().close(log.id).join();
        return log;
    }

    private void saveLedgers(WrittenLog log, int ended) {
        eventually()
                .until(() -> cluster.chain(log.save(5)).ledgers().stream()
                                .filter(ledger -> !ledger.isOpen())
                                .count()
                        >= ended);
    }

    /** The first pass starts the ledgers' ageing. */
    private void expire(Table table) throws Exception {
        for (int pass = 0; pass < 2; pass++) {
            new Expirer(0, cluster.chains, SystemClock.INSTANCE, logs::replayFrom, Scheduler.SYSTEM)
                    .expire(() -> Members.withRetention(table, AT_ONCE));
            Thread.sleep(300);
        }
    }

    private void sweep(int... nodes) throws Exception {
        for (int node : nodes) {
            ChainStore chains = cluster.newChains();
            new DiskSweeper(node, chains, cluster.bookie(node), new NoLosses(), Scheduler.SYSTEM)
                    .sweep(
                            Members.withRetention(cluster.members.table(), AT_ONCE),
                            chains.survey().join().logIds());
        }
    }

    private static void assertExpired(LogReader reader, WrittenLog log, long entry) {
        eventually()
                .untilAsserted(() -> assertThatThrownBy(reader.readEntry(log.id, entry)::join)
                        .hasCauseInstanceOf(Expired.class));
    }

    /** On the machine of the store's leader, so that the two have one wall clock. */
    private Expirer weekly() {
        return weekly(0);
    }

    private Expirer weekly(int node) {
        Clock shared = new Clock() {
            @Override
            public long nanos() {
                return System.nanoTime() + skipped.toNanos();
            }

            @Override
            public long wallMillis() {
                return System.currentTimeMillis() + cluster.storeClockError.toMillis();
            }
        };
        return new Expirer(node, cluster.chains, shared, logs::replayFrom, Scheduler.SYSTEM);
    }

    private static Clock offBy(Duration error) {
        return new Clock() {
            @Override
            public long nanos() {
                return System.nanoTime();
            }

            @Override
            public long wallMillis() {
                return System.currentTimeMillis() + error.toMillis();
            }
        };
    }
}
