package io.cleave.server.log.retention;

import static io.cleave.server.log.LogCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.log.BackupMark;
import io.cleave.core.metrics.LatencyTotal;
import io.cleave.core.table.Change;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import io.cleave.server.log.BadDiskTest;
import io.cleave.server.log.LogCluster;
import io.cleave.server.log.Members;
import io.cleave.server.log.WrittenLog;
import io.cleave.server.log.builtin.bookie.DiskSpace;
import io.cleave.server.log.builtin.bookie.DistrustingBookie;
import io.cleave.server.log.builtin.bookie.LocalBookie;
import io.cleave.server.log.builtin.disk.Entries;
import io.cleave.server.log.builtin.space.DiskSweeper;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.chain.BackedUpChains;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Scheduler;
import io.cleave.server.loss.NoLosses;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real bookies and a real store. Each test has one disk apply the limit, in passes that are made by hand. */
class SizeLimitTest {
    private static final int ENTRY_BYTES = 100_000;
    private static final int ENTRIES_PER_FILE = 5;
    private static final int DISK = 2;

    private final LogCluster cluster;
    private Sweeper lastSweeper = (table, logIds) -> {};

    SizeLimitTest(@TempDir Path folder) throws Exception {
        cluster = new LogCluster(folder, 3);
    }

    @AfterEach
    void stop() throws Exception {
        cluster.close();
    }

    @Test
    void aFileThatIsLongerThanItsEntriesCostsNoRecords() throws Exception {
        WrittenLog log = close(0, fillFiles(cluster.write(0), 2));
        close(1, fillFiles(cluster.write(1), 2));
        cluster.stop(DISK);
        for (Path file : BadDiskTest.files(cluster.disk(DISK).resolve("bookie/entries"), ".log")) {
            try (RandomAccessFile reusedSpare = new RandomAccessFile(file.toFile(), "rw")) {
                reusedSpare.setLength(8 << 20);
            }
        }
        cluster.start(DISK);

        limitTo(100);

        assertThat(cluster.chain(log).firstKept()).isZero();
    }

    @Test
    void aRebuiltDiskDropsTheOldestOfAllLogsInWhateverOrderRepairBroughtThem() throws Exception {
        WrittenLog old = close(1, fillFiles(cluster.write(1), 4));
        WrittenLog young = close(0, fillFiles(cluster.write(0), 4));
        cluster.restartEmpty(DISK);
        repair(young);
        repair(old);

        limitTo(32);

        assertThat(cluster.chain(young).firstKept()).isZero();
        assertThat(cluster.chain(old).firstKept()).isBetween(10L, 15L);
    }

    @Test
    void aCopyThatItsChainHasForgottenCostsNoRecords() throws Exception {
        WrittenLog log = leaveSurplusCopy();

        limitTo(24);

        assertThat(cluster.chain(log).firstKept()).isZero();
    }

    @Test
    void aDiskThatSuchCopiesHaveFilledGetsItsRoomBack() throws Exception {
        WrittenLog log = leaveSurplusCopy();

        limitFullDiskTo(24);

        assertThat(cluster.chain(log).firstKept()).isBetween(15L, 20L);
        assertThat(bytesOnDisk()).isLessThan(26L * ENTRY_BYTES);
    }

    @Test
    void aDiskThatIsFullOfWhatARestoreGaveUpGetsItsRoomBack() throws Exception {
        WrittenLog saved = close(0, fillFiles(cluster.write(0), 4));
        cluster.forgetChainOf(close(1, fillFiles(cluster.write(1), 4)));
        cluster.chainsRestoredAt(cluster.members.beginEpoch().table().version());

        limitFullDiskTo(24);

        long bytes = bytesOnDisk();
        KnownBug.stillShows(
                "restore-fills-limited-disks", () -> assertThat(bytes).isLessThan(26L * ENTRY_BYTES));
        // The way out that the known issues give.
        limitFullDiskTo(12);
        assertThat(cluster.chain(saved).firstKept()).isPositive();
        assertThat(bytesOnDisk()).isLessThan(bytes);
    }

    @Test
    void theFullDiskOfADrainedNodeCostsNoRecords() throws Exception {
        WrittenLog log = leaveSurplusCopy();
        cluster.members.drain(DISK);

        limitFullDiskTo(24);

        assertThat(cluster.chain(log).firstKept()).isZero();
    }

    @Test
    void aLedgerThatIsLargerThanTheLimitLosesOnlyItsFront() throws Exception {
        WrittenLog log = close(0, fillFiles(cluster.write(0), 8));

        limitTo(24);

        long first = cluster.chain(log).firstKept();
        assertThat(first).isBetween(18L, 22L);
        assertThat(bytesOnDisk()).isLessThan(24L * ENTRY_BYTES);
        assertThat(cluster.newLogs().readEntry(log.id, first).join()).isEqualTo(log.entry(first));
        assertThat(store().firstMissing(cluster.lastLedger(log).id(), first)).isEqualTo(log.appended);
        assertThat(store().damagedLedgers()).isEmpty();
    }

