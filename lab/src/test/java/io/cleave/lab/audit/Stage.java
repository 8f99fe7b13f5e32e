package io.cleave.lab.audit;

import io.cleave.core.access.Quota;
import io.cleave.core.access.Right;
import io.cleave.core.access.Scope;
import io.cleave.core.ring.Address;
import io.cleave.lab.agent.SlowSyncs;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.GatewayProcess;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.net.Sandbox;
import io.cleave.lab.net.VirtualNetwork;
import io.cleave.lab.os.Folders;
import io.cleave.lab.os.Programs;
import io.cleave.lab.os.Threads;
import io.cleave.server.admin.api.QuotaView;
import io.cleave.server.admin.api.RetentionOrder;
import io.cleave.server.admin.api.ScopeView;
import io.cleave.server.admin.api.SplitView;
import io.cleave.server.admin.api.TokenOrder;
import io.cleave.server.config.Setting;
import io.cleave.server.security.KeyFolder;
import io.cleave.server.security.TokenFiles;
import io.cleave.server.security.Tokens;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * A secure cluster with a gateway, whose partitions are split, moved and merged while named episodes of faults are played.
 * An audit adds its clients and rules. lab/episodes.sh lists the episodes.
 *
 * <p>Arguments: a folder for the logs, a seed, the seconds of faults, and the episodes to play in turn, with commas between.
 * Every third seed has slow gossip. Seeds from 100 up have three zones and the default lease, and their slow gossip takes 6 s.
 */
final class Stage {
    /** So short that kept records are rewritten all the time. */
    static final Duration RETENTION = Duration.ofSeconds(10);

    private static final long FIRST_SEED_WITH_ZONES = 100;

    private static final int BALLAST_TOPICS = 150_000;

    /** Their effect lasts, so they are played only in the first round. */
    private static final Set<String> ONCE = Set.of("ballast", "sluggish", "hot");

    interface Play {
        void on(Stage stage) throws Exception;
    }

    final Evidence evidence;
    final Path folder;
    final Path keys;
    final long seed;
    final Random random;
    final VirtualNetwork network;
    final LocalCluster cluster;
    final StockClients direct;
    final StockClients gateway;
    final OperatorActions operator;
    final FaultInjector injector;
    final VolumeFaults volumes;
    final Restores restores;
    final Workers workers;

    /** Empty until the episode of that name. */
    private final List<Ballast> ballast = new ArrayList<>();

    private final Duration length;
    private final List<String> turns;
    private final Map<String, Workers.Chore> episodes = new HashMap<>();

    private Stage(Evidence evidence, Path folder, long seed, Duration length, List<String> turns) throws IOException {
        this.evidence = evidence;
        this.folder = folder;
        this.seed = seed;
        this.length = length;
        this.turns = turns;
        random = new Random(new SplittableRandom(seed).nextLong());
        keys = Folders.create(folder).resolve("keys");
        network = new VirtualNetwork(seed);
        cluster = LocalCluster.start(folder, spec(keys, seed), network, SlowSyncs.jvmOptions(folder));
        direct = new StockClients(cluster.bootstrapServers(), keys, evidence, seed);
        gateway = new StockClients(cluster.startGateway().address().toString(), keys, evidence, seed);
        operator = new OperatorActions(cluster, evidence);
        injector = new FaultInjector(cluster, network, operator, evidence, seed);
        volumes = new VolumeFaults(cluster, injector, evidence, seed);
        restores = new Restores(cluster, injector, evidence, folder, ballast);
        workers = new Workers(evidence);
    }

    /** Runs {@code main} again in a sandbox, and exits with the verdict. */
    static void run(Class<?> main, String[] arguments, Play play) throws InterruptedException {
        if (!Sandbox.isInside()) {
            System.exit(Sandbox.runWithOwnMounts(main, List.of(arguments)));
        }
        Evidence evidence = new Evidence();
        Path folder = Path.of(arguments[0]).toAbsolutePath();
        long seed = Long.parseLong(arguments[1]);
        Duration length = Duration.ofSeconds(Long.parseLong(arguments[2]));
        try {
            Stage stage = new Stage(evidence, folder, seed, length, List.of(arguments[3].split(",", -1)));
            stage.addCommonEpisodes();
            play.on(stage);
        } catch (Exception e) {
            evidence.unfinished = e.toString();
            e.printStackTrace(System.out);
        }
        // This also ends the cluster and the clients.
        System.exit(Verdict.print(evidence, RETENTION, seed, folder) ? 0 : 1);
    }

