package io.cleave.lab.audit;

import static io.cleave.lab.audit.TransactionHistory.COMPACTED;
import static io.cleave.lab.audit.TransactionHistory.FADING;
import static io.cleave.lab.audit.TransactionHistory.WHOLE;

import io.cleave.core.access.Quota;
import io.cleave.lab.audit.TransactionHistory.Reading;
import io.cleave.lab.audit.TransactionWriter.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;

/**
 * Records transactions of Java's client and librdkafka, directly and through a gateway, and looks for lost, torn and
 * aborted reads. It takes the arguments of a {@link Stage}. See journal/audit.md.
 */
public final class TransactionAudit {
    static final String FAMILY = "txn-";
    static final List<TopicPartition> PARTITIONS = Stream.of(WHOLE, COMPACTED, FADING)
            .flatMap(topic -> partitionsOf(topic).stream())
            .toList();

    private static final Map<String, Map<String, String>> SETTINGS = Map.of(
            WHOLE, Map.of("retention.ms", "-1"),
            COMPACTED,
                    Map.of("cleanup.policy", "compact", "delete.retention.ms", "5000", "max.compaction.lag.ms", "3000"),
            FADING, Map.of());

    private final Stage stage;
    private final TransactionHistory history = new TransactionHistory();
    private final TransactionReaders readers;
    private final Workers watchers;

    private TransactionAudit(Stage stage) {
        this.stage = stage;
        readers = new TransactionReaders(stage, history);
        watchers = new Workers(stage.evidence);
    }

    public static void main(String[] arguments) throws InterruptedException {
        Stage.run(TransactionAudit.class, arguments, stage -> new TransactionAudit(stage).run());
    }

    static List<TopicPartition> partitionsOf(String topic) {
        return IntStream.range(0, topic.equals(WHOLE) ? 4 : 2)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
    }

    private void run() throws Exception {
        AdminSession admin = new AdminSession(stage.direct);
        for (var topic : SETTINGS.entrySet()) {
            admin.create(
                    new NewTopic(topic.getKey(), partitionsOf(topic.getKey()).size(), (short) 3)
                            .configs(topic.getValue()));
        }
        FeedCheck.declare(stage, FAMILY);
        readers.startOwnClient(watchers);
        Path tenant = stage.addTenant(FAMILY, new Quota(60_000, Quota.UNLIMITED, Quota.UNLIMITED));
        Path stranger = stage.addTenant("stranger-", Quota.NONE);
        startClients("direct", stage.direct, tenant, stranger);
        startClients("gateway", stage.gateway, tenant, stranger);
        TopicPartition trimmed = new TopicPartition(FADING, 0);
        stage.workers.repeat("trimmer", 4000, () -> {
            var below =
                    RecordsToDelete.beforeOffset(Math.max(0, readers.stableEndOf(trimmed) - stage.random.nextInt(50)));
            admin.change(each -> each.deleteRecords(Map.of(trimmed, below)).all());
        });
        ExactCopiers copiers = new ExactCopiers(stage);
        copiers.start(admin);
        stage.playEpisodes(Stage.RETENTION);
        watchers.finish();
        copiers.finish();

        stage.injector.playOnceServing(stage.injector::restartAll);
        readers.readBack();
        stage.evidence.complaints.addAll(TransactionRules.check(history));
        summarise();
    }

    private void startClients(String name, StockClients way, Path tenant, Path stranger) throws IOException {
        readers.start(watchers, name, way);
        List<String> ids = new ArrayList<>();
        for (int i = 0; i < 6; i++) {
            boolean isJava = i % 2 == 0;
            boolean dawdles = i >= 4;
            Kind kind = new Kind(
                    FAMILY + "%s-%s-%s%d".formatted(isJava ? "java" : "rdkafka", name, dawdles ? "slow" : "", i),
                    i < 2 ? way : way.with(tenant),
                    isJava,
                    dawdles);
            TransactionWriter writer = new TransactionWriter(stage, kind, history);
            stage.workers.repeat(kind.name(), dawdles ? 10_000 : 5, writer::transact, writer::finish);
            ids.add(kind.name());
        }
        AdminSession trespasser = new AdminSession(way.with(stranger));
        stage.workers.repeat("stranger-" + name, 500, () -> tryToFence(trespasser, Workers.any(ids, stage.random)));
    }

    private void tryToFence(AdminSession stranger, String id) throws ExecutionException, InterruptedException {
        try {
            stranger.change(admin -> admin.fenceProducers(List.of(id)).all());
            stage.evidence.complain("scope ignored: another tenant has fenced " + id);
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof TransactionalIdAuthorizationException)) {
                throw e;
            }
        }
    }

    private void summarise() {
        stage.evidence.tell("transactions: "
                + Verdict.count(history.transactions, each -> each.writer.replaceAll("-?\\d", " ") + each.outcome));
        stage.evidence.tell("%d writes, %d fetches of offsets, and records read: %s"
                .formatted(
                        history.writes.size(),
                        history.offsets.size(),
                        history.readings.stream()
                                .collect(Collectors.groupingBy(
                                        TransactionAudit::readerOf,
                                        TreeMap::new,
                                        Collectors.summingInt(
                                                reading -> reading.seen().size())))));
    }

    private static String readerOf(Reading reading) {
        return reading.reader()
                + (reading.reader().equals(Evidence.READ_BACK)
                        ? " of " + reading.partition().topic()
                        : "");
    }
}
