package io.cleave.lab.audit;

import com.google.common.collect.Maps;
import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.Readdressing;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.os.Folders;
import io.cleave.lab.os.Programs;
import io.cleave.lab.os.Threads;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.config.Setting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;

/**
 * Episodes in which nodes come back at the wrong address, with the wrong volume or none, or on a full one. No volume is
 * destroyed, and each is put back, so nothing may be lost.
 */
final class VolumeFaults {
    private static final Duration START_TIMEOUT = Duration.ofSeconds(20);

    private final LocalCluster cluster;
    private final FaultInjector injector;
    private final Evidence evidence;
    private final AdminClient admin;
    private final Random random;
    private final EpisodeSchedule deck;

    VolumeFaults(LocalCluster cluster, FaultInjector injector, Evidence evidence, long seed) {
        this.cluster = cluster;
        this.injector = injector;
        this.evidence = evidence;
        this.admin = cluster.admin(Duration.ofSeconds(3));
        this.random = new Random(new SplittableRandom(37 * seed).nextLong());
        this.deck = new EpisodeSchedule(
                random,
                this::swapAddresses,
                this::swapAddresses,
                this::startWithoutVolumes,
                this::swapVolumes,
                this::runAClone,
                () -> fillDisks(Duration.ofSeconds(2)));
    }

    Runnable draw() {
        return deck.draw();
    }

    /** They start one by one, so those that stayed up still know the old addresses. */
    private void swapAddresses() {
        List<ServerProcess> nodes = some(2 + random.nextInt(4));
        evidence.tell(nodes + " are killed, and get each other's addresses");
        nodes.forEach(ServerProcess::kill);
        Readdressing.rotate(nodes);
        Workers.rest(random.nextInt(Workers.any(List.of(100, 5000), random)));
        for (ServerProcess node : nodes) {
            node.start();
            Workers.rest(random.nextInt(1500));
        }
    }

    private void startWithoutVolumes() {
        injector.awaitWhole();
        List<ServerProcess> nodes = some(1 + random.nextInt(5));
        evidence.tell(nodes + " are killed, and start without their volumes");
        nodes.forEach(ServerProcess::kill);
        nodes.forEach(VolumeFaults::setVolumeAside);
        int gapMs = Workers.any(List.of(0, 0, 1500), random);
        for (ServerProcess node : nodes) {
            node.start();
            Workers.rest(gapMs);
        }
        Workers.rest(7000 + random.nextInt(4000));
        evidence.tell("  their volumes are put back");
        nodes.forEach(ServerProcess::kill);
        nodes.forEach(VolumeFaults::putVolumeBack);
    }

    private void swapVolumes() {
        List<ServerProcess> pair = some(2);
        evidence.tell(pair + " are killed, and start with each other's volumes");
        pair.forEach(ServerProcess::kill);
        pair.forEach(VolumeFaults::setVolumeAside);
        move(aside(pair.get(0)), pair.get(1).folder().data());
        move(aside(pair.get(1)), pair.get(0).folder().data());
        pair.forEach(ServerProcess::start);
        injector.await("both refuse to start", () -> pair.stream().allMatch(ServerProcess::hasCrashed));
        move(pair.get(1).folder().data(), aside(pair.get(0)));
        move(pair.get(0).folder().data(), aside(pair.get(1)));
        pair.forEach(VolumeFaults::putVolumeBack);
        pair.forEach(ServerProcess::start);
    }

    /** Another machine runs a copy of a node, which takes over while the original is paused. Then both run. */
    private void runAClone() {
        injector.awaitWhole();
        List<ServerProcess> pair = some(2);
        ServerProcess original = pair.get(0);
        ServerProcess clone = pair.get(1);
        evidence.tell("%s is killed, and comes back as a clone of %s".formatted(clone, original));
        Map<Setting, String> ownIdentity = identityOf(clone);
        clone.kill();
        setVolumeAside(clone);
        original.freeze();
        Folders.copy(original.folder().data(), clone.folder().data());
        original.resume();
        clone.reconfigure(identityOf(original));
        int starts = timesLogged(clone, "started as");
        int joins = timesLogged(clone, "joined as");
        clone.start();
        injector.await("the clone has started", () -> timesLogged(clone, "started as") > starts);
        Workers.rest(random.nextInt(2000));

        original.pause();
        boolean joined =
                Threads.await(START_TIMEOUT, Duration.ofMillis(50), () -> timesLogged(clone, "joined as") > joins);
        evidence.tell(joined ? "  the clone has joined" : "  the clone hasn't joined");
        Workers.rest(random.nextInt(2000));
        original.resume();
        Workers.rest(1000 + random.nextInt(2000));

        pair.forEach(ServerProcess::kill);
        clone.reconfigure(ownIdentity);
        putVolumeBack(clone);
        pair.forEach(ServerProcess::start);
    }

