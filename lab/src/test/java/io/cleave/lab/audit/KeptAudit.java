package io.cleave.lab.audit;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.cleave.client.ClientOptions;
import io.cleave.core.ring.PartitionRef;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.server.admin.api.RetentionView;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Tries to lose a record that should outlive the cluster's retention, or to bring a deleted key back. It takes the
 * arguments of a {@link Stage}. See journal/audit.md.
 */
public final class KeptAudit {
    private static final Pattern LOSS = Pattern.compile(
            "the topic ([-\\w ]+) can't be rewritten: it has lost its records at the offsets \\d+ to (\\d+)");
    private static final Pattern LOGGED_LOSS = Pattern.compile("(\\d+) to (\\d+)|others before (\\d+)");

    private final Stage stage;
    private final Evidence evidence;
    private final FaultInjector injector;
    private final KeptWriters writers;
    private final KeptReaders readers;

    private KeptAudit(Stage stage) {
        this.stage = stage;
        evidence = stage.evidence;
        injector = stage.injector;
        // Most use the gateway, since a direct producer waits for 30 s after each pause or cut.
        writers = new KeptWriters(
                List.of(stage.direct, stage.gateway, stage.gateway), stage.workers, evidence, stage.seed);
        readers = new KeptReaders(
                writers.partitions,
                stage.cluster.endpoints().connect(ClientOptions.DEFAULTS.withTimeout(OwnClients.PATIENT)),
                evidence);
    }

    public static void main(String[] arguments) throws InterruptedException {
        Stage.run(KeptAudit.class, arguments, stage -> new KeptAudit(stage).run());
    }

    private void run() throws Exception {
        writers.start(Stage.RETENTION);
        readers.start(stage.workers, List.of(stage.direct, stage.gateway), stage.seed);
        stage.add("keys", writers::writeManyKeys);
        stage.add("reclaim", this::causeEarlyReclaiming);
        stage.add("restore", () -> restoreAfter(() -> Workers.rest(stage.random.nextInt(1000))));
        stage.add(
                "heirs-restore",
                () -> restoreAfter(() -> injector.playOnceServing(new HeirFaults(stage)::strikeInTurn)));
        stage.add("shed-restore", () -> restoreAfter(() -> injector.playOnceServing(stage.volumes::shedCopies)));
        stage.add("late-restore", () -> restoreAfter(this::outlastTheReclaimAge));
        stage.add("lossy-restore", () -> writers.whileStill(this::restoreWithLosses));
        stage.add("grown-restore", () -> writers.whileStill(this::restoreWithoutAnAddedNode));
        stage.playEpisodes(Stage.RETENTION.multipliedBy(2));

        stage.setRetention(Stage.RETENTION);
        writers.whileStill(this::awaitExpiryOfAllThatIsWritten);
        injector.playOnceServing(injector::restartAll);
        injector.awaitWhole();
        checkCompaction(writers.partitions, readers.readEverything(stage.direct));
        writers.partitions.forEach(this::checkThatLossesWereLogged);
    }

    private void checkThatLossesWereLogged(KeptPartition partition) {
        List<Long> lost = partition.lostToARestore();
        if (lost.isEmpty()) {
            return;
        }
        String label = PartitionRef.label(partition.name.topic(), partition.name.partition());
        RangeSet<Long> logged = TreeRangeSet.create();
        stage.cluster.nodes().stream()
                .flatMap(node -> node.folder().logged("the kept topic " + label + " has lost").stream())
                .flatMap(line -> LOGGED_LOSS.matcher(line).results())
                .forEach(run -> logged.add(
                        run.group(1) == null
                                ? Range.lessThan(Long.valueOf(run.group(3)))
                                : Range.closed(Long.valueOf(run.group(1)), Long.valueOf(run.group(2)))));
        List<Long> silent =
                lost.stream().filter(offset -> !logged.contains(offset)).toList();
        evidence.tell(
                "%s lost %d records to a restore, and its owners logged %s".formatted(label, lost.size(), logged));
        if (!silent.isEmpty()) {
            evidence.complain(
                    "lost without a word: %d records of %s, from %d on".formatted(silent.size(), label, silent.get(0)));
        }
    }

    /** No checked record is written after the backup, so none may be lost. */
    private void restoreAfter(Runnable meanwhile) throws Exception {
        writers.whileStill(() -> {
            stage.restores.loseTheStoreAfter(meanwhile);
            injector.awaitWhole();
            readers.readEverything(stage.direct);
        });
    }