    private static ClusterSpec spec(Path keys, long seed) {
        boolean zoned = seed >= FIRST_SEED_WITH_ZONES;
        String slowGossip = zoned ? "6s" : "400ms";
        return ClusterSpec.ofNodes(zoned ? 6 : 5)
                .withZones(zoned ? 3 : 0)
                .withMachines(9)
                .withCoordinators(zoned ? 3 : 2)
                .withPartitions(5)
                .withRelief(true)
                .with(Setting.RETENTION, RETENTION.toSeconds() + "s")
                .with(Setting.REPAIR_DELAY, "3s")
                .with(Setting.LEASE, zoned ? "5s" : "3s")
                .with(Setting.GRACE, "3s")
                .with(Setting.GOSSIP_DELAY, seed % 3 == 0 ? slowGossip : "0s")
                .securedBy(keys);
    }

    void add(String name, Workers.Chore episode) {
        episodes.put(name, episode);
    }

    private void addFault(String name, Runnable fault) {
        add(name, () -> injector.playOnceServing(fault));
    }

    private void addCommonEpisodes() throws IOException {
        FileCorrupter corrupter = new FileCorrupter(cluster, injector, evidence, random);
        add("calm", () -> Workers.rest(RETENTION.toMillis()));
        add("faults", injector::episode);
        add("move", restores::moveTheStore);
        add("gateway", () -> disturb(cluster.gateways().get(0)));
        add("keep", () -> setRetention(Duration.ofDays(7)));
        add(
                "rewrite",
                () -> cluster.admin()
                        .setRetention(new RetentionOrder(null, null, RETENTION.toMillis(), true, false, false)));
        add("lengthen", () -> {
            setRetention(random.nextBoolean() ? Duration.ofDays(7) : RETENTION.multipliedBy(2));
            Workers.rest(random.nextLong(RETENTION.toMillis()));
            setRetention(RETENTION);
        });
        addFault("strike", () -> {
            injector.strike(Workers.any(cluster.nodes(), random));
            Workers.rest(random.nextLong(random.nextInt(3) == 0 ? 3 * RETENTION.toMillis() : 3000));
        });
        addFault("restart", injector::restartAll);
        addFault(
                "damage",
                () -> Workers.any(List.<Runnable>of(corrupter::whileDown, corrupter::whileRunning), random)
                        .run());
        addFault("full", () -> volumes.fillDisks(RETENTION.multipliedBy(2)));
        addFault("shed", volumes::shedCopies);
        addFault("grow", () -> operator.standBackFor(this::strikeTheRebalancer));
        addFault("hang", this::hangADisk);
        addFault("power", new PowerLoss(this)::play);
        ScaleFaults scale = new ScaleFaults(this);
        addFault("stall", scale::stallTheLeaseHolder);
        addFault("rings", scale::changeTheRingOften);
        addFault("split-restart", scale::restartEverything);
        add("ballast", () -> ballast.add(new Ballast(cluster, evidence, BALLAST_TOPICS, seed)));
        HeirFaults heirs = new HeirFaults(this);
        add("sluggish", heirs::slowEverySync);
        addFault("heirs", heirs::strikeInTurn);
        addFault("heirs-restart", heirs::restartEverything);
        addFault("heirs-drain", heirs::strikeInADrain);
        add("hot", () -> ballast.forEach(Ballast::heatOneRange));
        SlowOwners slow = new SlowOwners(this);
        addFault("chase", slow::chase);
        addFault("slow-source", slow::slowTheSourceOfASplit);
        addFault("restrained", () -> operator.standBackFor(slow::slowAnOwnerThatMustKeepIt));
        ZoneFaults zones = new ZoneFaults(this);
        addFault("zone", zones::loseOne);
        addFault("two-zones", zones::loseTwo);
        if (turns.contains("hold")) {
            HeldRequests requests = new HeldRequests(evidence, random);
            requests.divert(cluster.gateways().get(0).address());
            for (Address node : cluster.kafkaAddresses()) {
                requests.divert(node);
            }
            addFault("hold", () -> requests.holdSomeFor(Duration.ofSeconds(40)));
        }
    }

