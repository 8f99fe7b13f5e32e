package io.cleave.lab.audit;

import io.cleave.core.table.EngineKind;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.GatewayProcess;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.net.Sandbox;
import io.cleave.lab.net.VirtualNetwork;
import io.cleave.lab.os.Folders;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A black-box audit of the documents' promises, which shares no workload, schedule or check with the rest of the lab.
 * The seed fixes the order of the episodes. Timing, and so the run, differs each time. See journal/audit.md.
 *
 * <p>Arguments: a folder for the logs, a seed, and the seconds of faults. Even seeds have a short retention, and
 * every third has slow gossip. Seeds from 100 up have more clients, and an {@link ShortcutFaults}'s episode before each other one.
 * From 800 up, a {@link EvictionFaults}'s comes before each of those, clocks jump, and new tails keep arriving.
 * Seeds from 1000 up add relays, a second gateway, consumer groups, lists, changes of retention, {@link VolumeFaults} and
 * a {@link RelayRace}. Those below 2000 leave out what 100 and 800 add, and the others treat every node as hot and
 * add {@link FailoverFaults}, a {@link TopicEditor}, {@link TopicRetention} and {@link Revocations}.
 *
 * <p>A further argument, {@code bookkeeper}, runs it on stock bookies. That leaves out the {@link EvictionFaults} and
 * {@link VolumeFaults}, since they damage the built-in engine's files. With {@code no-expiry}, an even seed keeps its
 * episodes but has the long retention, so that all of its records must be read back.
 */
public final class Audit {
    private static final long FIRST_HARSH_SEED = 100;
    private static final long FIRST_TRICKY_SEED = 800;
    private static final long FIRST_RELAYED_SEED = 1000;
    private static final long FIRST_SEED_WITH_EVERYTHING = 2000;

    private final Evidence evidence = new Evidence();
    private final Path folder;
    private final long seed;
    private final Duration length;
    private final Duration retention;
    private final EngineKind engine;

    private Audit(String[] arguments) {
        folder = Path.of(arguments[0]).toAbsolutePath();
        seed = Long.parseLong(arguments[1]);
        length = Duration.ofSeconds(Long.parseLong(arguments[2]));
        List<String> options = List.of(arguments).subList(3, arguments.length);
        retention = seed % 2 == 0 && !options.contains("no-expiry") ? Duration.ofSeconds(15) : Duration.ofDays(7);
        engine = options.contains("bookkeeper") ? EngineKind.BOOKKEEPER : EngineKind.BUILTIN;
    }

    public static void main(String[] arguments) throws InterruptedException {
        if (!Sandbox.isInside()) {
            System.exit(Sandbox.runWithOwnMounts(Audit.class, List.of(arguments)));
        }
        Audit audit = new Audit(arguments);
        try {
            audit.run();
        } catch (IOException | RuntimeException e) {
            audit.evidence.unfinished = e.toString();
            e.printStackTrace(System.out);
        }
        // This also ends the cluster and the clients.
        System.exit(Verdict.print(audit.evidence, audit.retention, audit.seed, audit.folder) ? 0 : 1);
    }

    private ClusterSpec spec(Path keys) {
        ClusterSpec spec = ClusterSpec.ofNodes(5)
                .withMachines(5)
                .withCoordinators(2)
                .withPartitions(5)
                .withRelief(true)
                .withEngine(engine)
                .with(Setting.RETENTION, retention.toSeconds() + "s")
                .with(Setting.REPAIR_DELAY, "3s")
                .with(Setting.LEASE, "3s")
                .with(Setting.GRACE, "3s")
                .with(Setting.GOSSIP_DELAY, seed % 3 == 0 ? "400ms" : "0s")
                .securedBy(keys);
        if (seed >= FIRST_SEED_WITH_EVERYTHING) {
            spec = spec.with(Setting.HOT_ABOVE, "1").with(Setting.FOLLOW_ABOVE, "1");
        }
        return seed >= FIRST_RELAYED_SEED ? spec.with(Setting.RELAY_ABOVE, "1") : spec;
    }

    private boolean includes(long firstSeed) {
        return seed >= firstSeed && (seed < FIRST_RELAYED_SEED || seed >= FIRST_SEED_WITH_EVERYTHING);
    }