    private void restoreWithLosses() throws Exception {
        writers.allowLossesWhereNotCompacted();
        stage.restores.loseTheStoreAfter(() -> Workers.rest(Stage.RETENTION.toMillis() * 2 / 3));
        goOnWithLosses();
    }

    private void restoreWithoutAnAddedNode() throws Exception {
        writers.allowLossesWhereNotCompacted();
        int added = stage.cluster.nodes().size();
        stage.restores.loseTheStoreAfterGrowth(() -> {
            ServerProcess node = injector.addNode();
            Workers.rest(Stage.RETENTION.toMillis() * 2 / 3);
            injector.await(
                    node + " has joined",
                    () -> !node.folder().logged("joined as").isEmpty());
        });
        String advice = "waiting for nodes [%d]".formatted(added);
        injector.await(
                "it is " + advice,
                () -> stage.cluster.admin().status().problems().toString().contains(advice));
        evidence.tell("  it is %s, which is started".formatted(advice));
        stage.cluster.node(added).start();
        goOnWithLosses();
    }

    /** Topics that aren't compacted go on without what their owners log as lost. The others may lose only what the status has an operator delete. */
    private void goOnWithLosses() throws Exception {
        AdminSession admin = new AdminSession(stage.gateway);
        Set<TopicPartition> trimmed = new HashSet<>();
        // Advice comes only once a round has waited for 10 s, and the first round may end without meeting a loss.
        for (int quietLooks = 0;
                quietLooks < (stage.cluster.admin().copies().shortLedgers() > 0 ? 150 : 50);
                quietLooks++) {
            Matcher advice =
                    LOSS.matcher(stage.cluster.admin().status().problems().toString());
            Workers.rest(200);
            while (advice.find()) {
                PartitionRef ref = PartitionRef.labelled(advice.group(1));
                TopicPartition name = new TopicPartition(ref.topic(), ref.index());
                long end = Long.parseLong(advice.group(2)) + 1;
                writers.partitions.stream()
                        .filter(each -> each.name.equals(name))
                        .forEach(each -> each.mayLoseBelow(end));
                admin.change(each -> each.deleteRecords(Map.of(name, RecordsToDelete.beforeOffset(end)))
                        .all());
                trimmed.add(name);
                quietLooks = 0;
            }
        }
        injector.awaitWhole();
        evidence.tell("  %d compacted partitions were trimmed as the status said".formatted(trimmed.size()));
        readers.readEverything(stage.direct);
    }

    /** Overwrites one key until the cluster shortens the reclaim age by itself, and more slowly from then on. */
    private void causeEarlyReclaiming() throws Exception {
        stage.setRetention(Duration.ofMinutes(10));
        String topic = "churn-" + stage.random.nextInt(1_000_000);
        new AdminSession(stage.gateway)
                .create(new NewTopic(topic, 1, (short) 3).configs(Map.of("cleanup.policy", "compact")));
        KafkaProducer<byte[], byte[]> producer = stage.gateway.producer("none");
        AtomicInteger restMs = new AtomicInteger(10);
        stage.workers.repeat(topic, 0, () -> {
            producer.send(new ProducerRecord<>(topic, new byte[1], new byte[500_000]))
                    .get();
            Workers.rest(restMs.get());
        });
        injector.await("the reclaim age is shortened", () -> {
            RetentionView now = stage.cluster.admin().retention();
            return now.reclaimAgeMs() < now.ageMs();
        });
        restMs.set(300);
        evidence.tell("it reclaims early: " + stage.cluster.admin().retention());
    }

    private void outlastTheReclaimAge() {
        for (int i = 0; i < 2; i++) {
            Workers.rest(20_000);
            injector.playOnceServing(() -> {
                injector.strike(injector.leaseHolder());
                Workers.rest(5000);
            });
        }
    }

    private void awaitExpiryOfAllThatIsWritten() throws Exception {
        TopicPartition ordinary = new TopicPartition("ordinary", 0);
        try (KafkaProducer<byte[], byte[]> producer = stage.direct.producer("none")) {
            producer.send(new ProducerRecord<>(ordinary.topic(), new byte[1])).get();
        }
        AdminSession admin = new AdminSession(stage.direct);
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
