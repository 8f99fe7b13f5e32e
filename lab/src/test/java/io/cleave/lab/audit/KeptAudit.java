package io.cleave.lab.audit;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.net.Sandbox;
import io.cleave.lab.net.VirtualNetwork;
import io.cleave.lab.os.Folders;
import io.cleave.server.admin.api.RetentionOrder;
import io.cleave.server.config.Setting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Tries to lose a record that should outlive the cluster's retention, or to bring a deleted key back. The retention is
 * so short that such records are rewritten all the time. See journal/audit.md.
 *
 * <p>Arguments: a folder for the logs, a seed, the seconds of faults, and the kinds of episode to play in turn, with
 * commas between. lab/kept-audit.sh lists those. Every third seed has slow gossip.
 */
public final class KeptAudit {
    private static final Duration RETENTION = Duration.ofSeconds(10);

    private final Evidence evidence = new Evidence();
    private final Path folder;
    private final long seed;
    private final Duration length;
    private final List<String> kinds;

    private KeptAudit(String[] arguments) {
        folder = Path.of(arguments[0]).toAbsolutePath();
        seed = Long.parseLong(arguments[1]);
        length = Duration.ofSeconds(Long.parseLong(arguments[2]));
        kinds = List.of(arguments[3].split(",", -1));
    }

    public static void main(String[] arguments) throws InterruptedException {
        if (!Sandbox.isInside()) {
            System.exit(Sandbox.runWithOwnMounts(KeptAudit.class, List.of(arguments)));
        }
        KeptAudit audit = new KeptAudit(arguments);
        try {
            audit.run();
        } catch (Exception e) {
            audit.evidence.unfinished = e.toString();
            e.printStackTrace(System.out);
        }
        // This also ends the cluster and the clients.
        System.exit(Verdict.print(audit.evidence, RETENTION, audit.seed, audit.folder) ? 0 : 1);
    }

    private ClusterSpec spec(Path keys) {
        return ClusterSpec.ofNodes(5)
                .withMachines(5)
                .withCoordinators(2)
                .withPartitions(5)
                .with(Setting.RETENTION, RETENTION.toSeconds() + "s")
                .with(Setting.REPAIR_DELAY, "3s")
                .with(Setting.LEASE, "3s")
                .with(Setting.GRACE, "3s")
                .with(Setting.GOSSIP_DELAY, seed % 3 == 0 ? "400ms" : "0s")
                .securedBy(keys);
    }

    private void run() throws Exception {
        Path keys = Folders.create(folder).resolve("keys");
        VirtualNetwork network = new VirtualNetwork(seed);
        LocalCluster cluster = LocalCluster.start(folder, spec(keys), network);
        StockClients direct = new StockClients(cluster.bootstrapServers(), keys, evidence, seed);
        StockClients gateway = new StockClients(cluster.startGateway().address().toString(), keys, evidence, seed);
        CleaveClient own = cluster.endpoints().connect(ClientOptions.DEFAULTS.withTimeout(OwnClients.PATIENT));
        OperatorActions operator = new OperatorActions(cluster, evidence);
        Workers workers = new Workers(evidence);

        // Most use the gateway, since a direct producer waits for 30 s after each pause or cut.
        KeptWriters writers = new KeptWriters(List.of(direct, gateway, gateway), workers, evidence, seed);
        writers.start(RETENTION);
        KeptReaders readers = new KeptReaders(writers.partitions, own, evidence);
        readers.start(workers, List.of(direct, gateway), seed);
        FaultInjector injector = new FaultInjector(cluster, network, operator, evidence, seed);
        SplittableRandom whims = new SplittableRandom(seed);
        Random random = new Random(whims.nextLong());
        workers.repeat("meddler", 1200, () -> operator.meddle(whims));

        VolumeFaults volumes = new VolumeFaults(cluster, injector, evidence, seed);
        FileCorrupter corrupter = new FileCorrupter(cluster, injector, evidence, random);
        Restores restores = new Restores(cluster, injector, evidence, folder);
        long until = System.nanoTime() + length.toNanos();
        for (int turn = 0; until - System.nanoTime() > 0; turn++) {
            // One unserved partition stops all expiry, so there must be time between the faults.
            Workers.rest(turn == 0 ? 2 * RETENTION.toMillis() : random.nextLong(RETENTION.toMillis() / 2));
            String kind = kinds.get(turn % kinds.size());
            switch (kind) {
                case "calm" -> Workers.rest(RETENTION.toMillis());
                case "faults" -> injector.episode();
                case "strike" ->
                    injector.playOnceServing(() -> {
                        injector.strike(Workers.any(cluster.nodes(), random));
                        Workers.rest(random.nextLong(random.nextInt(3) == 0 ? 3 * RETENTION.toMillis() : 3000));
                    });
                case "restart" -> injector.playOnceServing(injector::restartAll);
                case "damage" ->
                    injector.playOnceServing(random.nextBoolean() ? corrupter::whileDown : corrupter::whileRunning);
                case "full" -> injector.playOnceServing(() -> volumes.fillDisks(RETENTION.multipliedBy(2)));
                case "lengthen" -> {
                    setRetention(
                            random.nextBoolean() ? Duration.ofDays(7) : RETENTION.multipliedBy(2), cluster, injector);
                    Workers.rest(random.nextLong(RETENTION.toMillis()));
                    setRetention(RETENTION, cluster, injector);
                }
                case "move" -> restores.moveTheStore();
                case "restore" ->
                    writers.whileStill(() -> {
                        restores.loseTheStore(Duration.ofMillis(random.nextInt(1000)));
                        readers.readEverything(direct);
                    });
                default -> throw new IllegalArgumentException("no episode is called " + kind);
            }
        }
        evidence.tell("no more faults");
        // A restore may have lengthened it.
        setRetention(RETENTION, cluster, injector);
        workers.finish();
        writers.whileStill(() -> awaitExpiryOfAllThatIsWritten(direct, injector));
        injector.playOnceServing(injector::restartAll);
        injector.awaitWhole();
        checkCompaction(writers.partitions, readers.readEverything(direct));
    }

    private static void setRetention(Duration age, LocalCluster cluster, FaultInjector injector) {
        RetentionOrder order = new RetentionOrder(age.toMillis(), null, true, false);
        injector.await(
                "the retention is " + age,
                () -> cluster.admin().setRetention(order).ageMs() == age.toMillis());
    }

    private void awaitExpiryOfAllThatIsWritten(StockClients way, FaultInjector injector) throws Exception {
        TopicPartition ordinary = new TopicPartition("ordinary", 0);
        try (KafkaProducer<byte[], byte[]> producer = way.producer("none")) {
            producer.send(new ProducerRecord<>(ordinary.topic(), new byte[1])).get();
        }
        AdminSession admin = new AdminSession(way);
        injector.await("an ordinary record has expired", () -> admin.startOf(ordinary) > 0);
        evidence.tell("an ordinary record that was written last has expired");
    }

    private void checkCompaction(List<KeptPartition> partitions, Map<TopicPartition, Integer> counts) {
        evidence.tell("%d kept records were acknowledged, and %d are left"
                .formatted(
                        partitions.stream()
                                .mapToLong(KeptPartition::acknowledged)
                                .sum(),
                        counts.values().stream().mapToLong(count -> count).sum()));
        for (KeptPartition partition : partitions) {
            int left = counts.getOrDefault(partition.name, 0);
            if (partition.name.topic().equals(KeptWriters.BUSY) && left > partition.acknowledged() / 2) {
                evidence.complain("never compacted: %s still has %d records".formatted(partition.name, left));
            }
        }
    }
}
