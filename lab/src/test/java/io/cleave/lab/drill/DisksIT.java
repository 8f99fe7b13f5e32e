package io.cleave.lab.drill;

import static io.cleave.lab.drill.Drill.await;
import static io.cleave.lab.drill.Drill.begin;
import static io.cleave.lab.drill.Drill.only;
import static io.cleave.lab.drill.Drill.timesLogged;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.table.Phase;
import io.cleave.lab.client.CheckedWriter;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.net.Party;
import io.cleave.lab.os.Folders;
import io.cleave.lab.os.Programs;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Disks that were rolled back, filled up or scribbled on, under load. */
@ExtendWith(Sandboxed.class)
class DisksIT {
    private static final String FULL = "is full; free some space on it";
    /** With three nodes, every ledger is on all of them. */
    private static final ClusterSpec THREE = ClusterSpec.ofNodes(3).with(Setting.GRACE, "2s");

    @Test
    void aRolledBackAndALaggingBookieWaitForTheOnlyCompleteOne(Drill drill) throws Exception {
        LocalCluster cluster = drill.start(THREE);
        CheckedWriter load = drill.load();
        ServerProcess complete = cluster.node(0);
        ServerProcess forgetful = cluster.node(1);
        ServerProcess lagging = cluster.node(2);
        String topic = drill.topicOf(complete);
        forgetful.saveDisk();
        Runnable endLag = begin(drill.network.cut(only(complete), only(lagging), false));
        assertThat(drill.client().append(topic, new byte[1]).get()).isZero();

        Runnable endCut = begin(drill.network.cut(only(complete), drill.allBut(complete), false));
        forgetful.kill();
        forgetful.rollBackDisk();
        forgetful.start();

        CompletableFuture<Long> end = drill.client().endOffset(topic);
        await(
                "the coordinator says what it waits for",
                () -> end.isDone()
                        || cluster.admin().status().problems().stream()
                                .anyMatch(problem -> problem.contains("waiting for the bookie of node 0 to say")));
        assertThat(end).as("the topic's end, without its only complete copy").isNotDone();
        endCut.run();
        endLag.run();
        assertThat(end.get()).isOne();
        load.finishAndCheck();
    }

    /** The others can't show that their disks weren't rolled back, so only an operator can say that its disk is lost. */
    @Test
    void aFullRestartWaitsForALostNodeUntilItIsStartedEmpty(Drill drill) throws Exception {
        LocalCluster cluster = drill.start(THREE);
        CheckedWriter load = drill.load();
        ServerProcess lost = cluster.node(0);

        cluster.processes().forEach(ServerProcess::pause);
        cluster.processes().forEach(ServerProcess::kill);
        drill.allBut(lost).processes().forEach(ServerProcess::start);
        Awaitility.await("the coordinator says what it waits for, and the way out")
                .atMost(Duration.ofSeconds(90))
                .ignoreException(AdminException.class)
                .until(() -> cluster.admin().status().problems().stream()
                        .anyMatch(problem -> problem.contains("waiting for the bookie of node 0 to say")
                                && problem.contains("the same node.id and an empty disk")));

        lost.emptyDisk();
        lost.start();
        cluster.awaitServing();
        load.finishAndCheck();
    }

    @Test
    void aRolledBackAndALaggingStoreMemberWaitForTheOnlyCompleteOne(Drill drill) throws Exception {
        LocalCluster cluster = drill.start(THREE);
        CheckedWriter load = drill.load();
        ServerProcess complete = drill.storeLeader();
        List<ServerProcess> others =
                Party.of(cluster.storeMembers()).without(only(complete)).processes();
        ServerProcess forgetful = others.get(0);
        ServerProcess lagging = others.get(1);
        forgetful.saveDisk();
        Runnable endLag = begin(drill.network.cut(only(lagging), drill.allBut(lagging), false));
        long split = drill.startSplit(0);
        drill.awaitDone(split);
        long ring = cluster.admin().status().ringVersion();

        Runnable endCut = begin(drill.network.cut(only(complete), drill.allBut(complete), false));
        int elections = timesLogged(others, " is leading");
        forgetful.kill();
        forgetful.rollBackDisk();
        endLag.run();
        forgetful.start();

        await(
                "it has twice said what it waits for",
                () -> timesLogged(others, " is leading") > elections
                        || timesLogged(List.of(forgetful), "can't rule out that commits are missing") >= 2);
        assertThat(timesLogged(others, " is leading"))
                .as("elections without the complete copy")
                .isEqualTo(elections);
        load.awaitProgress();
        endCut.run();
        drill.awaitDone(drill.startSplit(0));
        assertThat(cluster.admin().split(split).phase()).isEqualTo(Phase.DONE);
        assertThat(cluster.admin().status().ringVersion()).isGreaterThan(ring);
        load.finishAndCheck();
    }

