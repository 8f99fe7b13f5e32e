package io.cleave.lab.audit;

import io.cleave.lab.audit.Evidence.Fate;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.net.Sandbox;
import io.cleave.lab.net.Switchboard;
import io.cleave.lab.os.Folders;
import io.cleave.server.admin.api.SplitView;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A black-box audit of the documents' promises, which shares no workload, schedule or check with the rest of the lab.
 * The seed fixes the order of the episodes. Timing, and so the run, differs each time. See journal/audit.md.
 *
 * <p>Arguments: a folder for the logs, a seed, and the seconds of faults. Even seeds have a short retention, and
 * every third has slow gossip. Seeds from 100 up have more clients, and an {@link Ambusher}'s episode before each other one.
 * From 800 up, a {@link Trickster}'s comes before each of those, clocks jump, and new tails keep arriving.
 */
public final class Audit {
    private static final long FIRST_HARSH_SEED = 100;
    private static final long FIRST_TRICKY_SEED = 800;

    private final Evidence evidence = new Evidence();
    private final Path folder;
    private final long seed;
    private final Duration length;
    private final Duration retention;

    private Audit(String[] arguments) {
        folder = Path.of(arguments[0]).toAbsolutePath();
        seed = Long.parseLong(arguments[1]);
        length = Duration.ofSeconds(Long.parseLong(arguments[2]));
        retention = seed % 2 == 0 ? Duration.ofSeconds(15) : Duration.ofDays(7);
    }

    public static void main(String[] arguments) throws InterruptedException {
        if (!Sandbox.isInside()) {
            System.exit(Sandbox.run(Audit.class, List.of(arguments)));
        }
        Audit audit = new Audit(arguments);
        try {
            audit.run();
        } catch (IOException | RuntimeException e) {
            audit.evidence.complain("the audit couldn't finish: " + e);
            e.printStackTrace(System.out);
        }
        // This also ends the cluster and the clients.
        System.exit(audit.judge() ? 0 : 1);
    }

    private ClusterSpec spec(Path keys) {
        return ClusterSpec.ofNodes(5)
                .withMachines(5)
                .withCoordinators(2)
                .withPartitions(5)
                .with(Setting.RETENTION, retention.toSeconds() + "s")
                .with(Setting.REPAIR_DELAY, "3s")
                .with(Setting.LEASE, "3s")
                .with(Setting.GRACE, "3s")
                .with(Setting.GOSSIP_DELAY, seed % 3 == 0 ? "400ms" : "0s")
                .securedBy(keys);
    }

    private void run() throws IOException, InterruptedException {
        Path keys = Folders.create(folder).resolve("keys");
        Switchboard network = new Switchboard(seed);
        LocalCluster cluster = LocalCluster.start(folder, spec(keys), network);
        OwnClients own = new OwnClients(cluster, evidence, seed);
        StockClients stock = new StockClients(cluster, keys, evidence, seed);
        Meddler meddler = new Meddler(cluster, evidence);
        Crew makers = new Crew(evidence);
        Crew watchers = new Crew(evidence);

        own.writeColdTopics();
        own.startWriters(makers);
        stock.startWriters(makers);
        own.startReaders(watchers);
        Crew.rest(2000);
        stock.startReaders(watchers);
        watchers.repeat("looker", 100, meddler::look);
        Saboteur saboteur = new Saboteur(cluster, network, meddler, evidence, seed);
        RandomGenerator whims = new SplittableRandom(seed);
        makers.repeat("meddler", 400, () -> meddler.meddle(whims));

        List<Runnable> turns = List.of(saboteur::episode);
        if (seed >= FIRST_HARSH_SEED) {
            Ambusher ambusher = new Ambusher(cluster, saboteur, meddler, own, evidence, seed);
            turns = before(turns, () -> saboteur.playOnceServing(ambusher.draw()));
            new Crowd(cluster.doors(), own, stock, evidence, seed).start(makers);
            Mourner.start(makers, cluster.doors(), evidence);
        }
        if (seed >= FIRST_TRICKY_SEED) {
            Trickster trickster = new Trickster(cluster, network, saboteur, meddler, own, evidence, seed);
            turns = before(turns, () -> saboteur.playOnceServing(trickster.draw()));
            Latecomer.start(makers, own, evidence, seed);
            Clocks.start(makers, cluster, evidence, seed);
        }

        long until = System.nanoTime() + length.toNanos();
        for (int turn = 0; until - System.nanoTime() > 0; turn++) {
            turns.get(turn % turns.size()).run();
        }
        evidence.tell("no more faults");
        makers.finish();
        saboteur.await("every append is answered", () -> evidence.answers.size() == evidence.sent.size());
        saboteur.awaitNoOpenSplit();
        saboteur.awaitWhole();
        watchers.finish();
        evidence.tell("all is answered and repaired");
        own.awaitTail();
        evidence.tell("reading back");
        own.readBack();
        evidence.tell("the servers logged " + signsIn(cluster));
    }

    private static List<Runnable> before(List<Runnable> turns, Runnable extra) {
        return turns.stream().flatMap(turn -> Stream.of(extra, turn)).toList();
    }

    /** No rule rests on these. They show whether the faults reached what they were aimed at. */
    private static Map<String, Long> signsIn(LocalCluster cluster) {
        return Stream.of("its process has gone", "silent for", "index is damaged", "has all of ledger", "have expired")
                .collect(Collectors.toMap(
                        sign -> sign,
                        sign -> cluster.processes().stream()
                                .mapToLong(
                                        process -> process.folder().logged(sign).size())
                                .sum()));
    }

    private boolean judge() {
        List<String> findings = new ArrayList<>(evidence.complaints);
        findings.addAll(RecordRules.check(evidence, retention));
        findings.addAll(TableRules.check(evidence));
        summarise();
        findings.stream()
                .collect(Collectors.groupingBy(
                        finding -> finding.substring(0, Math.max(0, finding.indexOf(':'))),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .forEach((kind, all) -> {
                    System.out.printf("FOUND %d times: %s%n", all.size(), kind);
                    all.stream().limit(5).forEach(finding -> System.out.println("    " + finding));
                });
        System.out.printf("seed %d: %s%n", seed, findings.isEmpty() ? "PASSED" : "FAILED, see " + folder);
        return findings.isEmpty();
    }

    private void summarise() {
        Map<Long, SplitView> splits = new HashMap<>();
        evidence.looks.forEach(look -> look.splits().forEach(split -> splits.put(split.id(), split)));
        System.out.println("appends: "
                + count(
                        evidence.answers,
                        answer -> answer.sent().writer().replaceAll("\\d+$", "")
                                + (answer.fate() == Fate.ACKNOWLEDGED ? "" : " " + answer.fate())));
        System.out.println("read: "
                + count(
                        evidence.steps,
                        step -> step instanceof Evidence.Start
                                ? "expiries"
                                : step.reader().replaceAll("-\\d+", "")));
        System.out.println("changes: " + count(splits.values(), split -> split.kind() + " " + split.phase()));
        System.out.printf(
                "%d ends, %d deletions, %d commits, %d fences%n",
                evidence.ends.size(),
                evidence.deleted.size(),
                evidence.commits.size(),
                count(evidence.commits, commit -> Long.toString(commit.fence())).size());
    }

    private static <T> Map<String, Long> count(Collection<T> things, Function<T, String> kind) {
        return things.stream().collect(Collectors.groupingBy(kind, TreeMap::new, Collectors.counting()));
    }
}