    @Test
    void nothingYoungerGoesUntilTheWriterOfTheOldestEntriesHasReleasedThem() throws Exception {
        cluster.members.retain(new Retention(Retention.DEFAULT.ageMs(), 1L << 40));
        WrittenLog quiet = fillFiles(cluster.write(1), 1);
        WrittenLog hot = close(0, fillFiles(cluster.write(0), 8));

        limitTo(24);
        eventually().until(() -> !cluster.chain(quiet).ledgers().get(0).isOpen() && quiet.checkpointWanted);
        limitTo(24);
        assertThat(cluster.chain(quiet).firstKept()).isZero();
        assertThat(cluster.chain(hot).firstKept()).isZero();

        quiet.checkpointed(quiet.appended);
        eventually().until(() -> cluster.chain(quiet).replayFrom() == quiet.appended);
        limitTo(24);
        assertThat(cluster.chain(quiet).firstKept()).isEqualTo(quiet.appended);
        assertThat(bytesOnDisk()).isLessThan(24L * ENTRY_BYTES);
    }

    @Test
    void aNodeThatHasMissedACommitDropsNothingByTheLimitThatItKnows() throws Exception {
        WrittenLog log = close(0, fillFiles(cluster.write(0), 8));
        cluster.storeTableVersion(cluster.members.table().version() + 1);

        limitTo(24);

        assertThat(cluster.chain(log).firstKept()).isZero();
    }

    @Test
    void aNodeThatIsPausedWhileTheLimitIsRaisedDropsNothing() throws Exception {
        WrittenLog log = close(0, fillFiles(cluster.write(0), 8));

        limitTo(24, cluster.chainsPausedWhileCommitting(1, List.of(new Change.PutRetention(Retention.DEFAULT))));

        assertThat(cluster.chain(log).firstKept()).isZero();
    }

    @Test
    void commitsThatLeaveTheRetentionAloneDoNotHoldTheLimitUp() throws Exception {
        WrittenLog log = close(0, fillFiles(cluster.write(0), 8));
        ChainStore chains = cluster.chainsPausedWhileCommitting(5, List.of());

        limitTo(24, chains);
        assertThat(cluster.chain(log).firstKept()).isBetween(18L, 22L);

        // The node's own table is now five commits behind.
        limitTo(12, chains);
        assertThat(cluster.chain(log).firstKept()).isBetween(28L, 32L);
    }

    /** The oldest file has young entries, and the newest has the oldest. */
    @Test
    void aRebuiltDiskDropsOnlyTheFrontOfOneLogWhoseLedgersRepairBroughtBackwards() throws Exception {
        cluster.members.retain(new Retention(Retention.DEFAULT.ageMs(), 1L << 40));
        WrittenLog log = cluster.write(0);
        for (int ledgers = 1; ledgers < 4; ledgers++) {
            long end = fillFiles(log, 2).appended;
            cluster.chains.update(log.id, chain -> chain.wantingRelease(end)).join();
            eventually().until(() -> cluster.lastLedger(log).first() == end);
        }
        close(0, fillFiles(log, 2));
        cluster.restartEmpty(DISK);
        repair(log, Lists.reverse(cluster.chain(log).ledgers()));

        limitTo(42);
        assertThat(cluster.chain(log).firstKept()).isZero();

        // Six files fit within 95% of this, and seven don't.
        limitTo(33);
        assertThat(cluster.chain(log).firstKept()).isEqualTo(10);
        assertThat(bytesOnDisk()).isLessThan(33L * ENTRY_BYTES);
        assertThat(store().firstMissing(cluster.lastLedger(log).id(), 30)).isEqualTo(log.appended);
    }

    @Test
    void whatAReplayNeedsIsKeptThoughItSharesAFileWithWhatGoes() throws Exception {
        WrittenLog log = fillFiles(cluster.write(0), 8);
        Incarnation writer = cluster.members.member(0).incarnation();
        cluster.chains.update(log.id, chain -> chain.checkpointed(7)).join();
        close(0, log);

        limitTo(24, cluster.members.inheritingFrom(writer), cluster.newChains());

        assertThat(cluster.chain(log).firstKept()).isEqualTo(7);
        assertThat(store().read(cluster.lastLedger(log).id(), 7).orElseThrow().release())
                .isTrue();
    }