    private void run() throws IOException, InterruptedException {
        Path keys = Folders.create(folder).resolve("keys");
        VirtualNetwork network = new VirtualNetwork(seed);
        LocalCluster cluster = LocalCluster.start(folder, spec(keys), network);
        OwnClients own = new OwnClients(cluster, evidence, seed);
        StockClients stock = new StockClients(cluster.bootstrapServers(), keys, evidence, seed);
        OperatorActions operator = new OperatorActions(cluster, evidence);
        Workers makers = new Workers(evidence);
        Workers watchers = new Workers(evidence);

        own.writeColdTopics();
        own.startWriters(makers);
        stock.startWriters(makers);
        own.startReaders(watchers);
        Workers.rest(2000);
        stock.startReaders(watchers);
        StockClients behindGateways = new StockClients(startGateways(cluster, makers), keys, evidence, seed);
        behindGateways.startBehindGateway(makers, watchers);
        watchers.repeat("looker", 100, operator::look);
        FaultInjector injector = new FaultInjector(cluster, network, operator, evidence, seed);
        RandomGenerator whims = new SplittableRandom(seed);
        makers.repeat("meddler", 400, () -> operator.meddle(whims));

        List<Runnable> turns = List.of(injector::episode);
        if (includes(FIRST_HARSH_SEED)) {
            ShortcutFaults ambusher = new ShortcutFaults(cluster, injector, operator, own, evidence, seed);
            turns = before(turns, () -> injector.playOnceServing(ambusher.draw()));
            new ProducerEviction(cluster.endpoints(), own, stock, evidence, seed).start(makers);
            RecreatedTopicReader.start(makers, cluster.endpoints(), evidence);
        }
        if (includes(FIRST_TRICKY_SEED)) {
            if (engine == EngineKind.BUILTIN) {
                EvictionFaults trickster =
                        new EvictionFaults(cluster, network, injector, operator, own, evidence, seed);
                turns = before(turns, () -> injector.playOnceServing(trickster.draw()));
            }
            LateTail.start(makers, own, evidence, seed);
            Clocks.start(makers, cluster, evidence, seed);
        }
        GroupClients groups = new GroupClients(evidence, seed % 2 == 0);
        if (seed >= FIRST_RELAYED_SEED) {
            groups.start(makers, watchers, List.of(stock, behindGateways));
            if (engine == EngineKind.BUILTIN) {
                VolumeFaults volumes = new VolumeFaults(cluster, injector, evidence, seed);
                turns = before(turns, () -> injector.playOnceServing(volumes.draw()));
            }
            RelayRace race = new RelayRace(cluster, network, own, evidence, seed);
            turns = new ArrayList<>(turns);
            turns.add(0, () -> injector.playOnceServing(race::play));
            behindGateways.startKcatWriter(makers, "kcat-gateway");
            behindGateways.startKcatReader("kcat-gateway");
            new Listers(evidence).start(makers, cluster, own, List.of(stock, behindGateways));
            RetentionChanges.start(makers, cluster, retention, evidence, seed);
            PartitionedTopics.start(makers, List.of(stock, behindGateways), own, evidence);
        }

        if (seed >= FIRST_SEED_WITH_EVERYTHING) {
            TopicEditor.start(makers, stock, behindGateways, cluster, evidence, seed % 2 == 0, seed);
            TopicRetention.start(makers, stock, cluster, evidence);
            Revocations.start(makers, cluster, evidence);
            FailoverFaults failovers = new FailoverFaults(cluster, network, injector, evidence, seed);
            turns = new ArrayList<>(turns);
            for (int turn : List.of(turns.size() / 2, 0)) {
                turns.add(turn, () -> injector.playOnceServing(failovers.draw()));
            }
        }

        long until = System.nanoTime() + length.toNanos();
        for (int turn = 0; until - System.nanoTime() > 0; turn++) {
            turns.get(turn % turns.size()).run();
        }
        evidence.tell("no more faults");
        makers.finish();
        injector.await("every append is answered", () -> evidence.answers.size() == evidence.sent.size());
        injector.awaitNoOpenSplit();
        injector.awaitWhole();
        if (seed >= FIRST_RELAYED_SEED && seed % 2 == 1) {
            groups.awaitEnds(own.ends(ValueSource.HOT));
        }
        watchers.finish();
        evidence.tell("all is answered and repaired");
        own.awaitTail();
        evidence.tell("reading back");
        own.readBack();
        evidence.tell("the servers logged " + signsIn(cluster));
    }

    /** Returns their addresses, for {@code bootstrap.servers}. */
    private String startGateways(LocalCluster cluster, Workers workers) {
        List<String> addresses = new ArrayList<>();
        for (int i = 0; i < (seed >= FIRST_RELAYED_SEED ? 2 : 1); i++) {
            GatewayProcess gateway = cluster.startGateway();
            RandomGenerator mishaps = new SplittableRandom(~seed + i);
            workers.repeat(gateway.name() + "-faults", 0, () -> disturb(gateway, mishaps, evidence));
            addresses.add(gateway.address().toString());
        }
        return String.join(",", addresses);
    }

    /** On a schedule of its own, so that it falls into the cluster's faults at any point. */
    static void disturb(GatewayProcess gateway, RandomGenerator random, Evidence evidence) {
        Workers.rest(random.nextInt(2_000, 8_000));
        if (!gateway.isRunning()) {
            evidence.complain(gateway.name() + " exited by itself");
        }
        if (random.nextBoolean()) {
            evidence.tell(gateway.name() + " is killed");
            gateway.kill();
            gateway.start();
        } else {
            evidence.tell(gateway.name() + " is paused");
            gateway.pause();
            Workers.rest(random.nextInt(2_000));
            gateway.resume();
        }
    }

    private static List<Runnable> before(List<Runnable> turns, Runnable extra) {
        return turns.stream().flatMap(turn -> Stream.of(extra, turn)).toList();
    }

    /** No rule rests on these. They show whether the faults reached what they were aimed at. */
    private static Map<String, Long> signsIn(LocalCluster cluster) {
        return Stream.of(
                        "its process has gone",
                        "silent for",
                        "it is hot",
                        "- follows the log",
                        "doesn't answer",
                        "index is damaged",
                        "has all of ledger",
                        "have expired")
                .collect(Collectors.toMap(
                        sign -> sign,
                        sign -> cluster.processes().stream()
                                .mapToLong(
                                        process -> process.folder().logged(sign).size())
                                .sum()));
    }
}