    /** Returns once the last faults are undone, and the {@link #workers} have finished. */
    void playEpisodes(Duration calmBefore) throws Exception {
        List<String> unknown =
                turns.stream().filter(name -> !episodes.containsKey(name)).toList();
        if (!unknown.isEmpty()) {
            throw new IllegalArgumentException("no episodes are called " + unknown);
        }
        SplittableRandom whims = new SplittableRandom(seed);
        workers.repeat("meddler", 1200, () -> operator.meddle(whims));
        workers.repeat("looker", 300, operator::look);
        long until = System.nanoTime() + length.toNanos();
        for (int turn = 0; until - System.nanoTime() > 0 || turn < turns.size(); turn++) {
            String name = turns.get(turn % turns.size());
            if (turn >= turns.size() && ONCE.contains(name)) {
                continue;
            }
            // One unserved partition stops all expiry, so there must be time between the faults.
            Workers.rest(turn == 0 ? calmBefore.toMillis() : random.nextLong(RETENTION.toMillis() / 2));
            episodes.getOrDefault(name, () -> {}).run();
        }
        evidence.tell("no more faults");
        workers.finish();
        ballast.forEach(Ballast::finish);
    }

    /** Returns the folder with its clients' settings. */
    Path addTenant(String prefix, Quota quota) {
        Path own = Folders.create(folder.resolve(prefix + "keys"));
        String secret = new TokenFiles(own, "client").create(Right.CLIENT, new KeyFolder(keys).authority());
        cluster.admin()
                .addToken(new TokenOrder(
                        prefix, null, Tokens.digest(secret), ScopeView.of(Scope.under(prefix)), QuotaView.of(quota)));
        return own;
    }

    void setRetention(Duration age) {
        evidence.tell("the retention becomes " + age);
        if (age.compareTo(Duration.ofHours(1)) < 0) {
            ballast.forEach(Ballast::allowExpiry);
        }
        RetentionOrder order = new RetentionOrder(age.toMillis(), null, true, false);
        injector.await(
                "the retention is " + age,
                () -> cluster.admin().setRetention(order).ageMs() == age.toMillis());
    }

    private void disturb(GatewayProcess process) {
        Audit.disturb(process, random, evidence);
    }

    private void strikeTheRebalancer() {
        ServerProcess added = injector.addNode();
        evidence.tell(added + " is added");
        injector.await(
                added + " has joined", () -> !added.folder().logged("joined as").isEmpty());
        for (int strikes = 0; strikes < 3; strikes++) {
            List<SplitView> open = new ArrayList<>();
            if (!Threads.await(
                    Duration.ofSeconds(15), Duration.ofMillis(5), () -> open.addAll(injector.openSplits()))) {
                evidence.tell("  nothing more moves");
                return;
            }
            SplitView move = open.get(0);
            injector.strike(Workers.any(List.of(added, cluster.node(move.source()), injector.leaseHolder()), random));
            evidence.tell("  that was at %s %d".formatted(move.kind(), move.id()));
            Workers.rest(random.nextInt(500, 4000));
            injector.undoFaults();
        }
    }

    /** strace holds each of the node's reads, writes and syncs of a file, and lets go when it ends. */
    private void hangADisk() {
        ServerProcess node = Workers.any(cluster.nodes(), random);
        String calls =
                Workers.any(List.of("fsync,fdatasync,pwrite64", "pread64", "fsync,fdatasync,pwrite64,pread64"), random);
        evidence.tell("the disk of %s hangs in %s".formatted(node, calls));
        int complaints = node.folder().logged("check that disk").size();
        String command = "strace -f -qq -o /dev/null -e trace=%s -e inject=%<s:delay_enter=50s -p %d";
        Process holder = Programs.startTied(
                new ProcessBuilder(command.formatted(calls, node.pid()).split(" ", -1)));
        Workers.rest(random.nextInt(8_000, 20_000));
        evidence.tell("  the status says " + cluster.admin().status().problems());
        if (!holder.isAlive()) {
            throw new IllegalStateException("strace couldn't hold " + node);
        }
        holder.destroyForcibly();
        Programs.exitCodeOf(holder);
        if (node.folder().logged("check that disk").size() > complaints) {
            evidence.tell("  it has given its disk up, and is restarted");
            node.awaitExit();
            node.start();
        }
    }
}
