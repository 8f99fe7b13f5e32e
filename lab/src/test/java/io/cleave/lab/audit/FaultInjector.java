package io.cleave.lab.audit;

import io.cleave.core.table.Phase;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.net.Party;
import io.cleave.lab.net.VirtualNetwork;
import io.cleave.lab.os.Threads;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.SplitView;
import io.cleave.server.admin.api.StatusView;
import io.cleave.server.config.Role;
import io.cleave.server.config.Setting;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;

/**
 * Breaks the cluster in every way that docs/concepts/guarantees.md says it survives, one episode after another. Each episode
 * undoes its faults, but the next doesn't wait for the cluster to recover. The one exception is the documented one: a
 * node's disk is spoiled only when no ledger is short of copies.
 */
final class FaultInjector {
    private static final Duration TIMEOUT = Duration.ofSeconds(100);

    private final LocalCluster cluster;
    private final VirtualNetwork network;
    private final OperatorActions operator;
    private final Evidence evidence;
    private final AdminClient admin;
    private final Random random;

    /** The only store member whose disk is ever spoiled, since two at once aren't tolerated. */
    private final ServerProcess unluckyMember;

    private final EpisodeSchedule deck;
    private final ArrayDeque<Runnable> repairs = new ArrayDeque<>();

    FaultInjector(
            LocalCluster cluster, VirtualNetwork network, OperatorActions operator, Evidence evidence, long seed) {
        this.cluster = cluster;
        this.network = network;
        this.operator = operator;
        this.evidence = evidence;
        this.admin = cluster.admin(Duration.ofSeconds(3));
        this.random = new Random(new SplittableRandom(seed).nextLong());
        this.unluckyMember = Workers.any(cluster.storeMembers(), random);
        cluster.nodes().forEach(ServerProcess::saveDisk);
        unluckyMember.saveDisk();
        this.deck = new EpisodeSchedule(
                random,
                this::atHandOver,
                this::atHandOver,
                this::atHandOver,
                this::atHandOver,
                this::oneAfterAnother,
                this::oneAfterAnother,
                this::stutter,
                this::spoilNode,
                this::spoilNode,
                this::spoilStore,
                this::restartAll,
                this::loseNodeUntilRepaired,
                this::drain,
                this::stopGently);
    }

    void episode() {
        play(deck.draw());
    }

    /** For an episode that is aimed at a cluster which is serving. */
    void playOnceServing(Runnable episode) {
        play(() -> {
            awaitServing();
            episode.run();
        });
    }

    private void awaitServing() {
        await("it serves", () -> admin.status().serving());
    }

    /** Runs an episode, and then undoes its faults. */
    private void play(Runnable episode) {
        try {
            episode.run();
        } catch (AdminException e) {
            evidence.tell("cut short: " + e.getMessage());
        }
        undoFaults();
        if (random.nextInt(3) > 0) {
            awaitServing();
        }
        rest(1500);
    }

    void undoFaults() {
        while (!repairs.isEmpty()) {
            undoOldestFault();
        }
        for (ServerProcess process : cluster.processes()) {
            if (process.hasCrashed()) {
                evidence.complain(process + " exited by itself");
            }
            process.start();
        }
        evidence.tell("  faults undone");
    }

    void undoOldestFault() {
        repairs.remove().run();
    }

    /** Its bookie gets nothing from the other nodes, so their entries are saved on two disks only. */
    void lag(ServerProcess node) {
        evidence.tell("%s lags".formatted(node));
        List<ServerProcess> stock = cluster.bookiesBeside(List.of(node));
        disturb(network.cutPort(
                stock.isEmpty() ? only(node) : Party.of(stock),
                Party.of(others(node)),
                node.config().address(Setting.BOOKIE_PORT).port()));
    }

    /** Strikes the parties to a hand-over in mid-copy, or within moments of its cutover. */
    private void atHandOver() {
        awaitServing();
        boolean inCopy = random.nextInt(4) == 0;
        repairs.add(() -> await("held splits are released", () -> {
            operator.releaseAll();
            return true;
        }));
        List<SplitView> begun = new ArrayList<>();
        await("a hand-over begins", () -> begun.add(operator.begin(random, inCopy ? 150 : 0, true)));
        SplitView split = begun.get(0);
        ServerProcess source = cluster.node(split.source());
        ServerProcess destination = split.children().stream()
                .filter(SplitView.ChildView::moves)
                .map(child -> cluster.node(child.node()))
                .findFirst()
                .orElse(source);
        ServerProcess holder = leaseHolder();
        List<ServerProcess> victims = Workers.any(
                List.of(
                        List.of(source),
                        List.of(destination),
                        List.of(holder),
                        List.of(source, destination),
                        List.of(source, holder),
                        List.of(destination, holder)),
                random);
        Workers.rest(700);
        admin.hold(split.id(), false);
        if (!inCopy) {
            Threads.await(
                    Duration.ofSeconds(2),
                    Duration.ZERO,
                    () -> admin.split(split.id()).phase() != Phase.INTENT);
            rest(random.nextBoolean() ? 1 : 25);
        }
        victims.stream().distinct().forEach(this::strike);
        evidence.tell("  that was at %s %d, from %s to %s".formatted(split.kind(), split.id(), source, destination));
        rest(6000);
    }

