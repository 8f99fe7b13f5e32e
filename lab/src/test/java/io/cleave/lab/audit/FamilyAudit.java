package io.cleave.lab.audit;

import io.cleave.client.CleaveClient;
import io.cleave.core.access.Quota;
import io.cleave.lab.audit.Evidence.Fate;
import io.cleave.lab.audit.ValueSource.Letter;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;

/** Audits tenants' topic families. It takes the arguments of a {@link Stage}. See journal/audit.md. */
public final class FamilyAudit {
    private static final String FAMILY = "ship.";
    private static final int MEMBERS = 5000;

    /** Its tenant may have too few topics for all of its keys. */
    private static final String CRAMPED = "cramped.";

    private final Stage stage;
    private final Evidence evidence;
    private final OwnClients own;

    private FamilyAudit(Stage stage) {
        this.stage = stage;
        evidence = stage.evidence;
        own = new OwnClients(stage.cluster, evidence, stage.seed);
    }

    public static void main(String[] arguments) throws InterruptedException {
        Stage.run(FamilyAudit.class, arguments, stage -> new FamilyAudit(stage).run());
    }

    private void run() throws Exception {
        stage.setRetention(Duration.ofDays(7));
        Path shipper = addTenant(FAMILY, new Quota(150_000, Quota.UNLIMITED, Quota.UNLIMITED));
        Path cramped = addTenant(CRAMPED, new Quota(Quota.UNLIMITED, Quota.UNLIMITED, 100));
        startWriters("direct", stage.direct.with(shipper), stage.direct.with(cramped));
        startWriters("gateway", stage.gateway.with(shipper), stage.gateway.with(cramped));
        CleaveClient client = own.connect("own", OwnClients.PATIENT);
        ValueSource values = values("own");
        stage.workers.repeat("own", 3, () -> {
            var unused = own.append(client, values.to(anyMember(FAMILY)));
        });
        // It must also get what was written before it was declared.
        Workers.rest(2000);
        FeedCheck feed = new FeedCheck(stage, FAMILY);
        FeedCheck.declare(stage, FAMILY);
        feed.startBriefMembers(client);
        Workers watchers = new Workers(evidence);
        feed.follow(watchers, "direct", stage.direct.with(shipper));
        feed.follow(watchers, "gateway", stage.gateway.with(shipper));
        stage.playEpisodes(Stage.RETENTION.dividedBy(2));

        stage.injector.await("every append is answered", () -> evidence.answers.size() == evidence.sent.size());
        watchers.finish();
        stage.injector.playOnceServing(stage.injector::restartAll);
        stage.injector.awaitWhole();
        own.readBack();
        feed.readBackWithKcat(stage.gateway.with(shipper));
    }

    /** Returns the folder with its clients' settings. The tenant creates its carrier itself. */
    private Path addTenant(String prefix, Quota quota) throws Exception {
        Path folder = stage.addTenant(prefix, quota);
        new AdminSession(stage.direct.with(folder))
                .create(new NewTopic(prefix, 4, (short) 3).configs(Map.of("carrier", "true")));
        return folder;
    }

    private void startWriters(String name, StockClients shipper, StockClients cramped) throws IOException {
        KafkaProducer<byte[], byte[]> producer = shipper.producer("lz4");
        ValueSource values = values("java-" + name);
        stage.workers.repeat("java-" + name, 3, () -> {
            var unused = send(producer, FAMILY, values.to(anyMember(FAMILY)), failure -> false);
        });
        ValueSource lines = values("kcat-" + name);
        stage.workers.repeat("kcat-" + name, 100, () -> sendWithKcat(shipper, lines));

        KafkaProducer<byte[], byte[]> careless = cramped.producer("none");
        ValueSource tries = values("careless-" + name);
        stage.workers.repeat("careless-" + name, 20, () -> {
            var unused = switch (stage.random.nextInt(10)) {
                case 0 ->
                    send(careless, CRAMPED, tries.to(anyMember(FAMILY)), InvalidRecordException.class::isInstance);
                case 1 ->
                    send(careless, FAMILY, tries.to(anyMember(FAMILY)), TopicAuthorizationException.class::isInstance);
                default ->
                    send(careless, CRAMPED, tries.to(anyMember(CRAMPED)), PolicyViolationException.class::isInstance);
            };
            careless.flush();
        });
    }

    private Future<?> send(
            KafkaProducer<byte[], byte[]> producer, String carrier, Letter letter, Predicate<Exception> isFair) {
        byte[] key = letter.sent().topic().getBytes(StandardCharsets.US_ASCII);
        return producer.send(new ProducerRecord<>(carrier, key, letter.bytes()), (stored, failure) -> {
            Fate fate = failure == null ? Fate.ACKNOWLEDGED : isFair.test(failure) ? Fate.NOT_STORED : Fate.UNKNOWN;
            evidence.answer(letter.sent(), fate, Evidence.NO_OFFSET);
            boolean trespasses = letter.sent().writer().startsWith("careless")
                    && letter.sent().topic().startsWith(FAMILY);
            if (fate == Fate.UNKNOWN || (fate == Fate.ACKNOWLEDGED && trespasses)) {
                evidence.complaints.add(
                        "wrong answer: %s through %s got %s".formatted(letter.sent(), carrier, failure));
            }
        });
    }

    /** It says nothing of single records, so each run of it counts as one answer. */
    private void sendWithKcat(StockClients way, ValueSource values) throws InterruptedException {
        Process kcat = way.kcatOn(FAMILY, "-P", "-E", "-K", ":", "-X", "enable.idempotence=true");
        List<Letter> letters = new ArrayList<>();
        try (PrintStream input = new PrintStream(kcat.getOutputStream(), true, StandardCharsets.US_ASCII)) {
            for (int i = 0; i < 400; i++) {
                Letter letter = values.to(anyMember(FAMILY));
                letters.add(letter);
                input.println(letter.sent().topic() + ":" + new String(letter.bytes(), StandardCharsets.US_ASCII));
                Workers.rest(5);
            }
        }
        Fate fate = kcat.waitFor() == 0 ? Fate.ACKNOWLEDGED : Fate.UNKNOWN;
        letters.forEach(letter -> evidence.answer(letter.sent(), fate, Evidence.NO_OFFSET));
    }

    private ValueSource values(String writer) {
        return new ValueSource(writer, evidence, stage.seed);
    }

    private String anyMember(String prefix) {
        return prefix + (int) (MEMBERS * Math.pow(stage.random.nextDouble(), 4));
    }
}
