package io.cleave.lab.audit;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.apache.kafka.common.config.TopicConfig.MAX_MESSAGE_BYTES_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG;

import io.cleave.client.AppendException;
import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.client.ExpiredException;
import io.cleave.client.NewRecord;
import io.cleave.client.TopicRecord;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.os.Threads;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DeletedRecords;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/**
 * Changes topics' settings and deletes their oldest records. It visits its topics in turn, so that hand-overs and
 * failovers fall between a confirmed change and the check that it still stands at every partition.
 */
final class TopicEditor {
    private static final int TOPICS = 6;
    private static final int PARTITIONS = 3;
    private static final int RECORDS_PER_VISIT = 4;

    /** Neighbouring limits differ by more than a batch's own overhead, so a pair of appends tells them apart. */
    private static final int LIMIT_STEP_BYTES = 500;

    private static final int BATCH_OVERHEAD_BYTES = 200;
    private static final int LIMITS = 20;

    /** What has been confirmed of a topic. */
    private static final class Expected {
        final String topic;
        final long[] starts = new long[PARTITIONS];
        final long[] ends = new long[PARTITIONS];
        int limitBytes = LIMIT_STEP_BYTES;
        int inSyncReplicas = 2;

        Expected(String topic) {
            this.topic = topic;
        }

        ConfigResource resource() {
            return new ConfigResource(ConfigResource.Type.TOPIC, topic);
        }
    }

    private final String name;
    private final AdminSession session;
    private final AdminSession rival;
    private final CleaveClient client;
    private final Evidence evidence;
    private final boolean recordsExpire;
    private final RandomGenerator random;
    private final Queue<Expected> topics = new ArrayDeque<>();
    private int names;
    private int visits;

    private TopicEditor(
            String name,
            List<StockClients> ways,
            CleaveClient client,
            Evidence evidence,
            boolean recordsExpire,
            long seed)
            throws IOException {
        this.name = name;
        this.client = client;
        this.evidence = evidence;
        this.recordsExpire = recordsExpire;
        random = new SplittableRandom(seed + name.hashCode());
        session = new AdminSession(ways.get(0));
        rival = new AdminSession(ways.get(1));
    }

    static void start(
            Workers workers,
            StockClients direct,
            StockClients gateways,
            LocalCluster cluster,
            Evidence evidence,
            boolean recordsExpire,
            long seed)
            throws IOException {
        CleaveClient client = cluster.endpoints().connect(ClientOptions.DEFAULTS.withTimeout(OwnClients.PATIENT));
        var ways = List.of(List.of(direct, direct), List.of(direct, gateways), List.of(gateways, direct));
        for (int i = 0; i < ways.size(); i++) {
            var editor = new TopicEditor("edited" + i, ways.get(i), client, evidence, recordsExpire, seed);
            workers.repeat(editor.name, 50, editor::visit, editor::checkAll);
        }
    }

    private void visit() throws Exception {
        Expected expected = topics.size() < TOPICS ? create() : topics.remove();
        check(expected);
        boolean repeatable = deleteRecords(expected, random.nextInt(PARTITIONS));
        // A change that may still take effect makes the topic useless for exact checks.
        if (editSettings(expected) && repeatable) {
            checkLimit(expected, random.nextInt(PARTITIONS));
            topics.add(expected);
        }
    }

    private void checkAll() throws Exception {
        for (Expected expected : topics) {
            check(expected);
        }
        evidence.tell("%s made %d checks of %d topics".formatted(name, visits, names));
    }

    private Expected create() throws Exception {
        Expected expected = new Expected(name + "-" + names++);
        session.create(new NewTopic(expected.topic, PARTITIONS, (short) 3)
                .configs(Map.of(MAX_MESSAGE_BYTES_CONFIG, Integer.toString(expected.limitBytes))));
        return expected;
    }

    private void check(Expected expected) throws Exception {
        visits++;
        Config config = Objects.requireNonNull(session.ask(admin ->
                        admin.describeConfigs(List.of(expected.resource())).all())
                .get(expected.resource()));
        expect("setting lost", expected, number(config, MAX_MESSAGE_BYTES_CONFIG), expected.limitBytes);
        expect("setting lost", expected, number(config, MIN_IN_SYNC_REPLICAS_CONFIG), expected.inSyncReplicas);
        for (int partition = 0; partition < PARTITIONS; partition++) {
            checkLimit(expected, partition);
            checkStart(expected, partition);
        }
    }

