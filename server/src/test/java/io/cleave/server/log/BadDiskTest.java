package io.cleave.server.log;

import static io.cleave.server.log.LogCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.server.config.Config;
import io.cleave.server.log.builtin.BookieLogs;
import io.cleave.server.log.builtin.bookie.BookieHost;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.builtin.wire.Envelope;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bookies that come back with empty, rolled-back and damaged disks. */
public class BadDiskTest {
    @TempDir
    Path folder;

    @Test
    void closingWaitsWhileOnlyARolledBackAndALaggingCopyAreUp() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(10);
            Path old = cluster.snapshot(1);
            cluster.gate(2).hold();
            log.save(10).abandon();
            cluster.restartFrom(1, old);
            cluster.gate(2).reset();
            cluster.gate(0).hold();

            BookieLogs heir = cluster.newLogs();
            assertThatThrownBy(() -> heir.close(log.id).join())
                    .hasMessageContaining("waiting for the bookie of node 0 ");

            cluster.gate(0).reset();
            eventually().ignoreExceptions().until(() -> heir.close(log.id).join() == 20);
            log.checkReadable(heir, 20);
        }
    }

    @Test
    void anEmptyDiskIsNoWitnessThatAnEntryIsAbsent() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            cluster.stop(2);
            WrittenLog log = cluster.write(0).save(10);
            log.abandon();
            cluster.restartEmpty(1);
            cluster.start(2);
            cluster.stop(0);

            BookieLogs heir = cluster.newLogs();
            assertThatThrownBy(() -> heir.close(log.id).join()).hasMessageContaining("node 0 to say whether entry 0");

            cluster.startWithoutJoining(0);
            assertThat(heir.close(log.id).join()).isEqualTo(10);
            log.checkReadable(heir, 10);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void twoOldOrEmptyDisksBesideAGoodThirdLoseNothing(int emptyDisks) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(10);
            List<Path> old = List.of(cluster.snapshot(0), cluster.snapshot(1));
            long ledgerId = cluster.lastLedger(log.save(10)).id();
            Bookies bookies = cluster.newBookies();
            eventually().until(() -> bookies.read(2, ledgerId, 19).join().has());
            log.abandon();
            cluster.stop(2);
            for (int node = 0; node < 2; node++) {
                if (node < emptyDisks) {
                    cluster.restartEmpty(node);
                } else {
                    cluster.restartFrom(node, old.get(node));
                }
            }

            BookieLogs heir = cluster.newLogs();
            assertThatThrownBy(() -> heir.close(log.id).join()).hasMessageContaining("waiting for the bookie of");

            cluster.start(2);
            if (emptyDisks == 2) {
                // The two could have held a later entry between them, which only an operator may give up.
                eventually()
                        .untilAsserted(() -> assertThatThrownBy(
                                        () -> heir.close(log.id).join())
                                .hasMessageContaining("may hold entry 20 of"));
                cluster.members.acceptLoss(0).acceptLoss(1);
            }
            assertThat(eventually()
                            .ignoreExceptions()
                            .until(() -> heir.close(log.id).join(), any -> true))
                    .isEqualTo(20);
            log.checkReadable(heir, 20);
        }
    }

    /** The closer can't tell this from {@link #closingWaitsWhileOnlyARolledBackAndALaggingCopyAreUp}. */
    @Test
    void twoCleanlyRestartedBookiesWaitForTheThirdToCloseALog() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            cluster.stop(2);
            WrittenLog log = cluster.write(0).save(10);
            log.abandon();
            cluster.restart(0);
            cluster.restart(1);

            CompletableFuture<Long> end = cluster.newLogs().close(log.id);
            eventually().until(end::isDone);

            assertThatThrownBy(end::join).hasMessageContaining("waiting for");

            cluster.start(2);
            eventually()
                    .ignoreExceptions()
                    .until(() -> cluster.newLogs().close(log.id).join() == 10);
        }
    }

    /** As after a restore, when the chain knows nothing of the repair that has filled the new disks. */
    @Test
    void closingKeepsWhatReplacedDisksHold() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(10);
            log.abandon();
            long ledgerId = cluster.lastLedger(log).id();
            Bookies bookies = cluster.newBookies();
            for (int node = 0; node < 3; node++) {
                cluster.restartEmpty(node);
                copyTo(node, bookies, ledgerId, log);
            }

            BookieLogs heir = cluster.newLogs();
            assertThatThrownBy(() -> heir.close(log.id).join()).hasMessageContaining("may hold entry 10 of");

            cluster.members.acceptLoss(0).acceptLoss(1).acceptLoss(2);
            assertThat(heir.close(log.id).join()).isEqualTo(10);
            log.checkReadable(heir, 10);
        }
    }

    private static void copyTo(int node, Bookies bookies, long ledgerId, WrittenLog log) {
        for (int entry = 0; entry < 10; entry++) {
            int id = entry;
            eventually()
                    .until(() -> bookies.restore(node, ledgerId, id, Envelope.Watermarks.NONE, log.entry(id), false)
                            .join());
        }
    }

    @Test
    void bug7AFenceOutlivesTheDiskThatHeldIt() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0, cluster.newStaleLogs()).save(10);
            cluster.gate(2).hold();
            assertThat(cluster.newLogs().close(log.id).join()).isEqualTo(10);
            // Node 2 never hears of the fence, node 1 forgets it, and node 0 can't tell the writer.
            cluster.gate(2).reset();
            cluster.restartEmpty(1);
            cluster.gate(0).hold();

            log.append(1, 100);
            eventually().during(Duration.ofSeconds(1)).until(() -> log.durable == 10);
        }
    }

    @Test
    void bug10WhatWasAcknowledgedIsInTheFilesOfBookiesThatNeverShutDown() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(100, 5_000);
            List<Path> disks = List.of(cluster.snapshot(0), cluster.snapshot(1), cluster.snapshot(2));
            log.abandon();
            for (int node = 0; node < 3; node++) {
                cluster.restartFrom(node, disks.get(node));
            }

            BookieLogs heir = cluster.newLogs();
            assertThat(heir.close(log.id).join()).isEqualTo(100);
            log.checkReadable(heir, 100);
        }
    }

    @Test
    void aWriterCarriesOnThroughARestartOfEachBookie() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 4)) {
            WrittenLog log = cluster.write(0).save(10);
            for (int node = 1; node < 4; node++) {
                cluster.restart(node);
                log.save(10);
            }
            assertThat(log.fenced).isFalse();
            log.checkReadable(cluster.newLogs(), 40);
        }
    }

    @Test
    void damagedEntriesAreReadFromAnotherCopy() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(200, 3_000);
            log.abandon();
            cluster.stop(1);
            damage(cluster.disk(1), ".log", 2_000, 1_009);
            cluster.start(1);

            BookieLogs heir = cluster.newLogs();
            assertThat(heir.close(log.id).join()).isEqualTo(200);
            log.checkReadable(heir, 200);
        }
    }

    @Test
    void aDamagedIndexCostsNothing() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(20);
            long ledgerId = cluster.lastLedger(log).id();
            Bookies bookies = cluster.newBookies();
            eventually().until(() -> bookies.read(1, ledgerId, 19).join().has());
            cluster.stop(1);
            damage(cluster.disk(1), "MANIFEST", 0, 3);

            cluster.start(1);

            for (int entry = 0; entry < 20; entry++) {
                assertThat(bookies.read(1, ledgerId, entry).join().payload()).isEqualTo(log.entry(entry));
            }
            assertThat(cluster.newLogs().close(log.id).join()).isEqualTo(20);
        }
    }

    @Test
    void aPortInUseIsAClearError() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 0);
                ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Config config = cluster.config(0, taken.getLocalPort());

            assertThatThrownBy(() -> BookieHost.start(config, () -> ""))
                    .hasMessageContaining("can't start the bookie on 127.0.0.1:" + taken.getLocalPort());
        }
    }

    /** Flips one byte in every so many, in the files whose names contain the given text. */
    public static void damage(Path disk, String name, int from, int every) throws IOException {
        for (Path path : files(disk, name)) {
            if (name.equals(".log") && !path.endsWith("entries/" + path.getFileName())) {
                continue; // The index has files with that ending too.
            }
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                for (long at = from; at < file.length(); at += every) {
                    file.seek(at);
                    int flipped = ~file.read();
                    file.seek(at);
                    file.write(flipped);
                }
            }
        }
    }

    public static List<Path> files(Path disk, String name) throws IOException {
        try (Stream<Path> all = Files.walk(disk)) {
            return all.filter(file -> file.getFileName().toString().contains(name))
                    .toList();
        }
    }
}