    @Test
    void theNewestBackupsCheckpointStaysUntilTheLimitHasComeToWhatFollowedTheBackup() throws Exception {
        cluster.members.retain(new Retention(Retention.DEFAULT.ageMs(), 1L << 40));
        WrittenLog log = fillFiles(cluster.write(0), 5);
        long backedUp = log.appended;
        markBackup(log, 5);
        cluster.chains.update(log.id, chain -> chain.wantingRelease(backedUp)).join();
        eventually().until(() -> cluster.lastLedger(log).first() == backedUp);
        close(0, fillFiles(log, 3));

        limitTo(24);
        assertThat(cluster.chain(log).firstKept()).isEqualTo(5);
        assertThat(lastSweeper.awaitsBackup()).isTrue();

        limitTo(12);
        assertThat(cluster.chain(log).firstKept()).isBetween(28L, 32L);
        assertThat(lastSweeper.awaitsBackup()).isFalse();
    }

    /** The checkpoint's topics have their records in an earlier owner's log, which lies on other disks. */
    @Test
    void theNewestBackupsCheckpointStaysOnDiskWhileAnyLogHasEntriesFromBeforeIt() throws Exception {
        WrittenLog quiet = close(1, cluster.write(1).save(1));
        cluster.chains
                .update(quiet.id, chain -> chain.withEach(ledger -> ledger.without(DISK)))
                .join();
        store().forget(cluster.lastLedger(quiet).id());
        cluster.members.retain(new Retention(Retention.DEFAULT.ageMs(), 1L << 40));
        WrittenLog log = fillFiles(cluster.write(0), 3);
        long backedUp = log.appended;
        long ledgerId = cluster.lastLedger(log).id();
        markBackup(log, 10);
        cluster.chains.update(log.id, chain -> chain.wantingRelease(backedUp)).join();
        eventually().until(() -> cluster.lastLedger(log).first() == backedUp);
        close(0, fillFiles(log, 5));

        limitTo(12);

        assertThat(cluster.chain(log).firstKept()).isBetween(28L, 32L);
        assertThat(store().firstMissing(ledgerId, 10)).isEqualTo(backedUp);
        assertThat(store().firstMissing(ledgerId, 9)).isEqualTo(9);
        // Beside the checkpoint's file, the one in which the limit ends stays whole.
        assertThat(bytesOnDisk()).isLessThan((12L + 2 * ENTRIES_PER_FILE) * ENTRY_BYTES);

        cluster.chains.update(quiet.id, chain -> chain.dropBelow(1, false, 1)).join();
        limitTo(12);

        assertThat(store().ledgers()).doesNotContain(ledgerId);
    }

    @Test
    void aRoundThatMayWaitForABackupIsAskedForAheadOfTheLimit() throws Exception {
        WrittenLog log = close(0, fillFiles(cluster.write(0), 8));
        Table gated = cluster.members.gated();
        limitTo(24, gated, cluster.newChains());
        long due = lastSweeper.wantedForSize().of(log.id);

        markBackup(log, log.appended);
        limitTo(24, gated, cluster.newChains());

        assertThat(lastSweeper.wantedForSize().of(log.id)).isBetween(due + 4, due + 10);
        assertThat(cluster.chain(log).firstKept()).isZero();
    }

    private void markBackup(WrittenLog log, long checkpoint) throws Exception {
        var replayed = BackedUpChains.replayOf(log.id, cluster.chain(log).checkpointed(checkpoint));
        cluster.markBackup(new BackupMark(cluster.members.table().version(), 1, List.of(replayed)));
    }

    /** Each file of the rebuilt disk has entries of both logs, so dropping the older log empties none. */
    @Test
    void aRebuiltDiskWhoseFilesMixOldAndYoungEntriesShrinksToTheLimit() throws Exception {
        WrittenLog old = close(1, fillFiles(cluster.write(1), 4));
        WrittenLog young = close(0, fillFiles(cluster.write(0), 4));
        cluster.restartEmpty(DISK);
        Bookies bookies = cluster.newBookies();
        for (long entry = 0; entry < old.appended; entry++) {
            restore(bookies, old, cluster.lastLedger(old), entry);
            restore(bookies, young, cluster.lastLedger(young), entry);
            if (entry % 2 == 1) {
                store().beginAnotherFile();
            }
        }

        limitTo(26);

        assertThat(cluster.chain(young).firstKept()).isZero();
        assertThat(bytesOnDisk()).isLessThan(26L * ENTRY_BYTES);
        cluster.restart(DISK);
        assertThat(store().firstMissing(cluster.lastLedger(young).id(), 0)).isEqualTo(young.appended);
        assertThat(store().damagedLedgers()).isEmpty();

        // What was stored again still goes in the order of its age.
        limitTo(23);
        assertThat(cluster.chain(young).firstKept()).isZero();
    }