    private void checkLimit(Expected expected, int partition) throws Exception {
        try {
            append(expected, partition, expected.limitBytes + 1).get();
            evidence.complain("limit ignored: by %s partition %d".formatted(expected.topic, partition));
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof AppendException)) {
                throw e;
            }
            expected.ends[partition]--;
        }
        long offset = append(expected, partition, expected.limitBytes - BATCH_OVERHEAD_BYTES)
                .get();
        expect("wrong offset", expected, offset, expected.ends[partition] - 1);
    }

    private void checkStart(Expected expected, int partition) throws Exception {
        TopicPartition asked = new TopicPartition(expected.topic, partition);
        long start = expected.starts[partition];
        expectStart(expected, start, session.startOf(asked));
        if (start > 0 && read(asked, start - 1).isPresent()) {
            evidence.complain("deletion undone: %s gave offset %d".formatted(asked, start - 1));
        }
        Optional<TopicRecord> first = read(asked, start);
        if (first.isPresent() || !recordsExpire) {
            expect(
                    "replaced",
                    expected,
                    first.map(record -> record.offset() + "=" + new String(record.value(), US_ASCII).trim()),
                    Optional.of(start + "=" + partition + "/" + start));
        }
    }

    /** Returns false if a deletion up to the end went unanswered, since a late copy of that could delete more. */
    private boolean deleteRecords(Expected expected, int partition) throws Exception {
        // These mostly share a batch, so the new start often falls inside one.
        List<Future<Long>> appends = IntStream.range(0, RECORDS_PER_VISIT)
                .mapToObj(i -> append(expected, partition, 0))
                .toList();
        for (Future<Long> each : appends) {
            each.get();
        }
        boolean toTheEnd = random.nextInt(4) == 0;
        long start = expected.ends[partition] - (toTheEnd ? 0 : random.nextInt(RECORDS_PER_VISIT + 2));
        TopicPartition asked = new TopicPartition(expected.topic, partition);
        var request = Map.of(asked, RecordsToDelete.beforeOffset(toTheEnd ? -1 : Math.max(0, start)));
        int unanswered = session.unanswered();
        DeletedRecords answer = session.change(admin -> Objects.requireNonNull(
                admin.deleteRecords(request).lowWatermarks().get(asked)));
        expected.starts[partition] = Math.max(start, expected.starts[partition]);
        expectStart(expected, expected.starts[partition], answer.lowWatermark());
        return !toTheEnd || session.unanswered() == unanswered;
    }

    /** Two clients edit different settings at once. Returns false if either had an attempt go unanswered. */
    private boolean editSettings(Expected expected) throws Exception {
        int unanswered = session.unanswered() + rival.unanswered();
        expected.limitBytes = LIMIT_STEP_BYTES * (1 + random.nextInt(LIMITS));
        expected.inSyncReplicas = 3 - expected.inSyncReplicas;
        var other = new FutureTask<>(() -> set(rival, expected, MIN_IN_SYNC_REPLICAS_CONFIG, expected.inSyncReplicas));
        Threads.start(name + "-rival", other);
        set(session, expected, MAX_MESSAGE_BYTES_CONFIG, expected.limitBytes);
        other.get();
        return session.unanswered() + rival.unanswered() == unanswered;
    }

    private Void set(AdminSession by, Expected expected, String setting, int value) throws Exception {
        var edit = new AlterConfigOp(new ConfigEntry(setting, Integer.toString(value)), AlterConfigOp.OpType.SET);
        return by.change(admin -> admin.incrementalAlterConfigs(Map.of(expected.resource(), List.of(edit)))
                .all());
    }

    /** Its value says where it belongs. */
    private Future<Long> append(Expected expected, int partition, int leastBytes) {
        String place = partition + "/" + expected.ends[partition]++;
        byte[] value = (place + " ".repeat(Math.max(0, leastBytes - place.length()))).getBytes(US_ASCII);
        return client.append(expected.topic, NewRecord.of(value).withPartition(partition));
    }

    /** Empty if the offset is before the start. */
    private Optional<TopicRecord> read(TopicPartition asked, long offset) throws Exception {
        try {
            return Optional.of(
                    client.read(asked.topic(), asked.partition(), offset).get().get(0));
        } catch (ExecutionException e) {
            if (e.getCause() instanceof ExpiredException) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private static int number(Config config, String setting) {
        return Integer.parseInt(config.get(setting).value());
    }

    private void expectStart(Expected expected, long start, long found) {
        if (found < start || !recordsExpire) {
            expect(found < start ? "deletion undone" : "deleted too much", expected, found, start);
        }
    }

    private void expect(String breach, Expected expected, Object found, Object wanted) {
        if (!found.equals(wanted)) {
            evidence.complain("%s: %s gave %s instead of %s".formatted(breach, expected.topic, found, wanted));
        }
    }
}