    @Test
    void fullDisksCostNoAppendAndServeAgainOnceThereIsRoom(Drill drill) throws Exception {
        LocalCluster cluster = drill.start(Drill.PLAIN);
        ServerProcess node = cluster.node(0);
        List<ServerProcess> victims = List.of(node, cluster.storeMembers().get(0));
        victims.forEach(DisksIT::moveToASmallDisk);
        cluster.storeMembers().get(0).start();
        // Its first start on that disk finds no room, and must leave nothing behind that spoils the next.
        fillDisk(node);
        node.start();
        node.awaitExit();
        Files.delete(ballastOf(node));
        node.start();
        int complaintsAtFirstStart = Drill.timesLogged(List.of(node), FULL);
        // Until the store is back and the eviction committed, the status still counts the killed process as serving.
        await(
                "the node has joined with its small disk",
                () -> Files.exists(node.folder().data().resolve("bookie/cluster-id")));
        cluster.awaitServing();
        CheckedWriter load = drill.load();

        victims.forEach(DisksIT::fillDisk);
        load.awaitProgress();
        drill.awaitDone(drill.startSplit(0));
        load.awaitProgress();

        node.kill();
        node.start();
        await(
                "the node says that its disk is full",
                () -> Drill.timesLogged(List.of(node), FULL) > complaintsAtFirstStart);
        for (ServerProcess victim : victims) {
            victim.kill();
            Files.delete(ballastOf(victim));
            victim.start();
        }
        cluster.awaitServing();
        // Now neither the logs nor the store can do without the disks that were full.
        cluster.node(1).kill();
        cluster.storeMembers().get(1).kill();
        cluster.storeMembers().get(1).start();
        drill.awaitDone(drill.startSplit(0));
        load.finishAndCheck();
        victims.forEach(DisksIT::unmount);
    }

    @Test
    void corruptedFilesAreNeverServed(Drill drill) throws Exception {
        LocalCluster cluster = drill.start(THREE);
        CheckedWriter load = drill.load();
        drill.awaitDone(drill.startSplit(0));
        load.awaitProgress();
        load.finishAndCheck();

        // First the records alone, so that the bookie starts with an index that leads to them.
        // Only a bookie that is told to stop writes out the newest part of its index.
        cluster.node(0).stop();
        cluster.node(0).start();
        cluster.awaitServing();
        restartScribbled(cluster.node(0), DisksIT::isEntryFile);
        cluster.awaitServing();
        load.finishAndCheck();

        CheckedWriter more = drill.load();
        restartScribbled(cluster.node(0), file -> true);
        restartScribbled(drill.storeLeader(), file -> true);
        cluster.awaitServing();
        drill.awaitDone(drill.startSplit(0));
        more.finishAndCheck();
        load.finishAndCheck();
    }

    private static void moveToASmallDisk(ServerProcess process) {
        process.kill();
        process.emptyDisk();
        String disk = Folders.create(process.folder().data()).toString();
        Programs.run(List.of("mount", "-t", "tmpfs", "-o", "size=200m", "small", disk), "");
    }

    private static void unmount(ServerProcess process) {
        process.kill();
        Programs.run(List.of("umount", "--lazy", process.folder().data().toString()), "");
    }

    private static Path ballastOf(ServerProcess process) {
        return process.folder().data().resolve("ballast");
    }

    private static void fillDisk(ServerProcess process) {
        assertThatThrownBy(() -> {
                    try (OutputStream ballast = Files.newOutputStream(ballastOf(process))) {
                        for (int mebibytes = 0; mebibytes <= 200; mebibytes++) {
                            ballast.write(new byte[1 << 20]);
                        }
                    }
                })
                .isInstanceOf(IOException.class);
    }

    private static boolean isEntryFile(Path file) {
        return file.toString().matches(".*/bookie/entries/[\\w-]+\\.log");
    }

    /** Overwrites a few bytes in each page of the start of every large file that is chosen. */
    private static void restartScribbled(ServerProcess process, Predicate<Path> chosen) throws IOException {
        process.kill();
        process.awaitExit();
        Random random = new Random(1);
        List<Path> files;
        try (Stream<Path> tree = Files.walk(process.folder().data())) {
            files = tree.filter(
                            file -> Files.isRegularFile(file) && file.toFile().length() > 4096)
                    .filter(chosen)
                    .toList();
        }
        assertThat(files).isNotEmpty();
        for (Path file : files) {
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                for (long at = 2048; at + Long.BYTES < Math.min(channel.size(), 8 << 20); at += 4096) {
                    channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, random.nextLong()), at);
                }
            }
        }
        process.start();
    }
}