    /** The close stores between one and all five of the last batch again, in a file of their own. */
    @Test
    void aLogThatIsClosedAfterABatchLosesOnlyItsFrontAndKeepsThatBatch() throws Exception {
        WrittenLog log = close(0, fillFiles(cluster.write(0), 8, ENTRIES_PER_FILE));

        limitTo(24);

        long first = cluster.chain(log).firstKept();
        assertThat(first).isBetween(18L, 22L);
        // Four whole files stay. So may up to four second copies, whose first copies share a file with what is kept.
        assertThat(bytesOnDisk()).isLessThan(25L * ENTRY_BYTES);
        for (long entry = first; entry < log.appended; entry++) {
            assertThat(cluster.newLogs().readEntry(log.id, entry).join()).isEqualTo(log.entry(entry));
        }
        assertThat(store().firstMissing(cluster.lastLedger(log).id(), first)).isEqualTo(log.appended);
        assertThat(store().damagedLedgers()).isEmpty();
    }

    /** The very last entry goes alone, since a close stores those again that were sent together last. */
    private WrittenLog fillFiles(WrittenLog log, int files) throws Exception {
        return fillFiles(log, files, 1);
    }

    private WrittenLog fillFiles(WrittenLog log, int files, int lastBatch) throws Exception {
        Bookies bookies = cluster.newBookies();
        for (int file = 0; file < files; file++) {
            int batch = file == files - 1 ? lastBatch : ENTRIES_PER_FILE;
            log.save(ENTRIES_PER_FILE - batch, ENTRY_BYTES).save(batch, ENTRY_BYTES);
            eventually()
                    .until(() -> bookies.read(DISK, cluster.lastLedger(log).id(), log.appended - 1)
                            .join()
                            .has());
            store().beginAnotherFile();
        }
        return log;
    }

    private WrittenLog close(int writer, WrittenLog log) {
        log.abandon();
        cluster.members.rejoin(writer);
        cluster.newLogs().close(log.id).join();
        return log;
    }

    /** As repair does, but at a time of the test's choosing. */
    private void repair(WrittenLog log) throws Exception {
        repair(log, cluster.chain(log).ledgers());
    }

    private void repair(WrittenLog log, List<Ledger> ledgers) throws Exception {
        Bookies bookies = cluster.newBookies();
        for (Ledger ledger : ledgers) {
            for (long entry = ledger.first(); entry < ledger.end(); entry++) {
                restore(bookies, log, ledger, entry);
                if ((entry + 1) % ENTRIES_PER_FILE == 0) {
                    store().beginAnotherFile();
                }
            }
        }
    }

    private static void restore(Bookies bookies, WrittenLog log, Ledger ledger, long entry) {
        eventually()
                .until(() -> bookies.restore(
                                DISK, ledger.id(), entry, Envelope.Watermarks.NONE, log.entry(entry), false)
                        .join());
    }

    private WrittenLog leaveSurplusCopy() throws Exception {
        WrittenLog log = close(0, fillFiles(cluster.write(0), 8));
        Ledger ledger = cluster.lastLedger(log);
        cluster.chains
                .update(log.id, chain -> chain.repair(ledger.id(), copied -> copied.without(DISK)))
                .join();
        return log;
    }

    private void limitFullDiskTo(long entries) throws Exception {
        DistrustingBookie full =
                new DistrustingBookie(store(), new DiskSpace(1L << 30, () -> 0), (ledger, record) -> Optional.empty());
        limitTo(entries, cluster.members.table(), cluster.newChains(), new LocalBookie() {
            @Override
            public DistrustingBookie bookie() {
                return full;
            }

            @Override
            public LatencyTotal syncLatency() {
                return new LatencyTotal();
            }
        });
    }

    private void limitTo(long entries) throws Exception {
        limitTo(entries, cluster.newChains());
    }

    private void limitTo(long entries, ChainStore chains) throws Exception {
        limitTo(entries, cluster.members.table(), chains);
    }

    private void limitTo(long entries, Table known, ChainStore chains) throws Exception {
        limitTo(entries, known, chains, cluster.bookie(DISK));
    }

    private void limitTo(long entries, Table known, ChainStore chains, LocalBookie disk) throws Exception {
        Table table = Members.withRetention(known, new Retention(Retention.DEFAULT.ageMs(), entries * ENTRY_BYTES));
        List<Long> logIds = chains.survey().join().logIds();
        lastSweeper = new DiskSweeper(DISK, chains, disk, new NoLosses(), Scheduler.SYSTEM);
        lastSweeper.sweep(table, logIds);
    }

    private long bytesOnDisk() throws Exception {
        return store().fileSizes().values().stream().mapToLong(Long::longValue).sum();
    }

    private Entries store() {
        return cluster.bookie(DISK).bookie().store();
    }
}