    void fillDisks(Duration beforeTheStrike) {
        whileFull(some(Workers.any(List.of(3, 4, 5, 5), random)), () -> {
            Workers.rest(beforeTheStrike.toMillis());
            injector.strike(Workers.any(cluster.nodes(), random));
            Workers.rest(3000);
            injector.undoFaults();
            readSomethingOfEveryOwner();
        });
    }

    /** Two full disks give their copies to emptier ones and delete them. Somebody is struck whenever one has just moved. */
    void shedCopies() {
        List<ServerProcess> givers = some(2);
        IntSupplier moved = () -> givers.stream()
                .mapToInt(node -> timesLogged(node, "whose disk is emptier"))
                .sum();
        whileFull(givers, () -> {
            evidence.tell(injector.addNode() + " is added");
            for (int strikes = 0; strikes < 6; strikes++) {
                int before = moved.getAsInt();
                if (!Threads.await(START_TIMEOUT, Duration.ofMillis(5), () -> moved.getAsInt() > before)) {
                    break;
                }
                Workers.rest(random.nextInt(100));
                injector.strike(Workers.any(
                        Workers.any(List.of(givers, cluster.nodes(), cluster.processes()), random), random));
                Workers.rest(random.nextInt(5000));
                injector.undoFaults();
            }
            evidence.tell("  %d copies have moved".formatted(moved.getAsInt()));
        });
    }

    /** A volume is made full by shrinking it to less than its files and the reserve of 1 GiB. */
    private void whileFull(List<ServerProcess> nodes, Runnable episode) {
        evidence.tell(nodes + " are killed, and move to volumes that then fill up");
        for (ServerProcess node : nodes) {
            node.kill();
            setVolumeAside(node);
            shell(node, "mkdir $0 && mount -t tmpfs -o size=8g small $0 && cp -a $1/. $0 && rm -r $1");
        }
        Map<ServerProcess, Integer> joins = Maps.toMap(nodes, node -> timesLogged(node, "joined as"));
        nodes.forEach(ServerProcess::start);
        try {
            // A node reads its volume's size when it starts, and sizes its reserve by that.
            nodes.forEach(node -> injector.await(
                    node + " has joined", () -> timesLogged(node, "joined as") > joins.getOrDefault(node, 0)));
            nodes.forEach(node -> shell(node, "mount -o remount,size=$(($(du -sm $0 | cut -f1) + 900))m $0"));
            injector.await(
                    "status says that a disk is full",
                    () -> admin.status().problems().stream().anyMatch(problem -> problem.contains("disk full")));
            episode.run();
            nodes.forEach(node -> shell(node, "mount -o remount,size=8g $0"));
            injector.await(
                    "it serves, now that there is room", () -> admin.status().serving());
        } finally {
            nodes.forEach(ServerProcess::kill);
            for (ServerProcess node : nodes) {
                node.awaitExit();
                shell(node, "cp -a $0 $1 && umount $0");
                putVolumeBack(node);
            }
        }
    }

    private void readSomethingOfEveryOwner() {
        try (CleaveClient reader =
                cluster.endpoints().connect(ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(100)))) {
            reader.readAll(ValueSource.COLD.subList(0, 200), record -> {}).join();
            evidence.tell("  reads go on while the disks are full");
        }
    }

    private List<ServerProcess> some(int count) {
        List<ServerProcess> nodes = new ArrayList<>(cluster.nodes());
        Collections.shuffle(nodes, random);
        return nodes.subList(0, count);
    }

    private static Map<Setting, String> identityOf(ServerProcess node) {
        return Map.of(
                Setting.NODE_ID, node.config().text(Setting.NODE_ID),
                Setting.NODE_MACHINE, node.config().text(Setting.NODE_MACHINE));
    }

    private static int timesLogged(ServerProcess process, String text) {
        return process.folder().logged(text).size();
    }

    private static void setVolumeAside(ServerProcess node) {
        node.awaitExit();
        move(Folders.create(node.folder().data()), aside(node));
    }

    private static void putVolumeBack(ServerProcess node) {
        node.emptyDisk();
        move(aside(node), node.folder().data());
    }

    private static Path aside(ServerProcess node) {
        return node.folder().path().resolve("volume");
    }

    private static void move(Path from, Path to) {
        Programs.run(List.of("mv", "-T", from.toString(), to.toString()), "");
    }

    /** In the script, $0 is the node's data folder, and $1 the place where it can be set aside. */
    private static void shell(ServerProcess node, String script) {
        Programs.run(
                List.of(
                        "sh",
                        "-c",
                        script,
                        node.folder().data().toString(),
                        aside(node).toString()),
                "");
    }
}