    /** The second and third often hit an heir while it takes over. */
    private void oneAfterAnother() {
        List<ServerProcess> victims = new ArrayList<>(cluster.processes());
        Collections.shuffle(victims, random);
        for (ServerProcess victim : victims.subList(0, 3)) {
            strike(victim);
            rest(3000);
        }
    }

    /** Pauses of about the time that a node may be silent, so that it wakes while it is being evicted. */
    private void stutter() {
        evidence.tell("nodes stutter");
        for (int i = 0; i < 5; i++) {
            ServerProcess node = Workers.any(cluster.nodes(), random);
            node.pause();
            Workers.rest(900 + random.nextInt(500));
            node.resume();
            rest(500);
        }
    }

    /** While the spoiled node comes back, another that may hold the only complete copy is away. */
    private void spoilNode() {
        ServerProcess node = Workers.any(cluster.nodes(), random);
        ServerProcess other = Workers.any(others(node), random);
        awaitWhole();
        if (random.nextBoolean()) {
            node.saveDisk();
        }
        lag(other);
        rest(1500);
        spoil(node);
        undoOldestFault();
        node.start();
        strike(Workers.any(others(node), random));
        Workers.rest(3000 + random.nextInt(4000));
    }

    private void spoilStore() {
        spoil(unluckyMember);
        unluckyMember.start();
        strike(Workers.any(cluster.storeMembers(), random));
        rest(6000);
    }

    void restartAll() {
        ServerProcess node = Workers.any(cluster.nodes(), random);
        boolean spoiling = random.nextBoolean();
        if (spoiling) {
            awaitWhole();
        }
        evidence.tell("everything is killed");
        cluster.processes().forEach(ServerProcess::kill);
        if (spoiling) {
            spoil(node);
            spoil(unluckyMember);
        }
        List<ServerProcess> order = new ArrayList<>(cluster.processes());
        Collections.shuffle(order, random);
        for (ServerProcess process : order) {
            process.start();
            rest(400);
        }
    }

    private void loseNodeUntilRepaired() {
        ServerProcess node = Workers.any(cluster.nodes(), random);
        awaitWhole();
        spoil(node);
        Workers.rest(4000);
        await(
                "repair replaces " + node,
                () -> admin.status().serving() && admin.copies().shortLedgers() == 0);
        // No copy counts on the first any more, so a second may go.
        spoil(Workers.any(others(node), random));
    }

    /** A drained node may be switched off, and so its disk doesn't count as a loss. */
    private void drain() {
        int id = random.nextInt(cluster.nodes().size());
        awaitWhole();
        evidence.tell("node-%d is drained".formatted(id));
        repairs.add(() -> await("it is undrained", () -> !admin.drain(id, false).draining()));
        admin.drain(id, true);
        awaitDrained(id);
        spoil(cluster.node(id));
        spoil(Workers.any(others(cluster.node(id)), random));
        cluster.nodes().forEach(ServerProcess::start);
    }

    void awaitDrained(int id) {
        await(
                "it is drained",
                () -> admin.copies().draining().getOrDefault(id, 1) == 0
                        && admin.partitions().stream().noneMatch(partition -> partition.owner() == id));
        awaitWhole();
    }

    private void stopGently() {
        ServerProcess node = Workers.any(cluster.nodes(), random);
        evidence.tell(node + " is told to stop");
        node.stop();
    }

    void strike(ServerProcess victim) {
        Party rest = new Party(cluster.processes(), random.nextBoolean()).without(only(victim));
        int kind = random.nextInt(7);
        String what = switch (kind) {
            case 0, 1 -> {
                victim.kill();
                yield "killed";
            }
            case 2, 3 -> {
                pause(victim);
                yield "paused";
            }
            case 4 -> {
                disturb(network.cut(only(victim), rest, random.nextBoolean()));
                yield "unheard by " + rest;
            }
            case 5 -> {
                disturb(network.cut(rest, only(victim), true));
                yield "deaf to " + rest;
            }
            default -> {
                // It can still write its log and answer clients, but can't learn that it has been deposed.
                List<ServerProcess> control = new ArrayList<>(cluster.storeMembers());
                control.addAll(cluster.coordinators());
                disturb(network.cut(only(victim), Party.of(control).without(only(victim)), false));
                int peerPort =
                        cluster.node(0).config().address(Setting.PEER_PORT).port();
                disturb(network.cutPort(only(victim), Party.of(others(victim)), peerPort));
                yield "cut off from news";
            }
        };
        evidence.tell(victim + " is " + what);
        if (victim.has(Role.NODE)) {
            cluster.bookiesBeside(List.of(victim)).forEach(this::strike);
        }
    }

