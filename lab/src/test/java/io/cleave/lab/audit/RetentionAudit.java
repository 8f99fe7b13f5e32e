package io.cleave.lab.audit;

import io.cleave.client.CleaveClient;
import io.cleave.lab.audit.Evidence.Sent;
import io.cleave.lab.audit.Evidence.Start;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.os.Threads;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/**
 * Changes the retention while owners and lease holders are paused, cut off or killed, and looks for records that went early.
 * It takes the arguments of a {@link Stage}. See journal/audit.md.
 */
public final class RetentionAudit {
    private static final Duration LONG = Duration.ofDays(7);

    private final Stage stage;
    private final Evidence evidence;
    private final ShortSpells spells = new ShortSpells(Stage.RETENTION);
    private final Map<String, Long> keptSince = new HashMap<>();
    private final Map<String, Start> starts = new HashMap<>();

    private RetentionAudit(Stage stage) {
        this.stage = stage;
        evidence = stage.evidence;
    }

    public static void main(String[] arguments) throws InterruptedException {
        Stage.run(RetentionAudit.class, arguments, stage -> new RetentionAudit(stage).run());
    }

    private void run() throws Exception {
        stage.setRetention(LONG);
        OwnClients own = new OwnClients(stage.cluster, evidence, stage.seed);
        CleaveClient client = own.connect("first", OwnClients.PATIENT);
        ValueSource values = new ValueSource("first", evidence, stage.seed);
        ValueSource.HOT.forEach(topic -> own.append(client, values.to(topic)).join());
        own.startWriters(stage.workers);
        Workers watchers = new Workers(evidence);
        own.startReaders(watchers);
        AdminSession asker = new AdminSession(stage.gateway);
        watchers.repeat("starts", 100, () -> askForStarts(asker));

        AdminSession editor = new AdminSession(stage.direct);
        stage.add("longer", () -> underAStrike(this::lengthen, () -> {}));
        stage.add("shorter", () -> underAStrike(this::shorten, () -> {}));
        stage.add("shorter-edit", () -> underAStrike(this::shorten, () -> keepSome(editor)));
        stage.playEpisodes(Stage.RETENTION);

        stage.injector.await("every append is answered", () -> evidence.answers.size() == evidence.sent.size());
        watchers.finish();
        own.awaitTail();
        own.readBack();
        checkStarts();
    }

    private void lengthen() {
        stage.setRetention(LONG);
        spells.end(System.nanoTime());
    }

    private void shorten() {
        spells.begin(System.nanoTime());
        stage.setRetention(Stage.RETENTION);
    }

    /** The victims come back on an old table, sometimes before the change can be made, and sometimes long after it. */
    private void underAStrike(Runnable change, Workers.Chore beside) throws Exception {
        FutureTask<?> changing = new FutureTask<>(change, null);
        FutureTask<?> editing = new FutureTask<>(() -> {
            beside.run();
            return null;
        });
        stage.injector.playOnceServing(() -> {
            ServerProcess node = Workers.any(stage.cluster.nodes(), stage.random);
            List<ServerProcess> victims =
                    stage.random.nextInt(3) == 0 ? List.of(node, stage.injector.leaseHolder()) : List.of(node);
            Threads.start("editor", editing);
            Workers.rest(stage.random.nextInt(100));
            Threads.start("operator", changing);
            Workers.rest(stage.random.nextInt(60));
            victims.forEach(stage.injector::strike);
            Workers.rest(stage.random.nextInt(stage.random.nextBoolean() ? 1000 : 12_000));
        });
        for (FutureTask<?> task : List.of(changing, editing)) {
            // This does nothing unless the episode was cut short.
            task.run();
            task.get();
        }
        Workers.rest(Stage.RETENTION.toMillis() / 2);
    }

    private void keepSome(AdminSession editor) throws Exception {
        for (String topic :
                ValueSource.HOT.stream().skip(keptSince.size()).limit(3).toList()) {
            editor.edit(
                    topic,
                    Map.of("retention.ms", Long.toString(Duration.ofDays(1).toMillis())));
            keptSince.put(topic, System.nanoTime());
        }
    }

    private void askForStarts(AdminSession asker) throws Exception {
        Map<TopicPartition, OffsetSpec> question = ValueSource.HOT.stream()
                .map(topic -> new TopicPartition(topic, 0))
                .collect(Collectors.toMap(Function.identity(), partition -> OffsetSpec.earliest()));
        asker.ask(admin -> admin.listOffsets(question).all())
                .forEach((partition, start) -> starts.putIfAbsent(
                        partition + "@" + start.offset(),
                        new Start("admin", partition.topic(), start.offset(), System.nanoTime())));
    }

    private void checkStarts() {
        Map<String, NavigableMap<Long, Sent>> topics = new HashMap<>();
        evidence.answers.stream()
                .filter(answer -> answer.offset() != Evidence.NO_OFFSET)
                .forEach(answer -> topics.computeIfAbsent(answer.sent().topic(), topic -> new TreeMap<>())
                        .put(answer.offset(), answer.sent()));
        List<Start> all = Stream.concat(evidence.steps.stream(), starts.values().stream())
                .filter(Start.class::isInstance)
                .map(Start.class::cast)
                .toList();
        for (Start start : all) {
            var lastGone = topics.getOrDefault(start.topic(), new TreeMap<>()).lowerEntry(start.offset());
            long by = Math.min(start.at(), keptSince.getOrDefault(start.topic(), Long.MAX_VALUE));
            if (lastGone != null && !spells.mayHaveGone(lastGone.getValue().at(), by)) {
                evidence.complaints.add("expired under a longer retention: %s, says %s".formatted(lastGone, start));
            }
        }
        evidence.tell("%d starts were checked, and %d topics got a retention of their own"
                .formatted(all.size(), keptSince.size()));
    }
}