    private void spoil(ServerProcess process) {
        boolean old = random.nextBoolean();
        process.kill();
        if (old) {
            process.rollBackDisk();
        } else {
            process.emptyDisk();
        }
        evidence.tell("%s is killed, and its disk is %s".formatted(process, old ? "old" : "empty"));
        if (process.has(Role.NODE)) {
            cluster.bookies().stream().findFirst().ifPresent(this::emptyStockBookie);
        }
    }

    /**
     * It is always the same one, since Cleave can't see when BookKeeper has refilled it. It is never rolled back, which
     * docs/concepts/guarantees.md says that stock bookies don't survive.
     */
    private void emptyStockBookie(ServerProcess bookie) {
        bookie.kill();
        bookie.emptyDisk();
        bookie.start();
        evidence.tell(bookie + " is restarted, and its disk is empty");
    }

    void pause(ServerProcess victim) {
        victim.pause();
        repairs.add(victim::resume);
    }

    void disturb(VirtualNetwork.Disturbance fault) {
        fault.begin().run();
        repairs.add(fault.end());
    }

    /** Until every node has joined in its present life, and every ledger has three checked copies. */
    void awaitWhole() {
        await("it is whole", () -> {
            StatusView status = admin.status();
            return status.serving()
                    && status.nodes().stream()
                            .allMatch(node ->
                                    node.draining() || (node.live() && node.silentMs() >= 0 && node.silentMs() < 500))
                    && admin.copies().shortLedgers() == 0;
        });
    }

    /** A copy may take as long as its pace asks. So those that kept their pace get a second wait, while they keep it. */
    void awaitNoOpenSplit() {
        long began = System.nanoTime();
        Map<Long, Long> copiedBefore = new HashMap<>();
        try {
            await("no split is open", () -> {
                if (copiedBefore.isEmpty()) {
                    openSplits().forEach(split -> copiedBefore.put(split.id(), copied(split)));
                }
                return admin.status().openSplits() == 0;
            });
        } catch (IllegalStateException inVain) {
            List<SplitView> open = openSplits();
            if (open.isEmpty() || !open.stream().allMatch(split -> keptItsPace(split, copiedBefore, began))) {
                throw inVain;
            }
            evidence.tell("paced copies go on: " + open);
            awaitPacedCopies(copiedBefore, began);
        }
    }

    private void awaitPacedCopies(Map<Long, Long> copiedBefore, long began) {
        List<SplitView> behind = new ArrayList<>();
        await("the paced copies have ended", () -> {
            openSplits().stream()
                    .filter(split -> copiedBefore.containsKey(split.id()) && !keptItsPace(split, copiedBefore, began))
                    .forEach(behind::add);
            return !behind.isEmpty() || admin.status().openSplits() == 0;
        });
        if (!behind.isEmpty()) {
            throw new IllegalStateException("open for longer than their pace asks: " + behind);
        }
    }

    /** Three quarters of it, since a node's timer makes each pull a little late. */
    private static boolean keptItsPace(SplitView split, Map<Long, Long> copiedBefore, long began) {
        Long before = copiedBefore.get(split.id());
        double least = 0.75 * split.topicsPerSecond() * (System.nanoTime() - began) / 1e9;
        return before != null && least > 0 && copied(split) - before >= least;
    }

    List<SplitView> openSplits() {
        return admin.splits().stream()
                .filter(split -> TableRules.isOpen(split.phase()))
                .toList();
    }

    private static long copied(SplitView split) {
        return split.children().stream().mapToLong(SplitView.ChildView::copied).sum();
    }

    /** Ends the audit if it doesn't happen, since no fault is left to excuse that. */
    void await(String what, Callable<Boolean> condition) {
        if (!Threads.await(TIMEOUT, Duration.ofMillis(100), () -> {
            try {
                return condition.call();
            } catch (Exception away) {
                return false;
            }
        })) {
            throw new IllegalStateException("waited in vain until " + what + ": " + problems());
        }
    }

    /** An {@link AdminException} would only cut the episode short. */
    private String problems() {
        try {
            return admin.status().problems().toString();
        } catch (AdminException e) {
            return e.toString();
        }
    }

    /** The lab would give it the root that the store had before it was moved. */
    ServerProcess addNode() {
        ServerProcess added = cluster.addNode();
        added.kill();
        added.reconfigure(Map.of(Setting.STORE_ROOT, cluster.storeConfig().text(Setting.STORE_ROOT)));
        added.start();
        return added;
    }

    ServerProcess leaseHolder() {
        String address = admin.status().leaseHolderAdmin();
        return cluster.coordinators().stream()
                .filter(each ->
                        each.config().address(Setting.ADMIN_PORT).toString().equals(address))
                .findFirst()
                .orElseThrow();
    }

    List<ServerProcess> others(ServerProcess process) {
        return cluster.nodes().stream().filter(node -> !node.equals(process)).toList();
    }

    private static Party only(ServerProcess process) {
        return Party.of(List.of(process));
    }

    private void rest(int atMostMs) {
        Workers.rest(random.nextInt(atMostMs));
    }
}
